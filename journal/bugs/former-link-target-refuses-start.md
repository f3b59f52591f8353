# A start of a link's former target made the link's next start fail

**Found by** an independent test of the fix in `real-path-start-outdates-link-witness.md`, which caused it. `--data-dir` was a symbolic link, which was changed to a copy of the directory.
The original was started by its real path before the copy. The link's next start was then refused as an older copy.

**Cause.** A start advanced every name of its host witness, and could not tell that the link led elsewhere.

**Fix.** That change was undone.

**Test.** `test_start_of_a_former_target_does_not_outdate_the_link`.
