# An online backup that cannot block writers

## Problem

A backup must be consistent at one LSN and may take hours, while the log holds about 60 s of writes. Volume operations are not in
the log.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| Hold the log tail for the whole backup | The log fills in a minute and all writes stop |
| Copy in rounds, and hold the tail with a lease for the last one | A slow backup disk becomes write latency, which P4 limits to 2 s. Once the lease can expire, the backup needs a recovery path anyway |
| Archive the log beside a fuzzy copy | At 40,000 writes per second, the archive grows by 1.2 TB per hour |
| Apply the log to the copy continuously, with no hold | The backup must keep up with the log, or fail |

The last needs no code in the server and works on a stopped instance. When the log overruns the backup, the checksum files show which
pages changed, so the next pass reads 0.2% of the data plus the chunks that differ. The same pass handles a truncation, which the backup
detects by a counter in the catalog entry. A flag was the first design, and is not enough: a truncation, an extension and a checkpoint
between two reads of the catalog leave no trace.

A 2 GiB volume with a 64 MiB log, under 64 pipelined writers, was backed up in 18 s while the log wrapped 14 times. The machine was
shared, so this says nothing reliable about the effect on request latency.

## Versions after a restore

A backup cannot know how far the lost instance got. A fixed jump repeats versions when one backup is restored twice, and so does a
jump proportional to the backup's age when two different backups are restored in turn. The witness file is optional and lags. So the
bound is a time multiplied by a rate that no instance reaches.

The first version used the age of the instance, from the creation time in its id, and so trusted three clocks. Under libfaketime, an
instance created in 1970 was too old to restore, a backup taken in the future was refused until that time, and an instance created in
the future had a negative age, a bound of 0, and silently repeated its versions. The last was not in any report.

| Option | Objection |
|---|---|
| Refuse a creation or a backup under an implausible clock | Does nothing for existing backups, or for a clock that is wrong but plausible |
| Clamp the creation time | Still trusts a creation time in the future |
| Record each restore in the backup directory | Backups are read-only and copied |
| Count from a fixed date | Needs only the clock of the restore, and is never below the old bound of an instance with a correct id. Ends in 2077 |

The last was chosen. When the clock contradicts the backup, nothing tells which of the two is wrong, so the restore jumps 30 days of
ticks above the known counters, plus the time since the backup or else a random distance. The 51 bits allow several hundred such jumps.

The other uses of the wall clock are labels, except that `POOL.HISTORY` sorted by it. It now merges the resizes and the kills, each in
its own order.

## Checks

Five faults were planted in the backup code, one at a time. The randomized unit test, which interleaves writes, checkpoints,
overruns and truncations with the copy, caught three. It missed an overrun that leaves a finished volume's pass valid, because it
had one volume, and stale versions past a truncated end, because it always extended to the full size. Each now has its own test.
