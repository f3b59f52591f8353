# The replication protocol, as a model

`spec/group.pml` fixed the protocol before any code: primary-backup with three members, whose
configuration (term, primary, in-sync members) is one etcd key that changes by compare-and-swap. Its one assertion is that the
log of whoever answers a client starts with everything that any client has seen. That excludes lost writes and stale reads.

Spin finds a counterexample without each of these rules. The first draft of the design had only the first five.

| Rule | Mutant |
|---|---|
| A primary answers only with a lease from every member that it awaits | `WITHOUT_LEASE` |
| A standby stops granting leases, and waits until they have ended, before it claims a term | `WITHOUT_GRACE_PERIOD` |
| A member that has started claims only if no in-sync member has a higher (term, LSN) | `WITHOUT_LOG_COMPARISON` |
| A primary awaits a member from before it proposes the addition | `WITHOUT_WAIT_BEFORE_ADDITION` |
| It awaits that member until it has seen the removal | `WITHOUT_REMOVAL_CONFIRMATION` |
| A member that has started also waits one grace period: it has forgotten the leases that it granted | `WITHOUT_GRACE_PERIOD_AT_START` |
| It follows no primary before it has read the term from etcd: its disk may have an older one, or its claim may have applied | `WITHOUT_TERM_FROM_ETCD` |
| A claimant follows no primary until it knows the outcome of its claim | `WITHOUT_CLAIM_RESOLUTION` |

So a healthy group needs no etcd, but a member that restarts does.

It has no error with three terms, with two log entries or with two crashes. One crash may return a disk to any earlier state, or empty it.
A claimant may withdraw at any time, and a primary may give up its leases and collect new ones.

`spec/group_restore.pml` omits leases and logs. In it etcd returns to a snapshot, alone, with one disk or with both in-sync hosts, or one disk is emptied.
With three changes of the key it has 1,207,112 states and no error. It found `../bugs/deposed-primary-admits-empty-disk.md`.

| Rule after a restart of etcd | Mutant |
|---|---|
| A disk that was only told a configuration does not confirm it | `WITHOUT_DISK_STATE` |
| Removed members are needed unless an in-sync member still runs, or witnesses vouch for all in-sync disks | `WITHOUT_WITNESS_CHECK` |
| An empty or older disk cannot stand in for such a member | `WITHOUT_EMPTY_DISK_CHECK` |
| A primary needs them too before it admits a new start | `WITHOUT_ADMISSION_CHECK` |

## What the model leaves to the implementation

- Catch-up is one step. A real one is not, and a member that crashes during it has a disk that is no prefix of any log. It must
  record that durably beforehand, and rank as empty.
- Clocks appear only as the assumption that a grace period outlasts every earlier lease.
- It does not check liveness, only that a failover is reachable. Both models omit `promote --force`, `--min-copies 1`, replaced hosts and a fourth address.

## From the model to the code

`src/replication/membership/` is the state machine, without I/O or clocks. It has one message, a heartbeat with the sender's whole state,
so no message needs a retransmission. An echoed timestamp shows that a report is fresh, and starts the lease. A proposal is repeated until
a newer configuration number appears, which resolves every timed-out compare-and-swap in one way.

These rules are not in `group.pml`:

| Rule | Reason |
|---|---|
| A claim needs `min-copies` − 1 reachable members that follow no primary | A member that reaches only etcd would depose a working primary. With a restored etcd, a removed member would take over |
| A removed member is awaited until the others have the removal on disk | Otherwise the previous rule can ask a member that does not know of it |
| A standby is removed only if the remaining ones answer within half the timeout | A primary that is cut off from both would remove the first to time out, which may be the only member that can take over |
| Standbys stop following a primary that lacks a lease and cannot repair that | With one-way loss they would hear it for ever |
| No grace period after the primary has resigned, or for the primary's own next start | Nobody else holds a lease of that term. The first draft skipped it whenever etcd named the member, but a claim can apply after its sender has restarted and granted a lease; so the identity file records that it has been the primary |
| Standbys vote against a blocked primary if any of them reaches etcd | The one that reaches etcd needs the other's vote. The test of all 64 partitions found that only when another change gave it a different primary |
| Of two rival claims, the one that fewer than `min-copies` members can hold is given up, in etcd or on its member | A restore between two claims gives both one number. Neither follows from the other, and the group waited for ever (seeds 5858 and 5893). The loser cannot have served |
| A deposed primary stays trusted | Its disk has not changed since it had every committed batch |
| A missing or older key is rewritten when all in-sync members confirm one configuration | This covers the serving primary, and also a power loss of the members and etcd together |

`tests/unit/replication` runs three state machines in virtual time, with crashes, pauses, one-way cuts, late messages and compare-and-swaps,
clock rates that differ by 20%, and a restored disk or etcd. It finds an ignored lease, a missing log comparison and a clock that is too fast.
A second random test restores etcd repeatedly, also with `--min-copies 1`.

A member's identity is its address. A random id would make a replaced host a new member, and a restart of the other two would then wait for
ever for the old one's log.

The etcd client uses Boost.Beast's parser and the RESP client's TLS stream, on a thread. libcurl would add its many shared libraries to each
forked worker; that cost was not measured. A request goes to one more server every 50 ms, because etcd often shares the lost host.

## Results

Of 6,000 seeds (`replication_test --gtest_filter='*NoAnswer*' --gtest_repeat=300`), none gives a stale answer. Seed 595 first did, because the test's
data path kept a standby's acknowledgement across its restart.

One run of 235 s on three 8-vCPU VMs, with etcd and the clients on a fourth, 5,700 written pages/s and a resize requested every 3 s. Its 279,545
recorded operations were linearizable. Each fault ran once, and the clients tried every member.

| Fault | Gap in the writes |
|---|---|
| Planned promotion | 0.05 s |
| Standby cut off | 0.32 s |
| Primary cut off; without power; paused after its date was changed; destroyed | 1.09; 1.04; 0.99; 1.07 s |
| Primary hears no standby, but they hear it | 1.29 s |
| Power loss of all three, started 2 s later | 3.24 s |
| Standby's disk capped at 2 MiB/s for 4 s | Eleven gaps of 0.2 to 0.32 s: a standby stays in sync until one batch takes 300 ms |

Two later runs had a closed loop of 256 requests, a resize on each member every few seconds, three 4-vCPU members, and etcd and the clients on two more VMs.
Their 61,136 and 77,947 recorded operations were linearizable, and the load generator found no wrong page.

| Fault | Gap in the writes |
|---|---|
| 24 partitions and 6 one-way cuts among the members and etcd, 3.5 s each | Up to 5.5 s. During at least the first five, one standby never caught up, which led to the catch-up throttle |
| All members cut off from each other for 3.5 s, after the stream began to reconnect with the control connection | 3.86 s, from 5.29 s |
| Primary without power; paused after the dates were moved by an hour; destroyed | 1.09; 1.09; 1.11 s |
| Standby without power; paused; with a disk at 5 MiB/s; back with an empty disk | 0.31; 0.28; up to 0.22; 0.33 s |
| Power loss of two, started 3 s later | 4.28 s |
| Power loss of all, started 2 to 6 s later, the first from an old snapshot | 8.52 s |
| etcd without power, and back empty | None |

A first attempt at the snapshot did not sync the copy, which the power loss then truncated. That member refused to start, and the other two
waited for its log, as they must.
