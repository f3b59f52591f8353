# TLS clients keep members from connecting

**Found by.** An independent test of groups over TLS.

**How it showed.** With 300 idle clients on the primary's TLS listener, restarted standbys never rejoined, and the group stopped.

**Cause.** Members and clients share the proxy's 256 connections, and the proxy cannot tell them apart before `POOL.PEER`.

**Fix.** Open; not attempted yet. Reserved connections must also survive refused clients that retry, since a new connection replaces the
oldest undecided one.

**Test.** `test_member_joins_while_clients_use_all_tls_connections`, an expected failure.
