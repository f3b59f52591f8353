# A repeated adoption removed its input before the volume was durable

**Found by** an independent test of the operator's tools.

**Symptom.** After a kill and a repetition, a power loss or one damaged catalog copy lost the volume, and the next start deleted its file.

**Cause.** The repetition found the volume in one unsynced catalog copy, and only removed the old name.

**Fix.** It first empties the log, repairs and syncs the catalog, and advances the host witness, as the first run does.

**Test.** `test_repeated_adoption_completes_the_catalog`.
