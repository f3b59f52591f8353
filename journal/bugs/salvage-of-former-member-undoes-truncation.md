# `salvage` undid a member's truncation, or the oldest of seven

**Found by** an independent test of the operator's tools.

**Symptom.** After the loss of the log, `salvage` served truncated pages from a sorted run as verified.

**Cause.** Members stored no [truncation marks](salvage-undoes-old-truncation.md), and a catalog entry dropped its oldest one.

**Fix.** Both now leave an inexact mark, which voids nothing and so is safe to merge, or to keep after a member's copy. If the log lacks
that LSN, `salvage` names the run images that the mark covers as unverified.

**Test.** `test_salvage_serves_no_run_image_that_a_lost_truncation_discarded` in `tests/fault/test_salvage_faults.py`.
