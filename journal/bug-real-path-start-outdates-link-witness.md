# A start by the real path left the link's host witness outdated

**Found by** an independent test of the operator's tools.

**Symptom.** After such a start and a write, the link was changed to an older copy, which was served.

**Cause.** The witness has one hard link per path. A start replaced the file under its own paths only.

**Fix.** It also replaces every other name of the previous file.

**Test.** `test_start_by_the_real_path_advances_the_witness_of_a_link`.
