# A start admitted a pool that its own buffers pushed over the limit

**Found by** a trial with PostgreSQL in a memory cgroup.

**Symptom.** Under writes, the OOM killer ended server processes. With a slightly smaller pool, every grow back to the starting size was refused.

**Cause.** The start counted only the pool and a margin. The checkpointer's buffers then used the margin, and a grow asked for it again.

**Fix.** A new size also counts the sort buffers and the processes. A grow to an earlier size needs only `--memory-reserve`; see [the decision](../decisions/memory-pressure.md).

**Test.** `test_start_counts_the_memory_beside_the_pool` and `test_pool_returns_to_its_starting_size_after_clients_have_taken_memory`.
