# Older catalogs made the next start delete an adopted file

**Found by** an independent test of the offline commands. Every adoption warned that it could not record the catalog's update count. If both catalogs returned
to their earlier state before the next start, that start took the adopted file, which was the only copy, for an orphan and removed it.

**Cause.** The adoption raises the epoch, and the count was then stored under the previous one. It did not advance the host's witness either.

**Fix.** The count is stored under the manifest's current epoch, and the witness records that epoch, both before the input's name is removed.

**Test.** `test_start_refuses_the_files_from_before_an_adoption` in tests/e2e/test_volume_files.py.
