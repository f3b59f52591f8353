# A TLS client lost its replies after a half-close

**Found by** a review of the code, and then reproduced.

**Symptom.** After `shutdown(SHUT_WR)` the client got a TLS alert instead of its replies.

**Cause.** OpenSSL treats a FIN without `close_notify` as an error. After a `close_notify`, the worker could close first, which left the client 5 s for the rest.

**Fix.** Such a FIN is a half-close. The worker of an authenticated client keeps the connection until the `tls_proxy` has sent everything.

**Test.** `test_client_may_pause_within_the_replies_after_a_half_close`.
