# Resuming writes after the log has failed

Five failed log writes in a row, which take 200 ms, disabled all writes until a restart. A full btrfs or a short
outage of a network disk therefore needed an operator, and cost the cache.

The failed batches may be on the disk, and their clients were told `UNKNOWN`. They must not take effect after a later
write was checked against a state without them.

| Option | Verdict |
|---|---|
| Keep the batches and retry for ever | Their clients wait without a bound, and their frames block a shrink |
| Reply `UNKNOWN`, and publish the batches once they are durable | A successor has no copy of the pages. A client that has read the old page would see its failed write appear later |
| Let the next batch overwrite the first failed one | The first write after each failure is the probe, so clients get `UNKNOWN` again and again. Old headers remain for `salvage` to find |
| **Write zeros over the failed batches every 200 ms, and resume once that is durable** | The probe covers the blocks that failed, and a successor can repeat it |

The zeros wait until no write of this or an earlier wal_writer is in flight, because the disk may apply two writes in either order.

The first design then reused the LSNs, as a restart does. But a running backup applies each intact batch that it finds,
and after an overrun it compares only versions. A client that repeated its write with other contents would get the same version,
and the backup would keep the failed contents. An empty batch now skips the abandoned LSNs.

## Stages of a batch

`LogPositions` names the four stages, `BatchEncoder` makes one shared copy that any number of destinations can hold, and
`BatchPublisher` installs and acknowledges separately. Deferred commit and standbys need these boundaries. An abstract destination
and a visibility check for reads are left out: today the first would have one implementation, and the second could never fail.
