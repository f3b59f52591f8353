# The server holds a lock on the inode of `pagepool_open_lock_descriptor` (open)

**Found by** an independent test of the library. The manual reserved no range, but a test of the whole file with `F_OFD_GETLK` always finds a holder, so an application that waits for none waits for ever.

**Cause.** The inode is the volume directory. The supervisor locks its start token there, at a random offset from 1,024 to 2^32, and the SQLite extension uses offsets from 2^32.

**Not fixed.** Neither side can move. Attached processes of 0.4.0 exclude each other on this inode through an upgrade, and 0.4.0's `backup` and the check before a downgrade
refuse a server whose token is missing there. The header and the manual now name the range. No change of the code was tried.

**Test.** `test_lock_descriptor_has_no_locks_but_those_of_applications` in tests/e2e/test_library_environment.py, expected to fail.
