# A lost snapshot of a shared cache failed the commits of an unrelated connection

**Symptom.** While a `commit=deferred` shared cache had a lost snapshot, new connections to other databases, even on other servers, failed each commit with `SQLITE_IOERR`.

**Cause.** Snapshots are listed by the address of their connection. SQLite does not tell a VFS when a connection leaves a shared cache, and a new one got that address.

**Fix.** The snapshot of a shared cache counts only if the connection lists its database. Before SQLite 3.39 no call lists them.

**Test.** `test_new_connection_inherits_no_snapshot_of_a_shared_cache`.
