# A repeated adoption accepted a locked or changed file

**Found by** an independent test of the operator's tools.

**Symptom.** The file's program ran between a killed adoption and its repetition. Changed pages were then `CORRUPT`, and appended ones were lost.

**Cause.** The repetition checked only that the input was the volume's file.

**Fix.** It refuses a file that is in use, is longer than the volume or fails its checksums, and names the remedy. That costs one read of the file. The refusal ends the script that found the bug in its set-up, so the test asserts it and follows the remedy.

**Test.** `test_repeated_adoption_keeps_a_changed_file`.
