# A log failure split a SQLite transaction over two instances

**Found by** an independent test of the SQLite fixes.

**Symptom.** The first instance's log stored the deletion of the super-journal but failed. The writer rolled the second database back,
and the next start applied the deletion, which committed the first.

**Cause.** A recovery fenced only the requests of ended processes, so it ignored its own undecided deletion.

**Fix.** `xAccess` of a stored path uses the full fence, which fails while any request is undecided. Both journals then stay until the
log resumes or the server starts again.

**Tests.** `test_undecided_super_journal_deletion_rolls_back_no_other_instance`.
