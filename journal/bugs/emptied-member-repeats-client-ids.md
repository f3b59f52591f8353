# A member with an emptied directory repeated its client ids

**Found by** an independent test of groups. After a disk replacement, `CLIENT KILL ID` with an old id closed another client's connection.

**Cause.** An id has the start epoch plus the checksum of the address, and an empty directory begins at the first epoch again.

**Fix.** A member's checksum also covers the random id of its directory. Ids stay below 2^53, so two starts still share the 16 bits in one of 65,536 cases.

**Test.** `test_member_with_an_emptied_directory_repeats_no_client_id` in `tests/fault/test_group_metadata_faults.py`.
