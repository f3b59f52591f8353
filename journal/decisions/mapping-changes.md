# A switch whose cost does not grow with the pool

## Problem

With [chunks](chunks.md) of 1 GiB, a grow from 16 to 100 GiB made each of 1,500 processes attach 84 segments in one
step. The coordinator admitted them one by one, but only for 750 ms; the rest then queued for the same kernel
lock. The read p99.9 rose from 0.3 ms to over 100 ms. Chunks of 8 GiB alone left 0.4 to 2.8 ms.

## Decisions

Options without numbers were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Chunk size | An eighth of what precedes it, from 1 to 16 GiB. From 64 to 400 GiB that is 23 chunks instead of 336 | A fixed 8 GiB: a small pool has one release thread, and Valgrind and `ulimit -l` count the whole chunk. A quarter: 100 GiB would end in chunks of 16 GiB, which one thread releases in 5 s |
| What a barrier maps | Nothing. Two shared bounds say what to map, and no phase depends on them | Mapping at the switch ties an unbounded cost to a phase that needs a deadline |
| Who goes next | Whoever takes a lease, with one compare-and-swap at the start of a step | Admission by slot index spends time on idle processes, needs a live coordinator, and ends with the resize, although idle processes wake later and possibly together |
| When a grow uses a chunk | After 5 ms without any mapping change | A deadline releases all remaining processes at once. Waiting for every slot never ends |
| A process that was idle | One chunk per step, and on demand only the chunk of the frame that it needs | Keeping the accessible range a prefix is simpler, but its first miss would attach every chunk |
| Detaching after a shrink | Continues after the reply, which waits at most 40 ms | 25,000 changes at one per 100 µs would add seconds to a shrink whose memory is already free |

A process that is killed or stopped with the lease delays the others' changes by 5 ms, and no request. A lease
that ends further in the future is ignored, since an attached process can be in another time namespace.

A step that attaches or detaches a chunk may also move the accessible end of its neighbor with one `mprotect`.
Otherwise a small pool would need two calls after a resize before `mlockall` sees its size.

## Results

1,500 attached processes, 250,000 hits/s, between 16 and 100 GiB of warm memory on a 32-vCPU VM. Read p99.9 of the
worst second, in three alternating runs of four resizes; the control's was 0.24 to 0.35 ms.

| | Grow, ms | Shrink, ms |
|---|---|---|
| 2302c69 | 147 to 201 | 10 to 21.5 |
| This design, populating at 18 GiB/s | 0.50 to 0.66 | 0.44 to 0.77 |

The second row also has the [serving grow](serving-grow.md) and detaches after the release; the lease was not measured
alone. What remained in a grow was a steady 0.45 ms during the population, not a peak.

One process with an unpopulated pool of 400 GiB, on an 8-vCPU VM; medians of 101, in three alternating runs:

| | Chunks | Attach, ms | Fork, exit and wait, ms | Unmap, as at an exit, ms |
|---|---|---|---|---|
| 2302c69 | 400 | 3.2 to 4.6 | 1.1 to 1.6 | 0.67 to 1.35 |
| This design | 52 | 0.74 to 0.90 | 0.56 to 0.66 | 0.09 to 0.13 |

`mapping_cost_test.cc` counts the calls: from 64 to 400 GiB, 23 `shmat` calls in 23 steps, and as many unmaps back.

## Remaining peaks

Slower grows on 32 vCPUs had single samples of 3 to 10 ms. We suspected that a chunk became usable before the busy
processes had it. Counting on 8 vCPUs did not confirm that: in four grows with 1,500 processes, two of them with misses and
writes, all 9,042 changes of each grow happened under the lease and none on demand. A change took 30 to 49 µs at the
median, and 0.5 to 3% took over 1 ms. The cause of those samples is open.

`strace` did show one unpaced call after the commit. The memory monitor took the grow's descriptors for an allocation by
`mlockall`, and punched the whole unused descriptor range, which took 30 to 86 ms. It now subtracts them.
