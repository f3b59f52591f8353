# Restart in place

## Problem

An upgrade or a changed option needed a stop, which closed every connection.

## Options

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Connection state | Kill the workers and save what a replacement worker reads, with the results that have no reply yet | Stop workers between requests: a stalled worker or an unread scan never gets there |
| Buffered bytes | The record names ranges of the old memory file | Up to 1 GiB inside the record |
| Writes | The library stops submitting, and a fence waits for the rest | The wal_writer stops taking writes: a repeated asynchronous write could land behind a fence that had passed it |
| A resize | Hold it before its commit, and submit it again | Wait for it (minutes), or cancel it (a failed request) |
| TLS and metrics | The old process closes its listener and finishes its connections | Moving TLS sessions, which OpenSSL cannot export |
| A stalled disk or service | Every stage can be undone until the services have exited | Executing anyway: the next start would wait for the file locks with nobody serving |

## Measurements

An idle instance with a 128 MiB pool on an 8-vCPU VM paused requests for 81 to 84 ms in three runs of `pagepool restart --json`.
Recovery took 38 to 40 ms of that. Nothing was measured at production scale.

## What failed

- Each restart leaked one descriptor: `std::ifstream` opens without `O_CLOEXEC`. The tests' descriptor count found it.
- `bench --restarts` failed three library writes that were in flight, because the library ignored all results of an ended instance.
