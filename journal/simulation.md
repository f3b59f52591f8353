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
