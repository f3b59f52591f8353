# A copy at a former link's path took the original's host witness

**Found by** an independent test of the fix in `real-path-start-outdates-link-witness.md`, which caused it.

**Symptom.** A start of a copy at the link's path made the original refuse to start. A `restore` there removed the original's witness, so its rollback was served.

**Cause.** All names of one witness file were treated as one, also after the link was gone.

**Fix.** That change was undone.

**Test.** `test_start_of_a_former_target_does_not_outdate_the_link` shows the same cause.
