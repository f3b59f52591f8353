# Memory beyond the frames

**Problem.** T14 extrapolated to 5.2% of a 200 GB pool, against a goal of 4%. The sizes of the structs
predict 2.5% before private memory.

## The excess was in the measurement

Two errors, each multiplied by 120 steps of data size and by 1,500 processes:

- The load generator keeps 8 bytes per page of data in small pages. Each client's page tables for them
  grew by 32 KiB per step, which extrapolates to 2.9%. They are now reported apart.
- Address space randomization moves a process's page tables by about 20 KiB between runs, and all forked
  clients share one layout. With only the first correction, two runs gave 3.44% and 5.19%. The tables of the
  segments are now counted from `pagemap`, and repeat exactly; the others count as private memory.

`benchmarks/run T14 --bench-flags='--duration=15 --no-read-back'` on 8 vCPUs with transparent huge pages, in
percent of 200 GB with 1,500 processes and 2 TB of data:

| Component | From the struct sizes | Before the changes below, one run | After, three runs |
|---|---|---|---|
| Shared segments | 1.46 for the radix tree, 0.44 for descriptors and the probation ring | 1.99 | 1.97 (1.96 to 1.97) |
| Clients' page tables for the segments | 0.57 for the frames | 0.61 | 0.60 |
| Server processes | | 0.68 | 0.64 (0.41 to 0.72) |
| Clients' private memory | | 0.22 | 0.22 |
| Total | | 3.49 | 3.43 (3.19 to 3.50) |

The largest component is the radix tree, with 12 bytes per page. It was not reduced. Leaving the checksums on
disk would save 0.49 points and add a disk read to every miss.

## The probation ring

The ring had small pages, and a shrink did not return them. It is now interleaved with the descriptors, 16
elements after 16 descriptors, so the existing population and release cover it. A process that had missed
all over a 200 GB pool would have had 190 KiB of page tables for it (calculated; T14 is too short to show it).

| Option | Verdict |
|---|---|
| An element inside each descriptor | 36 bytes no longer divide a cache line. Not built |
| A second range to populate and release | A second huge page for small pools, and a third range in each resize. Not built |
| Interleaved (chosen) | A pin takes 205.7, 212.9 and 217.7 ns, against 205.1, 206.9 and 214.1. A copy is within 0.5% |

## Nodes of removed pages

A volume index kept every node that it had ever used. If a small volume took the index of a deleted large
one, the next large one built another tree, without a bound: 11 such rounds with 512 MiB added 8.1 MiB.

| Option | Verdict |
|---|---|
| Give a new volume the index with the best-fitting tree | Truncation still leaks |
| Reuse at once, and let readers walk the tree again after the copy | A second walk in every hit |
| Reuse after the running steps have ended (chosen first) | No cost in a read; the step counts already exist |

Nothing waits for the grace period, so a process that is stopped inside a step delays only the reuse. Free
nodes are not returned to the kernel, because 341 of them share a huge page.

## Nodes that a kill stranded

The first version had a stack of unlinked nodes and a stack of free ones. Moving a node took two stores, and a
kill of the checkpointer or the wal_writer between them lost it until the next start. Once the simulation
required every node to be in a tree or a list, 5 of its first 287 seeds failed.

| Option | Verdict |
|---|---|
| A successor marks and sweeps all nodes | The other service changes the trees meanwhile. Not built |
| A redo record for the stacks | Both services write the top of the free stack, so a repeated store could undo the other's. Not built |
| A ring with one writer per cursor | It would touch 64 MiB in the end, to save 6 KiB per kill. Not built |
| A linked queue with one writer per cursor, and a redo record per service (chosen) | Freeing is one store for any number of nodes. One node always stays in the queue |

## Reuse without a grace period

Once a stopped attached process was no longer killed, its step could last for hours. Each deleted small volume, such as a
SQLite journal, would then have kept three nodes, or 18 KiB. These options were compared by reasoning:

| Option | Verdict |
|---|---|
| A hazard pointer per node | A store and a fence per level in every hit |
| Retain only nodes that existed when the step began | A resumed step can reach newer ones, so it needs an era per lookup, and a queue that can skip nodes |
| Validate with a global reuse counter | A stale walk could read a leaf as a branch and follow a wild index. A stale compare-and-swap of LSN 37 also matches a branch with the children 37 and 0 |
| That counter, and one queue per level (chosen) | Two loads of a rarely written word per lookup. A stale pointer always refers to an entry, and no two pages ever have the same written value there |

## The server's buffers in the extrapolation

With sorted runs T14 rose to 5.3%, and to 6.3% while each attached process kept [48 read buffers](disk-queue.md#reads-of-128-pages). With a
fixed spare size, the server's processes still had 21 MiB more with 16 GiB of data than with 2 GiB: the high-water marks of the wal_writer's, the checkpointer's
and the coordinator's buffers. The 120 steps to 2 TB made 1.6% of that.

We therefore measured them on a sparse volume of 2,000 GiB, after 650,000 uniform writes. The three had 171 MiB with the default spare limit of
250 GiB and a 1 GiB log, and 58 MiB in place. T14 now takes their largest value and adds the limit of the sort buffers, 0.77%. One run then gave 3.54%. A full volume of that size was not measured.
