# Pins that outlive a shrink

## Problem

A shrink waited 2 s for every pin in the removed range, and then killed its holder or was refused. A long scan holds
one pin at a time, so a shrink by 70% killed 28 of 40 scanning processes.

## Options

| Option | Result |
|---|---|
| A longer wait | The scan sets the shrink's duration, and the autoscaler shrinks when memory is scarce |
| Give the holder a private copy at the same address | Only the holder can change its mappings, and it is outside the library |
| Copy at the pin, for frames that a shrink could remove | That is all but the first 64 MiB, so no pin would be zero-copy |
| Keep the pinned 8 KiB | The punch would split a huge page, which hugetlb cannot do and a later grow would have to undo |
| Keep the huge page around it | Chosen: 50 pins keep 100 MiB |

Only the last was built. A pinned frame is immutable and no entry needs it, so the drain retires it like any other.
After the start barrier no step can complete another pin of the range, so one scan of the slots is final.

## Details that had alternatives

- **The holder keeps the chunk attached**, and protects all of it but the pinned huge pages. Unmapping around them would save the
  release a visit of its mapping. But a grow would then attach the chunk over a page that another thread is reading, and
  both the probe for `mlockall` and the failure path of an attach replace those addresses.
- **One bit per huge page** records what may still be allocated beyond the pool. A shrink sets the bits before its commit and the release
  clears them, so `release_pending_bytes` is their count in every phase and after a kill. A first draft added a
  list of pinned pages to the release's progress counter, which was wrong between two activities.
- **The punch after an unpin runs on the coordinator's main thread, between resizes.** A grow then has nothing to cancel or await.
  The price: memory unpinned during a long resize waits for its end.
- **A grow restores `may_be_pinned` from the slots**, because the descriptors were released. The frame is free but
  cannot be claimed, a state that eviction already had.
- **Too many pins.** Above a quarter of the range, the shrink waits for its timeout. Holders are kept in ascending order of
  their memory while they fit, so one process with 256 pins does not get its neighbours killed. Acting some time before the timeout
  would keep that bound exact, but needs a guess at the rest of the drain; the timeout is extended instead.

## Checks

`spec/pins.pml` verifies one frame and two slots through any number of resizes and kills, and five planted bugs each give a
counterexample. In the simulation, clients hold up to four pins across their other calls, and `run_mutants.py` plants six more.

With 300 processes, 25 exits and 25 kills per second and 50 holders of a 30 s pin, all 3,000 resizes between 64 and 576 MiB
committed, and the server killed nobody. The median shrink took 64 ms and the slowest 1.3 s, on an 8-vCPU VM that also ran compilers.

## A release that ends

Before Linux 6.1.149, `MADV_REMOVE` rejects an inaccessible mapping, and the release retried for ever. It now punches through an
attachment of its own, tries each range once, and leaves a failure in the bitmap for the idle coordinator.

Some kernels from 6.7 on report 512 times the true size of a hugetlb segment, so the monitor always saw an excess. It now never
repeats a punch that left the reported size unchanged. Linux 6.12.124 and 7.3 report the true size, so the test substitutes the file.
