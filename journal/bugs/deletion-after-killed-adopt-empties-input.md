# Deleting a partly adopted volume emptied the input

**Found by** an independent test of the operator's tools.

**Symptom.** After a killed adoption the file still had its old name. `VOLUME.DELETE` left it with 0 bytes.

**Cause.** A deletion truncates the volume's file before it removes it, whatever its link count. A start likewise cut off what the file's program had appended.

**Fix.** A file with another link is only removed, and a start does not shorten it.

**Test.** `test_deletion_of_a_partly_adopted_volume_keeps_the_file`.
