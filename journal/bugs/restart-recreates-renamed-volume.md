# A start replaced a renamed volume with an empty one

**Found by** a review of the restart, and then reproduced.

**Symptom.** After `VOLUME.RENAME main other` and a restart with `--volume main=...`, `GET main:0` returned zeros instead of an error.

**Cause.** The option compared only names.

**Fix.** The file `initial_volumes` has the id that each name had at the last start. A volume that still has that id is not created again, and `pagepool restart` creates
only names that are new. A start still creates a deleted volume, as the option promises. A backup and a restore copy the file.
Without it, as in the upgrade from 0.4.0, a missing name may be new or renamed. If any volume was deleted, or one without such an option was changed, a restart then never creates it, and warns.
A start without the file can compare only names: the catalog does not tell a rename from a resize, and 0.4.0 promises to create a new name.

**Test.** `tests/e2e/test_initial_volumes.py`; that start is an expected failure.
