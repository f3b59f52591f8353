# The members of a group issued the same client ids

**Found by** a review of the code, and then reproduced: `CLIENT KILL ID` with an id of one member closed an unrelated connection of another.

**Cause.** An id consists of the start epoch and a sequence number, and members that have started equally often share the epoch.

**Fix.** A member adds the checksum of its address to that epoch, from its next stop and start on. Ids stay below 2^53, so two members still
share the 16 bits in one of 65,536 cases.

**Test.** `test_fence_with_an_id_of_another_member_closes_no_connection` in `tests/fault/test_group_role_changes.py`.
