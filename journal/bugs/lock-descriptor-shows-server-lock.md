# The server holds a lock on the inode of `pagepool_open_lock_descriptor`

**Found by** an independent test of the library. The manual reserved no range, but a test of the whole file with `F_OFD_GETLK` always finds a holder, so an application that waits for none waits for ever.

**Cause.** The inode is the volume directory. The supervisor locks its start token there, at a random offset from 1,024 to 2^32, and the SQLite extension uses offsets from 2^32.

**Fix.** The inode cannot change, because attached processes exclude each other on it through an upgrade. So the token moved: it is now on the manifest, at an offset that depends on the
volume directory's inode. The SQLite extension uses the [locks of the library](../decisions/library-locks.md).

**Test.** `test_lock_descriptor_has_no_locks_but_those_of_applications` in tests/e2e/test_library_environment.py.
