# A group's upgrade from 0.4.0 failed connections of the new extension

**Found by** an independent test of the SQLite fixes.

**Symptom.** A process opened a database with the new extension on a primary of 0.4.0. After `pagepool restart`, its statements failed
with `SQLITE_IOERR`.

**Cause.** That release has no lock epoch, so the connection took the standalone one, which no group had.

**Fix.** Such a connection derives its epoch from the server's start epoch, and a server accepts every epoch that is not below its own. The terms of
0.4.0 record the start epoch of their primary, so the upgraded member computes from them in which start its last term began. Older
connections fail. So do those of that start if it had a failover and a failback, since the terms do not show on which side they were opened. Adopting
the first known epoch was rejected: a connection from before a failback would lose commits.

Members that are copies of one directory have equal ids in those terms, so a failover and a failback can look like two restarts. Therefore a connection of the new extension also fails if it
is older than the last start of 0.4.0. A process that still runs the extension of 0.4.0 has no epoch, and no server can tell its writes from those of a new connection.

**Test.** `test_upgrade_ends_only_connections_from_before_a_failover` writes the terms as 0.4.0 does, and hides the library's new functions.
