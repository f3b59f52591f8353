# Finding the batch headers at restart

## Problem

Recovery needs the batch headers and no page image. Each header gives the position of the next, so following the chain is one
dependent read per batch. A full 4 GiB log has up to 350,000 batches, and restart time is target T15.

## Options

`scan_log` on a synthetic full 4 GiB log with 8 KiB pages. The variants differ only in the constants at the top of
`src/storage/log_scanner.cc`. Three runs each, one for the 75 s case, on an 8-core VM whose CPUs and disk were busy with other work.

| Pages per batch | One chain, 4 KiB reads | Whole log, pipelined 4 MiB reads | One chain per 8 MiB segment |
|---|---|---|---|
| 1 | 75 s | 2.0 to 2.6 s | 2.6 to 3.1 s |
| 16 | 6.1 to 8.4 s | 2.2 to 3.0 s | 0.59 to 0.79 s |
| 128 | 0.75 to 0.80 s | 2.5 to 3.1 s | 0.31 to 0.36 s |

The last one is used. It searches each segment for a header that names its own position, follows 64 chains at once, and switches to
256 KiB reads while batches are at most 32 KiB. It loses about 0.5 s to the whole-log read with single-page batches, and wins 4 to 9
times with the batch sizes of a server that is busy enough to fill its log.

A real log of 3.53 GiB, written by 64 unpipelined clients (about 6 pages per batch), took 2.1 to 2.9 s to recover and 2.7 to 3.4 s
from the start after SIGKILL to the first `PING` reply, at a load average near 40. Loading 10,000 small volumes took 0.4 s.

## Telling a torn tail from lost data

A chain that ends could be the end of the log or a destroyed header. Stopping there silently would serve stale pages. Recovery
therefore collects every proof of durability: the `durable_lsn` of headers past the gap, the versions in the checksum files, the LSN
at which the epoch began, and the witness. The search past the end costs 25 to 65 ms at each start.

If the chain ends below that bound, the keys of the lost batch are unknown, so marking single pages as damaged is not enough and
the start is refused. To make that rare, each header is stored twice in different sectors. A gap longer than the 32 MiB search with no
other proof is not detected.

The previous header's checksum does not protect the first batch after the tail, which has no predecessor to compare with. A complete
batch of a discarded tail can lie exactly there, so the manifest also records where the current epoch began.

## Checks

The log, manifest and catalog fuzzers ran for 30 s each (19,098, 6,909 and 14,337 inputs) and found nothing.
