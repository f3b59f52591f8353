# A write survived an earlier lost write of its handle

**Found by** independent tests of the library and of groups.

**Symptom.** After a log failure or a failover had lost an asynchronous write, the next write and a flush succeeded. After a crash, polling the first of several lost writes
was enough, a volume operation ignored them all, and a queued completion of a lost deferred write stayed `OK` after the flush that reported the loss.

**Cause.** The library remembered only the first lost write, only if the server had stopped, and not every call checked it.

**Fix.** Every failure but a rejection of the keys or versions is a loss, and the queue counts them. Writes, volume operations and flushes check one predicate.
A check in the client alone races with a log that fails and resumes, so each write carries the number of results that its handle has consumed, and the wal_writer
refuses it if a later one was lost. A loss of deferred versions fails the queued writes and repeats the queued reads that used them.

A refused write is lost too, so a program that repeats each failed write at once would never finish. Once the first loss has been polled, the submission therefore
fails with `BUSY` until the rest have been. Refusing every such submission would have changed programs that cannot yet know of the loss.
The cost is a layout change, and that a volume operation waits for its handle's asynchronous writes in durable mode too.

**Test.** The first four tests of `tests/fault/test_lost_writes.py`, and `check_write_order` in the simulation.
