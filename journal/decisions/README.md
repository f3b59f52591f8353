# Design decisions

Each file has the problem, the options that were tried with their numbers, and the choice.
[../bugs](../bugs) has one file for each bug that was found.

- [The autoscaler's policy](autoscaler.md)
- [The baseline](baseline.md)
- [Checking every reply of the load generator](bench-checker.md)
- [Spare space is borrowed](borrowed-spare-space.md)
- [Keeping the cache and the attached processes across starts](cache-takeover.md)
- [Files that change under an instance](changing-files.md)
- [Choosing a round's mode by cost](checkpoint-costs.md)
- [The order of a checkpoint's reads and writes](checkpoint-order.md)
- [Writes that slow down instead of stopping](checkpoint-slack.md)
- [The pool as chunks, and metadata sized by use](chunks.md)
- [The store's commits and its cleaner](cleaner.md)
- [Code review](code-review.md)
- [One flush per commit cycle](commit-cycle.md)
- [A limit on incomplete requests](connection-memory.md)
- [A connection outlives its worker](connection-takeover.md)
- [What the fixes after 0.4.0 cost](cost-of-the-fixes.md)
- [A failing log disk, and what a checkpoint promises](damaged-log.md)
- [Benchmark pages that compress and change in part](database-pages.md)
- [Deferred commit](deferred-commit.md)
- [One delay budget](delay-budget.md)
- [Requests that outlive their connection or their volume's name](delayed-requests.md)
- [Delays of seconds on a working disk](disk-delays.md)
- [One queue in front of the disk](disk-queue.md)
- [Shares of a saturated disk](disk-shares.md)
- [Replacing a stalled process early](early-replacement.md)
- [Eviction policy and warm-up](eviction.md)
- [Fault tests on real processes](fault-tests.md)
- [Figures of releases 0.1.0 and 0.2.0](figures-of-past-releases.md)
- [A version for each volume's files](file-versions.md)
- [Full disks on ext4, XFS and btrfs](full-disks.md)
- [The replication protocol, as a model](group-protocol.md)
- [A library in a process that it does not control](host-process.md)
- [Keeping the hot pages in a shrink, and predicting its miss ratio](hot-pages-and-miss-ratio-curve.md)
- [An independent check of the promises](independent-check.md)
- [Each host is an independent instance](independent-hosts.md)
- [Detecting a library with another shared-memory layout](layout-fingerprint.md)
- [Segments that a kill leaked](leaked-segments.md)
- [Library handles: forks, threads, restarts and the hit path](library-handles.md)
- [Locks in the library: a table that outlasts the server, and a segment as a process's sign of life](library-locks.md)
- [Writes beyond a channel's capacity](library-write-queue.md)
- [Safe defaults for local users, passwords and the service](local-access.md)
- [Finding the batch headers at restart](log-recovery.md)
- [Resuming writes after the log has failed](log-resumption.md)
- [What one durable write waits for](log-round-trips.md)
- [Streaming the log, and copying a disk](log-streaming.md)
- [The log-structured store's format](log-structured-store.md)
- [Losing one of the two disks](lost-disk.md)
- [Groups that commit on a majority](majority-commit.md)
- [A switch whose cost does not grow with the pool](mapping-changes.md)
- [A resize statistic that can be trusted](measuring-resizes.md)
- [A member's log under majority commits](member-log.md)
- [Giving way to memory pressure](memory-pressure.md)
- [Memory beyond the frames](metadata-memory.md)
- [Model checking the resize protocol](model-checking.md)
- [NUMA limits, and tests on a booted system](numa-and-guest-tests.md)
- [An online backup that cannot block writers](online-backup.md)
- [The other operations at two sizes](operations.md)
- [Operating 0.3.0 from its manual alone](operator-trial.md)
- [An alert for every outage](outage-alerts.md)
- [Queues under overload](overload-queues.md)
- [Who owns frames, queues and wake-ups](ownership-in-shared-memory.md)
- [Packed batches, and the log in slots](packed-batches.md)
- [The checksum of a page](page-checksum.md)
- [Frames for writes in a pinned pool](pinned-frames.md)
- [Pins that outlive a shrink](pins-across-resizes.md)
- [Proving that a backup reads the server's files](proving-the-backup-source.md)
- [The read path: a hit against its roofline](read-path.md)
- [Refilling the pool](refill.md)
- [The CPU cost of a RESP request](request-cost.md)
- [The new resize at production scale](resize-at-production-scale.md)
- [What a resize costs without pagepool](resize-floor.md)
- [Request latency during a resize with 1,500 processes](resize-latency.md)
- [What the kernel charges for a resize with 1,500 processes](resize-memory-costs.md)
- [A resize that survives its coordinator](resize-state-machine.md)
- [Restart in place](restart-in-place.md)
- [Restart time: a summary of the log, and population beside recovery](restart-time.md)
- [Typed views of shared memory](role-views.md)
- [Four interfaces before the redesign](seams.md)
- [A search for more ways to lose data](search-for-data-loss.md)
- [Faults on separate machines](separate-machines.md)
- [Taking over from a service that cannot exit](service-takeover.md)
- [A grow that serves before it commits](serving-grow.md)
- [A shrink that is fast when hurried, and quiet otherwise](shrink-speed.md)
- [The simulation, and what it found](simulation.md)
- [Latency histograms and the slow log](slow-log.md)
- [Checkpoints without scattered writes](sorted-runs.md)
- [SQLite: deferred commits, short connections and the cost of a durable commit](sqlite-deferred-commits.md)
- [Paths that SQLite stores in journals](sqlite-stored-paths.md)
- [The SQLite VFS: one write per commit, and locks that outlive the server](sqlite-vfs.md)
- [Where the host witness lives](state-directory.md)
- [Measuring in the steady state, beside a fixed floor](steady-state-benchmarks.md)
- [The packed log and the store at production scale](store-at-scale.md)
- [The store in shared memory, and its start](store-in-memory.md)
- [Reading and writing back the stored map](stored-map.md)
- [Suspected losses of 0.4.0](suspected-losses.md)
- [The duration of ./test](test-duration.md)
- [Transactions](transactions.md)
- [Volume operations as log records](volume-records.md)
- [Telling a stalled process from a starved one](watchdog.md)
- [The write path](write-path.md)
