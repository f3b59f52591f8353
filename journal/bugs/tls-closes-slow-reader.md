# A slow TLS reader was closed in the middle of a reply

**Found by.** An independent test of RESP clients.

**How it showed.** A scan ended after about 510 of 4,096 pages.

**Cause.** The proxy applied the handshake's timeout whenever it had unsent bytes.

**Fix.** After the handshake it applies only once the worker has closed the connection.

**Test.** `test_tls_client_may_pause_within_a_reply`.
