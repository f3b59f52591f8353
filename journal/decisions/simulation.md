# The simulation, and what it found

## Design

Processes are fibers that switch inside `Atomic<T>`. The simulated platform replaces the real one at
link time, so production code has no templates or virtual calls for it. A killed fiber is abandoned
without unwinding, as a killed process is, and each seed runs in a forked process that discards the
leaks. A seed takes about 75 ms of CPU.

## Bugs in the system

| Bug | First seen | Fix |
| --- | --- | --- |
| An extension with no free truncation mark waited for a checkpoint, while keeping the checkpoint away from its volume. All writes stopped once the log was full. | Seed 14 | Exclude the volume only while its files are in use |
| A truncation waited for pending writes, which waited for log space, which needed a checkpoint of the excluded volume. | Seed 8, after that fix | The same, for the write fence |
| A first start was killed between `mkdir` and the sync of the parent. The next start saw the directory and skipped the sync. A power loss then removed the whole instance, and `--init` created an empty one. | Seed 21 | Sync the parent whether or not the directory existed |
| A killed wal_writer's last sync failed and discarded its successor's unsynced batch. The successor's own sync then succeeded, so nobody saw an error and the write was acknowledged. | 1 of 22,500 seeds | Read writes back while a predecessor's I/O may be in flight |
| A joining process briefly reported the generation of its slot's previous owner. | 14 of 22,500 seeds | Clear it when the slot is freed |

Waiting for the predecessor's I/O would have been simpler than reading back, but one stuck write
would then stop all writes.

## Bugs in the simulation

- The check of conditional writes counted versions from before a truncation.
- A power loss could drop both names of a rename, which journaling file systems do not do. It showed
  as a first start that failed forever. An unrelated edit made those two seeds pass; we kept the old
  binary and found the cause with it.
- The next start could begin while the killed supervisor was still in a sync, and was rightly refused.

## Planted bugs

The first run reported ten of ten, but the messages showed that two had been "found" through the
then unfixed failures above. So the honest count was eight. After those fixes, with 100,000 seeds
passing, all ten fail for their own reason:

| Planted bug | First failing seed |
| --- | --- |
| Eviction ignores pins | 1 |
| The conflict check ignores pending writes | 1 |
| An old version is installed after a miss | 2 |
| A log write is not synced | 2 |
| A checkpoint syncs only the checksum file | 2 |
| Reclaim frees submitted frames | 12 |
| The log is reused under a predecessor's late write | 12 |
| A hit is not validated | 39 |
| A log read ignores the tail | 198 |
| The coordinator arrives for a process inside a call | 4,865 |

The last needs a pause inside one copy that outlasts a whole shrink. It is beyond the 2,000 seeds of
`./test`, so run more seeds after a change to the barriers.

## Running the real supervisor, workers and library

A model of 450 lines stood in for them, and had drifted: it killed by its own rules, fenced nobody, and moved
a connection by passing a pointer. No takeover, attach or restart of a handle was ever simulated.

| Question | Rejected, by reasoning | Chosen |
| --- | --- | --- |
| The seam | Virtual interfaces for sockets and processes: edits in every caller, and an indirect call per request | Link-time replacement of four small headers, and `--wrap` for 20 calls. Workers needed no edit, the library one function |
| Memory | One mapping for all processes, as before: the attach code could not run | Real mappings per process. System calls and page faults are now 37% of the time, and an access beyond a table's file raises SIGBUS as it would |
| Versions, which `GET`, `MSET` and pins do not return | Sending only commands that return one | The checker reads each write's LSN off the log writes, and compares any reported version with it |
| The library's 100 ms liveness poll, which hides a lost wake-up | Dropping that check | The simulated kernel ignores exactly that timeout while the server runs |

A wake-up used to resume every waiting fiber, and each switch scanned all of them. With wait queues per object, a
list of runnable fibers and a cheaper generator, a seed takes 50 to 85 ms depending on the machine's load,
for about 675 reads and 225 writes. The model had 680 and 230. The three changes were not measured separately.

The newly covered code showed no bug of its own. The start is the only sequence that is still repeated by hand, and it
missed a new step at once: the sizing of the spare index. Such steps belong in `assemble_instance`, which both starts call.

Planted bugs showed where the simulation had become weak, and again that a "found" must be read: five reports were unrelated failures.

| Planted bug | Before | Change | First failing seed |
| --- | --- | --- | --- |
| The coordinator arrives for a process inside a call | Not in 5,000 seeds. Stopping attached processes at 0.2% of all points: not in 1,900 | Stop them in 10% of their copies from the pool | 34 |
| A checkpoint writes a page twice | Not in 2,500 | Require that overlapping writes in flight agree | 22 |
| Log syncs overlap | Not in 2,500 | Compare each published block with the disk. This may have gained nothing | 2,884 |
| A process pairs an old barrier with a newer generation | Not in 5,000 | None; it needs a stop at one instruction for a whole grow | Not found, and not in the list |

The ten other new planted bugs, in the supervisor, the takeover and the library, failed at seeds 1 to 876.

## Planted bugs that seeds do not find

Each of these checks failed with its planted bug. `tests/support/access_trap.h` runs an action between two loads.

| Planted bug | Check |
| --- | --- |
| The ordering list is read without validation | `ReaderDiscardsWhatItCopiesAfterTheListIsCleared` |
| Run slots do not pace the sweep | `RoundsThatStillGetARunSlotShareTheUnmergedImages` |
| An old barrier with a newer generation | `ProcessThatIsStoppedForAWholeGrowReportsTheCommittedGeneration` |
| Log syncs overlap | `SyncBesideAnUnfinishedOneNeedsAReadBack` |
| An overdue read keeps its buffer | The simulated disk refuses the buffer of a pending read: seed 204 |
