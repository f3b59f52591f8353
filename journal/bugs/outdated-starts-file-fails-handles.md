# An older copy of `starts` failed every handle

**Found by** a review of the library, and then reproduced.

**Symptom.** After the next start, attached handles got `PROTOCOL_ERROR` although nothing was rolled back.

**Cause.** Their start was missing from the file, exactly as after a rollback.

**Fix.** A clean stop rewrites the file from memory, and a start takes the records from its direct predecessor's memory if the file lacks that start. A child of `fork` still gets the error
if no process maps the crashed start: nothing then tells that case from a rollback.

**Test.** `test_outdated_starts_file_is_not_taken_for_a_rollback`.
