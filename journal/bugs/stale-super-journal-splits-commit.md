# A leftover super-journal file ended the atomicity of SQLite commits

**Found by** an independent test of the fixes for SQLite.

**Symptom.** A refused commit left an `-mj` file beside an ordinary main database. A kill in a later commit over a `WAL` and a `MEMORY` database then committed only the first.

**Cause.** The VFS took any file with that prefix for the current commit's super-journal, and so made no joint write.

**Fix.** The process must also have such a file open. Without `/proc`, the VFS compares each descriptor below the process's limit with that file.

**Not fixed.** The doubt remains if that limit exceeds 1,048,576, and if the main database has another VFS than `unix` or the parameter `8_3_names`, because the super-journal's place or name is then unknown.
A joint write beside a real super-journal would be worse: SQLite would report a failed commit as successful.

**Tests.** `test_commit_is_atomic_beside_an_ordinary_main_database`, and `test_commit_is_atomic_beside_a_leftover_super_journal_without_proc`, which has an expected failure for `8_3_names`.
