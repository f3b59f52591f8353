# A start replaced a renamed volume with an empty one

**Found by** a review of the restart, and then reproduced.

**Symptom.** After `VOLUME.RENAME main other` and a restart with `--volume main=...`, `GET main:0` returned zeros instead of an error.

**Cause.** The option compared only names.

**Fix.** The file `initial_volumes` has the id that each name had at the last start. A volume that still has that id is not created again, and `pagepool restart` creates
only names that are new. A start still creates a deleted volume, as the option promises. A backup and a restore copy the file.
Without it, as in a directory of 0.4.0, a missing name may be new or renamed, and the catalog does not tell a rename from a resize. A start first compared only names there, and so kept the bug.
Now no missing name is created if a volume was changed, unless it was changed only once, a `--volume` with its name and another size suggests a resize, and no missing one has its size. The server warns, and a read of a skipped new name fails instead of returning zeros.
Release 0.1.0 did not count renames in its catalog, so its directories show none.

**Test.** `tests/e2e/test_initial_volumes.py`.
