# Faults on separate machines

All machines were AMD EPYC VMs on shared hosts. The load and its checks are `pagepool bench`.

## 200 resizes at workstation scale

30 worker kills a second, a kill of each service every 10 s, stops of every role, and changes of the
worker count. The seed was the same in all three runs, and none had a failed request or a wrong page.

| Build | VM | Slowest request | Over 2 s |
| --- | --- | --- | --- |
| Shortly before `baseline`, in its modes | A | 2.44 s | 3,327 |
| Concurrent barriers, log drain, and the [backlog fixes](write-path.md) | A | 1.76 s | 0 |
| The same | B | 1.32 s | 0 |

Nine kills of the whole instance, in all five phases, went the same way: 2.10 s and 235 slow requests
before, 0.23 s after. Both VMs were short of CPU, and the generator was up to 0.9 s late in the first
run. We did not separate the effects of the changes, so the baseline misses the 2 s bound there.

## Power loss

Two servers, one with its disk limited to 60 MiB/s and 3,000 operations a second, lost power 27 times
during 650 resizes. The clients and their records were on other machines. No page was lost or wrong.
This kind of power loss drops unsynced buffered data but keeps completed direct writes; torn sectors are
tested by the simulation and the fault file system.

The first run had 810 requests of up to 3.1 s, each time during a slow grow. We suspected the grow. But
a client on the server's own loopback saw at most 3.5 ms in a repeat, while a plain TCP echo to that VM
stalled for 0.3 to 0.4 s at a time. So the VM's network stalls, probably while its host takes freed
memory back. A user on such a VM would see the same.

## 10, 50 and 300 hosts

[Performance](../docs/performance.md#fleet) has the result for 300. With 10 hosts we saw that a
generator on the same two cores saturates them at the full small-host rate, so most hosts then got half
of it. The run of 50 had no violation, except for the 10 s pauses of whole hosts.

Of the 286 hosts that were not paused, six had requests over 2 s. We examined four. On three, the
wal_writer had been stopped just before: 1 s of stall, and then a backlog on a host with no idle CPU. The
wal_writer's timeout is now halved while writes wait. On the fourth the generator itself was 2 to 3 s
late throughout.

After that change T3 passed on five 8-vCPU VMs. The VM that had given 1,530, 2,474 and 3,007 ms gave
1,679 ms with the worst run's seed; its second round could not allocate the log and gave no figure. We
repeated only the 33 hosts at the full rate, not all 300. Four still exceeded 2 s, against five before,
so the timeout was not their main cause. The worst one had a median send delay of 84 ms over the whole
run.

We expected plain overload, unrelated to resizes. Two controls of 30 hosts each suggest otherwise: no host
exceeded 2 s without resizes, and none with resizes and the generator on other CPUs. They ran ten minutes
later on other VMs. So the CPU time of continuous resizing probably overloads a host that has none to
spare. This is not fixed. The candidate is to slow population while requests queue, at the cost of T6.

## Two failures that only the slower VMs showed

A write that failed on a full log could name the wrong cause, because the cause was looked up after the
failure. It is now stored in the write's result.

`pagepool_attach` aborted with "slot_index is not reserved". We looked for a race in the supervisor, and
75,000 attachments did not reproduce it. The cause was the build: the `benchmarks` target did not rebuild
the library, and `ControlHeader` had grown with no new layout version. A library from before that change
aborts on each attach. The target now builds the library, and the header's size has a `static_assert`.

## Memory overhead

The first T14 experiment extrapolated to 11.4%. Its base case had no misses and a nearly empty log, so
the log index and each process's read buffers were counted as a cost per byte of data, 240 times over.
Every variant now has both.
