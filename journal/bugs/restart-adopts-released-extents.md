# A restart took released memory for populated

**Found by** the simulation, in two of 3,000 seeds, as a violation of P5: a frame of the committed pool had no memory behind it. No page was lost.

**Cause.** A grow of a pool that its start had not yet populated rolled back while a process or a write held a frame. Such a rollback releases the memory but keeps the usable size,
and the next start adopts every extent below the usable and the committed size without populating it.

**Fix.** That rollback keeps the memory below the committed size, which the coordinator would populate again anyway.
A review found that the memory check of that population then counted the kept memory as still needed, so it failed at every retry unless the host had that much more.
The check now omits those extents, as `CoordinatorTest.NeedsNoMemoryForTheExtentsThatARollbackKept` shows.

**Test.** The `simulation` test, in which seeds 1694 and 1869 failed. It was not reproduced on the real programs, where it needs a pool above 8 GiB.
