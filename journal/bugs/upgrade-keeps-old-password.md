# The upgrade from 0.4.0 keeps the connections of a password that changes with it

**Found by.** An independent test of the fix for changed passwords.

**How it showed.** The password changed before the upgrading restart, and an old connection still wrote pages.

**Cause.** The hand-over record of 0.4.0 does not say with which password a connection authenticated.

**Fix.** The new binary's preflight check runs while the old server serves, so it tries each new password there, over the Unix socket. It leaves the changed ones' roles in
`DIR/changed_passwords` for the next supervisor, and refuses the restart if it cannot. It cannot see a change that an earlier restart of 0.4.0 has applied, or one between the check and the start.

**Test.** `test_upgrade_from_a_release_that_passes_on_no_password_revokes_a_changed_one`, which converts the hand-over record.
