# NUMA limits, and tests on a booted system

## Problem

The memory check compared a size with `MemAvailable` and the cgroup's limit. In a guest with two nodes of 1 GiB and
`cpuset.mems=1`, a grow to 1,152 MiB was admitted. The kernel killed the coordinator, and then the test's own process.
No test could show that, because the development machine has one node, cgroup v1 and no systemd.

## What a node has available

| Question | Options | Choice |
|---|---|---|
| The allowed nodes | `cpuset.mems.effective`, with a name per cgroup version; `Mems_allowed_list` | The latter: one file for both |
| The memory policy | `get_mempolicy`, which returns relative node numbers unresolved; `/proc/self/numa_maps` | Its first line only, because each line walks a mapping's page tables |
| The amount | The kernel has no `MemAvailable` per node. Recompute it from `/proc/zoneinfo`; or subtract the excluded nodes' free and reclaimable memory from the host's | The latter. It counts their reserves twice, which errs toward a refusal |

## The guest

pytest runs inside the guest, so the cases use the ordinary harness and need no network. With software emulation on a
loaded machine, the image takes 52 s to build and 26 cases take 6 minutes.

Three cases were wrong at first:

- **CPU quota.** The coordinator used 21.9 s beside a busy loop's 20.5 s, which looked like an ignored `cpu.max`. That
  total includes the main thread, which polls and is not paced. In a smaller grow the population threads alone used
  0.39 s beside 1.48 s, and 1.06 s beside 1.18 s with `/sys/fs/cgroup` hidden from the server.
- **A worker's core dump** was complete in 0.1.0 too, because no request waited for that worker.
- **Swap.** The case expected a pool of 1,280 MiB to start with only huge pages; see below.

## Open: huge pages where a node fills up

A grow from 128 to 1,280 MiB, by a server on one CPU, left these amounts on small pages:

| | Node 0 first | Node 1 first |
|---|---|---|
| Empty page cache | 6 MiB | 0 |
| Full page cache | 38 MiB | 78 MiB |

In the first case the other node still had 114 free blocks of 4 MiB. The likely cause is that `MADV_COLLAPSE` allocates
only on the node of the small page that it replaces, and a node has small pages left after its last huge one.
`small_page_bytes` reports the amount. It was not measured with larger nodes.
