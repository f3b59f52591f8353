# A command run by root gave root's files to the server's user

**Found by.** An independent test of access control.

**How it showed.** The server's user replaced `lock` by a link to a file of root. `verify`, run by root, changed that file's owner and mode.

**Cause.** Every open with `O_CREAT` followed links, and then changed the owner whether or not it had created the file. The manifest, which
that user can write, also names the log's directory.

**Fix.** If root works on another user's data directory, `platform/confined_path.cc` resolves each path one descriptor at a time. A link of
that user, or in a directory of that user, must lead to something that the user owns. An existing file of somebody else keeps its owner and
mode. A recorded log directory must be the user's, or be named with `--wal-dir`. Rejected: `O_NOFOLLOW` breaks the documented links and
misses hard links. `setfsuid` clears a child's death signal, and fails below a directory that only root can enter. With
`fs.protected_hardlinks=0`, a hard link that is removed between the open and the check still passes.

**Test.** `tests/e2e/test_root_commands.py`.
