# A downgrade and an upgrade removed a connection's lock epoch

**Found by** an independent test of the SQLite fixes.

**Symptom.** A group was restarted into release 0.4.0 and back. A transaction then committed across a failback, and overwrote the other
host's commits.

**Cause.** A handle forgets its epoch in the library of 0.4.0, and the extension set it only when its own record differed.

**Fix.** The extension sets it before every call. A C program has to set it again after such a downgrade, and a server of 0.4.0
enforces none.

**Test.** `test_connection_keeps_its_lock_epoch_through_a_downgrade_and_an_upgrade`. The suite has no build of 0.4.0, so it uses a copy of the
extension whose library loses the two functions and the epoch for a while.
