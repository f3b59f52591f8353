# Each host is an independent instance

## Problem

Users run 300 database hosts. Should they form one cache, or 300?

## Options

None of these was built; the numbers are arithmetic on the production load.

| Option | Cost |
| --- | --- |
| One pool, partitioned over the hosts | Nearly every read crosses the network: 250,000 pages of 8 KiB are 16 Gbit/s per host, and a round trip replaces a copy of about 1 µs. A resize moves pages between hosts, and one lost host fails reads on all others. |
| A pool per host, with a replicated log | Survives a lost disk. Adds 2.6 Gbit/s per replica and a round trip to each write, and needs membership and leader election. The databases already replicate, so each byte would be replicated twice. |
| A pool per host, nothing shared | A lost disk loses that host's data. |

## Decision

Independent instances. The point of a buffer pool is that processes map it, which only works within
one host, and the memory that a resize returns is also that host's. The fleet needs only a control
plane, and that can be stateless: request ids and `IFGENERATION` make a resize safe to repeat, so
hosts keep serving when the autoscaler is dead or partitioned.

The price is that P1 excludes the loss of a disk. Such a host must then not answer: an empty
directory is an error without `--init`, and `--witness-file` detects an old disk.
