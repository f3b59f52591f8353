# A TLS client that closed within a reply kept its connection

**Found by** an independent test of the fix for slow TLS readers, which caused it.

**Symptom.** After 256 such clients, every TLS handshake was refused.

**Cause.** After `close_notify`, OpenSSL reports a failed write like the end of the input.

**Fix.** From the end of the input on, the proxy checks the socket itself for a reset.

**Test.** `test_client_that_closes_within_a_reply_loses_its_connection`.
