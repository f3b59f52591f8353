# The SQLite extension crashed below a shim that hides the connection

**Found by** a review of the SQLite fixes. Release 0.4.0 does not have this fault.

**Symptom and cause.** The VFS learns its connection from `SQLITE_FCNTL_PDB`. Without that call, `PRAGMA synchronous` dereferenced a null pointer.

**Fix.** An unknown connection has no other databases. A shim can only read, so no commit depends on that.

**Test.** `DatabaseWorksWithoutKnowingItsConnection`.
