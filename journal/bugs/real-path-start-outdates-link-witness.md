# A start by the real path leaves the link's host witness outdated (open)

**Found by** an independent test of the operator's tools.

**Symptom.** After such a start and a write, the link was changed to an older copy, which was served.

**Cause.** The witness has one hard link per path. A start replaces the file under its own paths only.

**Attempt.** A start also replaced every other name of the previous file. A name has only a checksum of its path, so it stayed tied to a directory to which
the link no longer led. That refused correct starts and let a restore remove another directory's witness (`copy-takes-linked-witness.md`), so it was undone.
Storing the path in the witness was not tried.

**Test.** `test_start_by_the_real_path_advances_the_witness_of_a_link`, as an expected failure.
