# A group's upgrade from 0.4.0 fails connections of the new extension

**Found by** an independent test of the SQLite fixes.

**Symptom.** A process opened a database with the new extension on a primary of 0.4.0. After `pagepool restart`, its statements failed
with `SQLITE_IOERR`.

**Cause.** That release has no lock epoch, so the connection takes the standalone one, which no group has.

**Fix.** Open. Adopting the first known epoch was rejected: an upgrade that moves the primary away and back looks the same to the
connection, and would lose commits. Start applications with the new extension after the server's upgrade, or open new connections.

**Tests.** `test_connection_with_the_standalone_epoch_continues_in_a_group`, an expected failure, reaches the same state without that
release.
