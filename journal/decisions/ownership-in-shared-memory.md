# Who owns frames, queues and wake-ups

These choices were made by reasoning about a kill at each instruction, and then checked by the
simulation. The rejected options were not built, and their costs are estimates.

## Reclaiming a dead process's frames

The descriptor names its holder, so a sweep of the pool would find them. A 400 GB pool has 1.6 GB of
descriptors, and the target is 50 kills per second. Instead a process records `{frame, next version}`
in its slot before each claim. Only its own compare-and-swap can produce that version with that
owner, so a stale record matches nothing, and slots need no incarnation in the descriptor.

We also dropped per-process caches of free frames. At 16 frames each, 1,500 processes would hold three
times the smallest pool, and idle ones would hold up every drain. Their purpose was to amortize the
scan for pins. A flag in the descriptor does that better: only a frame that was ever pinned needs it.

## Write queues

The first plan was one queue per process, with each entry tagged by its connection. A successor would
then search a dead worker's queue, and that slot could not be reused until all of its connections had
done so. With one channel per client, the queue moves with the connection, and "was it submitted?" is
one comparison. The same channel carries resize and volume requests, which get exactly-once for free.

## Wake-ups

A worker sleeps in `epoll_wait`, so a futex cannot wake it.

| Option | Problem |
| --- | --- |
| An eventfd per worker | Each new worker's descriptor must reach three services, which may be stopped |
| A signal | The library may not install a handler, and attached processes may be another user's |
| An abstract datagram socket | Unread datagrams count against the sender's buffer, far fewer than 1,500 |
| A pipe that wakers open through the supervisor's `/proc` entry | Chosen: no messages, opened on first use |

A waker never clears the sleeper's flag, although that would save duplicate system calls. A waker
stopped between clearing it and its system call would suppress everybody else's wake-up.

## Volume operations

As log records they would order naturally with writes. But the checkpointer would then have to apply a
truncation after a later extension has already allocated its space, and snapshot a catalog of 100,000
volumes. They commit in the catalog instead, and an extension records which log records an earlier
truncation made void.

## Checksum files

Updating a 16-byte record needs a read of its block, or buffered I/O whose sync arrives as one burst.
Shared memory has every page's newest checksum, so the checkpointer writes whole blocks from it,
paced like its other writes. A record that is newer than the volume file is harmless, because that
version is in the log. This also replaces a marker for a corrupt log image: the new checksum is stored
without its page, so the old version can never verify.

## Free frames without a hint

A kill inside `free_frame`, two concurrent calls, or the eviction of a pinned page leaves a free frame that
the free ring does not name. We relied on the clock hand to find it. That was wrong: the hand moves only
when probation has nothing to evict, so a load of new pages never moves it. In a unit test, such a frame
was still free after as many evictions as the pool has frames.

Scanning all descriptors after each kill would cover only the first cause. Instead, each eviction from
probation tests the frame whose index is the tail's position. That adds one load, next to the ring element
that it reads anyway, and no store.
