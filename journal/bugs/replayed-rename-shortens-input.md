# Recovery shortened the input of an interrupted adoption

**Found by** an independent test of the fix in `deletion-after-killed-adopt-empties-input.md`.

**Symptom.** The file's program had appended to it. After a rename of the volume and a crash, the start cut that data off.

**Cause.** The replay of a volume operation sets the size of the volume's file.

**Fix.** A replay does not shorten a file that has another link, unless the volume was truncated.

**Test.** `test_replay_does_not_shorten_the_file_of_a_partly_adopted_volume`.
