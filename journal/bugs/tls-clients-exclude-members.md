# TLS clients kept members from connecting

**Found by** an independent test of groups over TLS.

**Symptom.** With 300 idle clients on the primary's TLS listener, restarted standbys never rejoined, and the group stopped.

**Cause.** Members and clients shared the proxy's 256 connections.

**Fix.** A member identifies itself by ALPN, and does not count as one of the 256 clients. It still has to authenticate. The proxy has
128 more connections for members and handshakes, and refuses an excess client at its ClientHello, so retries keep none of them.
Recognizing `POOL.PEER` in the proxy was rejected, because idle clients would occupy the reserve until then. A member of release 0.4.0
counts as a client.

**Tests.** `test_member_joins_while_clients_use_all_tls_connections`.
