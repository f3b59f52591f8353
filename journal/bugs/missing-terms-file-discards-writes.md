# With majority commits, a member without its file `terms` made the group lose a write

**Symptom.** That member won an election and died, and the other two then served the page from before an acknowledged write. If it stayed up, nobody served.

**Cause.** It kept its id and rank, but no LSN was known to be common with another log. So it ordered intact standbys to discard everything above their stored commit.

**Fix.** It rebuilds its last term from the commit record, or stays incomplete. A tail with an unknown common LSN is discarded only after a commit without it.

**Test.** `test_missing_term_history_discards_no_acknowledged_write`.
