# A downgrade and an upgrade removed a connection's lock epoch

**Found by** an independent test of the SQLite fixes.

**Symptom.** A group was restarted into release 0.4.0 and back. A transaction then committed across a failback, and overwrote the other
host's commits.

**Cause.** A handle forgets its epoch in the library of 0.4.0, and the extension set it only when its own record differed.

**Fix.** The extension sets it before every call. A C program has to set it again after such a downgrade, and a server of 0.4.0
enforces none.

**Tests.** None in the suite, which has no build of 0.4.0. With that release's binaries, the connection now gets
`SQLITE_IOERR` at its first statement after the second upgrade, because the terms of 0.4.0 count as another member's. That refusal ends the
original case before its failback.
