# With --min-copies 3, a fourth address could not replace a lost member

**Found by** independent tests of groups. The new member waited for ever, and nobody served.

**Cause.** A removal needed three other members, and an addition needed a member that was not in sync.

**Fix.** One change replaces the only member that has been silent for 1 s with the new one, once that has every committed batch. Removing it
first would commit pending writes with two copies.

**Test.** `test_fourth_address_replaces_a_lost_member_with_min_copies_3` in `tests/fault/test_group_role_changes.py`.
