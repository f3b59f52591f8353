# The replication protocol, as a model

pagepool has no replication yet. `spec/group.pml` fixes the protocol first: primary-backup with three members, whose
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

| Terms, log entries, crashes | States, without an error |
|---|---|
| 2, 1, 1 | 472,074 |
| 3, 1, 1 | 3,554,928 |
| 2, 2, 1 | 1,674,179 |
| 2, 1, 2 | 2,214,346 |

One crash may return a disk to any earlier state, or empty it.

## What the model leaves to the implementation

- Catch-up is one step. A real one is not, and a member that crashes during it has a disk that is no prefix of any log. It must
  record that durably beforehand, and rank as empty.
- Clocks appear only as the assumption that a grace period outlasts every earlier lease.
- It does not check liveness, only that a failover is reachable. It omits a restored or empty etcd, and `promote --force`.
