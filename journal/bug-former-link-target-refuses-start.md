# A start of a link's former target makes the link's next start fail (open)

**Found by** an independent test of the fix in `bug-real-path-start-outdates-link-witness.md`, which caused it. `--data-dir` was a symbolic link, which was changed to a copy of the directory.
The original was started by its real path before the copy. The link's next start was then refused as an older copy.

**Cause.** A start advances every name of its host witness. A name has only a checksum of its path, so the start cannot tell that the link leads elsewhere now.

**Fix.** None; there was no time to store the path. It only refuses, and the error names the files to remove. Starting once through the changed link avoids it.

**Test.** `test_start_of_a_former_target_does_not_outdate_the_link` in `tests/fault/test_open_remainders.py`, as an expected failure.
