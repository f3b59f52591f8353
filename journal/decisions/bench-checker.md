# Checking every reply of the load generator

## Problem

A measurement counts only if every reply was checked. The generator shares the CPUs with the
server, hot pages have concurrent writers, and attached client processes are killed at any
instruction. The check must therefore be cheap, free of locks and free of false alarms.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| One writer per page, with a sequence number | Removes the write races that the server must get right, and throttles the hottest page |
| A sequence number per page, and "no read below the highest acknowledged one" | False alarms: two overlapping writes may take effect in either order |
| The same, with a count of writes in flight per page | A killed process leaves the count raised, which disables the check for that page |
| A ring of recent writes | A cold page can keep the older of two overlapping writes for longer than any ring |
| Record the history and check it afterwards | About 10 MB/s at production rate, and no verdict during a soak |
| The end time of each write and the latest observation of each page | Chosen: 4 bytes per write, 8 bytes per page, one atomic operation per update |

The clock is the number of writes begun, so it needs no system call and survives in a saved record.
Two reads with no write beginning between them have the same time, so the check can miss an
inversion between them. It never reports a false one: `page_checker_test.cc` runs 300,000 steps of
random interleavings with killed clients against a linearizable register.

## Page contents

A random stream per write would have to be generated again for each check. A page is instead one
fixed random page XOR a 64-bit invertible hash of (page number, write id). Checking is one
vectorized pass, and a tear at any word boundary is detected.

## Outages

A write lost in a crash is invisible if the load overwrites the page first, which is likely for the
hot pages that were written last. The load therefore stays paused until those pages are read back.

## Killing in a phase

The switch barrier can be shorter than one status round trip. The generator stops the coordinator,
reads the status, and continues it for 50 µs at a time. In the first trial, 9 of 10 resizes were
killed in the requested phase, covering all five phases, on a release build without failpoints.

## Two mistakes in the target scripts

- T14 was first extrapolated from the difference of four totals. At small scale, 2 MiB of noise
  multiplied by both the process and the pool factor gave -116%. Page tables are now measured per
  process, and no slope can be negative.
- T13 first simulated S3-FIFO. Its result depends on the promotion threshold: on S1 with 262,144
  frames, 20.6% with one hit and 18.7% with two. The goals are now fixed figures.
