# Restart time: a summary of the log, and population beside recovery

## Problem

A restart with a full 4 GiB log and a 1 GiB pool (T15) took about 3 s after small batches. Recovery took 1.6 to 1.8 s
of that, for one read per batch. After large batches it took 0.4 s, and the population that followed it 0.85 s.

## Options

[Reading the log differently](log-recovery.md) cannot help: small batches cost either the disk's operation rate or its
bandwidth. The headers must also exist in a dense form.

| Option | Verdict |
|---|---|
| Index records inside the log | Not built. It changes the format, and a replacement wal_writer must reproduce each batch byte for byte. |
| The checkpointer reads the headers back and saves them | Not built. It adds a read per batch to the normal load. |
| The wal_writer saves copies in a file of hints (chosen) | 72 bytes per batch and 12 per page, unsynced, and one thread per 32 MiB of log. Its effect on write latency was not measured. |

Recovery compares the last header of each 8 MiB segment with the log. The chain of checksums then proves the others, so a
stale or torn summary costs only time, and one that is newer than the log cannot extend it.

Seconds from the start until the server is ready: median and range of 7 alternating runs on one directory, with 8 vCPUs
at a load average of 38 to 53.

| Variant | 3.4 GiB from pipelined writes | 3.0 GiB from 10,000 single writes/s |
|---|---|---|
| Before | 3.06 (2.63 to 3.74) | 2.22 (1.41 to 3.39) |
| Population beside recovery | 1.97 (1.26 to 2.89) | 2.14 (1.19 to 2.93) |
| That and the summary | 1.99 (1.11 to 3.50) | 0.88 (0.58 to 2.20) |

On this busy machine, population slowed a concurrent recovery from 0.4 s to as much as 2.8 s. Whether they compete for
the CPU or for the address space lock was not determined.

## Large volumes

A start decodes one checksum record per page, and a creation encodes one. ISA-L's CRC made each cost 22 to 28 ns. Two `crc32`
instructions take 2.6 to 3.6 ns (three alternating runs), which by extrapolation saves 5 s per 2 TB in both operations.

## Answering before the pool is populated

A start waited for all of its memory. A pool above 8 GiB now starts with a [usable size](serving-grow.md) of 1 GiB, and
the coordinator raises it between resizes. Refusing resizes until then would have been simpler, but if memory ran out
meanwhile, the shrink that relieves it would be refused for ever. So a resize starts from the usable size instead.

A pool of 24 GiB with an empty log on an 8-vCPU VM, in three alternating runs:

| | First answer after SIGKILL, s | Fully populated, s |
|---|---|---|
| 2302c69 | 1.0 to 1.8; 14.7 once, in a first start on cold memory | The same |
| Now | 0.37 to 0.38 | 4.7 to 4.9 |

The population is slower because it uses a grow's threads, here two instead of eight, beside the requests.
