# Keeping the cache and the attached processes across starts

## Problem

Every start dropped the cache, although attached processes still had its memory mapped. A write in flight at a crash returned
`PAGEPOOL_OUTCOME_UNKNOWN`, and a change of the shared layout failed every attached process until it was restarted.

## Options

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Moving the pages | Keep the chunks and adopt each frame where it is | Copying into new chunks: it must free as it copies, and a chunk is freed at about 3 GiB/s, so most of a large pool would miss for tens of seconds |
| Paused processes | Retire every old descriptor with a compare-and-swap. A frame that an unfinished step holds, or a pin, becomes an inherited pin | Waiting for them or killing them: they belong to the user |
| Trusting a frame | Key and version at the start, the checksum at its first use | All checksums at the start: that reads the whole pool before the first answer |
| Another layout | One header with the offsets and strides of the arrays | A frozen layout of the descriptors, or a second record per frame that every miss must write |
| A write's outcome | The next start stores the end of the recovered log in the old header, and the handle compares that with the old batch records | Request ids in the log: a format change and a cost for every write |
| Finding the matching library | The server sends a descriptor of its own file | A path: a package upgrade has replaced that file while the old server still runs |

The frame of a deferred write is in the state `kHeld` until its commit, so it is never adopted.

## What failed

- At first a handle left its stopped start at once. Idle processes kept the cache in every test, but under load all of them would have
  unmapped it before the next start. A handle now stays until the next server has answered.
- Waiting for the recovered LSN by polling took the whole restart timeout if `DIR/segment` was missing. The same change fixed that.
- The pins of a start whose chunks had been freed were inherited by frame index, in unrelated chunks. The simulation found it.
- A step that is paused in a copy and resumes after its frame was released allocates that huge page again. The chunk used to end with its process, but
  now outlives it. The coordinator frees that range again once the last such step has ended.
- With restarts in the simulation, calls with a 1 ms timeout left so many closed connections in the backlog that they took all process slots.
  It also found a lost wake-up at the server's end, which cost 100 ms.

## The pause

The first run at the production load (32 vCPUs, a full pool of 40 GiB, three restarts each) lost no hits and failed no request, but missed 2 s:

| Clients | Pause, s | Slowest request, s | Recovery, s | Adoption of 5.2 million pages |
|---|---|---|---|---|
| 1,500 attached processes | 0.62 to 0.83 | 1.5, 3.0, 3.4 | 0.33 to 0.46 | 10 ms |
| 1,500 RESP workers | 3.0 to 3.2 | 3.5 to 3.6 | 0.29 in the last | 10 ms |

Two changes followed. Each was measured by itself on 8 vCPUs with 1,500 clients, as the slowest request of three restarts in one run:

| Change | Before, s | After, s |
|---|---|---|
| Serve once 64 workers run; starting 1,500 took 2.3 s. Here there were 300 | 2.05, 2.48, 2.82 | 0.87, 0.94, 1.14 |
| Attached processes keep their chunks attached, also across a change of the implementation; a pool of 20 GiB | 1.17, 0.82, 1.17 | 0.92, 0.91, 0.72 |

The second rests on a guess: that 72,000 calls of `shmat` and detaches queue for one kernel lock. A profile on 8 vCPUs did not show that.

With both, a second run at the production load on another VM had a slowest request of 1.48, 1.01 and 1.34 s through the library, and of 1.78, 1.95
and 1.98 s through RESP. The latter leaves no margin. Its pause is 1.5 to 1.6 s, against 0.5 to 0.9 s with few workers; that difference was not profiled.
