# A password change stopped a group

**Found by** a test of rolling restarts. Nobody served between the second and third restart of three members, or between the two restarts of two.
Release 0.4.0 does the same.

**Cause.** Each member opens its own connections, with its own password, so a restarted member and the others rejected each other.

**Fix.** The hand-over keeps the password that a restart replaced. A member that is rejected connects with that one, and sends its new password on the
connection, with which the other member connects in turn. The failed `AUTH` has already sent it to that address. No member accepts anything but its current
password; a grace period for the old one would have undone `old-password-keeps-access.md`. Reading the password file again would have required the
change on all hosts before the first restart.

**Test.** `tests/fault/test_group_passwords.py`.
