# Deleting a partly adopted volume waited for the lock of its input

**Found by** an independent test of the fix in `deletion-after-killed-adopt-empties-input.md`.

**Symptom.** While the file's program locked it, `VOLUME.DELETE` and every later volume command waited.

**Cause.** A deletion locks the files before it truncates them.

**Fix.** A file with another link is removed without that lock, since it is not truncated.

**Test.** `test_deletion_of_a_partly_adopted_volume_keeps_the_file`.
