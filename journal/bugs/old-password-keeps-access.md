# Connections kept their access after a password change

**Found by.** An independent review of the stated limits.

**How it showed.** After a restart with a new password, an old connection still wrote pages.

**Cause.** The hand-over restored each access level unconditionally.

**Fix.** The record, a private memory file, has the old passwords, and the new supervisor closes the connections that used a changed one.
Lowering their level instead would answer a write that had taken effect with `NOAUTH`. Only the caller of the restart is lowered, so that it
gets its reply. Release 0.4.0 passes on no password, so a change in the upgrading restart closes nothing.

**Test.** `test_restart_revokes_the_connections_of_a_changed_password`, `test_first_password_applies_to_open_connections`.
