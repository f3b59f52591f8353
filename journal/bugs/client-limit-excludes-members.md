# Clients at the descriptor limit kept members from connecting

**Found by** an independent test of groups.

**Symptom.** After a restart of the standby, a group of two answered `READONLY` for as long as idle clients used all connections of the primary.

**Cause.** A member connects like a client until it sends `POOL.PEER`.

**Fix.** A member accepts eight connections beyond the descriptor limit, and keeps its last eight channels from RESP clients. Such a connection has 5 s, and any command but authentication and `POOL.PEER` closes it with the usual refusal.

**Test.** `test_member_joins_while_clients_use_all_descriptors`.
