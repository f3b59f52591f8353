# Correcting a mistyped password stopped a group

**Found by** an independent test of the fix in `password-change-stops-group.md`. After two restarts of one member with different new passwords, nobody served.

**Cause.** The member kept only the password that the last restart had replaced, and the others had the one before.

**Fix.** It keeps the last four.

**Test.** `tests/fault/test_group_passwords.py`.
