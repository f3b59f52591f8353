# A leftover super-journal file ended the atomicity of SQLite commits

**Found by** an independent test of the fixes for SQLite.

**Symptom.** A refused commit left an `-mj` file beside an ordinary main database. A kill in a later commit over a `WAL` and a `MEMORY` database then committed only the first.

**Cause.** The VFS took any file with that prefix for the current commit's super-journal, and so made no joint write.

**Fix.** The process must also have such a file open. Without `/proc`, or if the main database has another VFS than `unix`, the doubt remains.

**Test.** `test_commit_is_atomic_beside_an_ordinary_main_database`.
