# A restart cut a serving pool to `--pool-size`

**Found by.** An independent test of the core.

**How it showed.** With 20 MiB less than the reserve free, a pool of 1 GiB restarted with 128 MiB.

**Cause.** The start demanded a new pool's reserve for memory that it only took over.

**Fix.** A restart skips that check for a size that is resident. A start after a crash keeps it, since the crash may have been for lack of
memory.

**Test.** `test_resident_pool_keeps_its_size_without_the_memory_reserve`.
