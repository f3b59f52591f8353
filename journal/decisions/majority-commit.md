# Groups that commit on a majority

**Problem.** In 0.5.0 each write needs all in-sync members, and each failure needs etcd. One slow standby delayed requests by 8.6 s, two
intact members of three could not restart, and the loss of a site stopped 400 groups for up to 13.6 s.

**Decision.** A majority commits and elects, by the rules of Raft, and etcd only orders changes of the member list. This page has the rules
that [the models](../../spec/README.md) check. `src/replication/consensus` implements them, behind the test feature `majority`; see [the code](#the-code). A name such as `NO_PRE_VOTE` is the planted bug that breaks the
rule before it. A rule marked *(reasoned)* is in no model.

## State

| Where | What |
|---|---|
| Log | Batches with their terms. A term's first record names its primary and its lock epoch. A *list record* has all voters, each an id and an address, and an identifier that never repeats. The last one in the log is the member's *list*, committed or not |
| Directory | The member's random *id*, its term and vote, the highest LSN known to be committed, and the *forced term* of its history (0 without one) |
| Witness | The id, the term and vote, the list, and the term and LSN of the last confirmed batch |
| etcd key | etcd's cluster id when it was written, the forced term, and the last *proposed* list, with an identifier that its record repeats. For a *claim* also the author's id and the list from which it started |
| Memory | The role, the grace timer, and whether the member is *admitted*. In shared memory, the lease's deadline |

- A *rank* is the pair (term, LSN) of a last batch. A member's rank is the higher of its log's and its witness's.
- A member is *complete* if it is not being copied and its log ranks at least as high as its witness.
- The key is *stale* if it is missing, or its cluster id differs from the one in etcd's reply. So members remember nothing about etcd.
- The key is a lock, not the truth. It may name a list that no log ever gets, and only a claim depends on it.

## Messages

| Message | Carries | Reply |
|---|---|---|
| Append, or heartbeat | Term, forced term, the previous batch's rank, batches, the committed LSN, the time of sending | Id, term, the confirmed rank, that time |
| Pre-vote, vote | The addressed id, the proposed term, the candidate's rank, the waiver | Id, term, granted or not |
| Transfer | The term that the primary has given up | None |
| Inquiry | Nothing | Id, term, rank, forced term, the known committed LSN |
| Comparison | The new term, the candidate's rank and list | The member's new id |
| Read index | A nonce | The nonce and the committed LSN |

Confirmations and votes count by id, never by address, and only in the term that they name. A member that sees a higher term syncs it
and stops being a primary or a candidate. It refuses a lower one.

## Start

1. With a **missing or foreign witness, or an empty directory, the member takes a new id** (`LOST_MEMBER_KEEPS_ID`). It keeps its log and term.
   It is now no voter, and returns like any new member. Store the new id in the directory before the witness is created *(reasoned)*.
2. With its own witness it keeps its id, and takes the higher of the two terms (`WITNESS_LACKS_TERM`). If the log ranks below the witness,
   as after an old disk or a damaged last batch, it is incomplete. It **votes by the witness's rank and does not stand** (`WITNESS_IS_IGNORED`).
   It follows and confirms as usual, but nothing lowers its witness until the log has reached that rank (`TRUNCATION_ALWAYS_LOWERS_WITNESS`).
3. If the log ranks above the witness, sync the log and raise the witness before any reply (`RECOVERY_LEAVES_WITNESS_BEHIND`).
4. Publish only up to the stored committed LSN (`RECOVERY_PUBLISHES_DURABLE_LOG`), and start the grace timer (`NO_GRACE_PERIOD_AT_START`).
5. It neither votes nor stands until it is admitted (`START_IGNORES_KEY`). For that it must learn the forced term from one of these, and its
   rank's term must be at least that (`HEARTBEAT_LIFTS_BAR`). **No other list bars it** (`NEWER_LIST_BARS`).
   - A key that is not stale.
   - A primary that has committed in its term.
   - With a stale key, the replies of every address of its list (`STALE_KEY_ADMITS`). A new id at such an address counts.

A primary that has crashed, or has erased a batch that it may have sent, never continues its term (`CRASHED_PRIMARY_RESUMES_TERM`).
`pagepool restart` may keep the term only if every sent batch is durable in the successor's log, and no transfer was sent.
A move of the log keeps ranks and terms (`LOG_MOVE_ERASES_TERMS`), and no offline command adds a batch to a member (`OFFLINE_ADOPTION`).

## Commit

- A standby confirms a batch after this cycle: write, flush, read back, write the commit record and the witness, sync both
  (`CONFIRMS_AFTER_ONE_FLUSH`, `WITNESS_IS_SYNCED_LATE`, `WITNESS_LACKS_LAST_BATCH`, `WITNESS_PRECEDES_FIRST_FLUSH`). The primary counts itself
  after the same cycle, but may send the batch before it.
- A record **of the primary's term** is *committed*, with all before it, once a majority of the primary's list that includes the primary has
  confirmed it (`EARLIER_TERM_COMMITS_BY_COUNT`). This governs elections, changes of the list, publishing and sealing (`COMMIT_NEEDS_MIN_COPIES`).
- A write is **acknowledged by a second watermark**: it is committed, and min(`--min-copies`, number of voters) voters have confirmed it
  (`LIST_COMMIT_ACKNOWLEDGES_WRITES`). The two differ only with `--min-copies 3`. A lease of a majority is safe with each value, but a primary
  serves only with one of that many voters, so that a write fails at once instead of waiting.
- A standby publishes up to the lower of the primary's committed LSN and the end of what it has matched (`PUBLISHES_DURABLE_RECORDS`).
  It stores that LSN with its next commit record, and at once when it passes a list record, since a claim after a power loss needs it.
- **A member outside the primary's list is sent only committed records** (`NON_VOTER_RECEIVES_UNCOMMITTED_RECORDS`).
- A truncation, or the erasure of a failed batch, lowers and syncs the commit record and the witness, and then erases
  (`ERASES_BEFORE_LOWERING`, `FAILED_BATCH_KEEPS_WITNESS`). It abandons a segment that a write may still reach (`TRUNCATION_REUSES_SEGMENT`).
- A standby discards its tail from where the two lists of terms part. If that is unknown, the primary first commits without it. A member whose list
  lacks its own last term is incomplete *(both reasoned)*.
- A copy begins only if the member lacks a committed record, and carries only committed state. The member is incomplete meanwhile: it keeps
  its witness (`COPY_RESETS_WITNESS`) and votes by it (`COPIED_MEMBER_ABSTAINS`).

## Leases and elections

- Each accepted message of a primary restarts the 1 s grace timer. The lease ends 800 ms after the **sending** of the newest heartbeat that
  a majority of the current list has answered (`LEASE_STARTS_AT_REPLY`, `CLOCK_RATES_DIFFER_TOO_MUCH`). The primary computes it again when it appends a list.
- The primary serves only with a lease and after its term's first record has committed (`SERVES_BEFORE_OWN_COMMIT`).
- A member stands if it is admitted, complete and in its own list, and a majority has granted a pre-vote, which changes no state (`NO_PRE_VOTE`).
- A member grants a pre-vote or a vote if it is admitted, its grace timer has expired (`NO_GRACE_PERIOD`), it holds no lease
  (`PRIMARY_VOTES_WITH_LEASE`), it has not voted for another in that term, and its rank is not above the candidate's (`VOTE_IGNORES_LOG`).
  The same holds for a candidate's own vote. The candidate's list decides whose votes count; the voter's list does not matter.
- It syncs term and vote in the directory and the witness before it replies (`VOTES_BEFORE_WITNESS_SYNC`). No step needs etcd (`ELECTION_NEEDS_ETCD`).
- For a handover the primary withdraws its lease in shared memory (`TRANSFER_KEEPS_LEASE`), gives up its term for good
  (`SERVES_AGAIN_AFTER_TRANSFER`), and sends the transfer. The target acts only if that is its own term (`TRANSFER_IGNORES_TERM`). It skips the
  pre-vote, and voters skip the grace timer, **for the next term only** (`WAIVER_OUTLASTS_ITS_TERM`). The code keeps the pre-vote.
- A member that starts in a term whose primary it was sends the same transfer, with itself as the target *(reasoned)*. So `pagepool restart` never
  continues a term. A replaced replicator does, since its log and its lease are in shared memory.
- A primary whose lease has ended keeps its term, but a standby accepts its heartbeat only if that echoes a recent reply *(reasoned)*. Otherwise a
  primary that receives nothing would prevent each election.

## Changes of the list

A primary adds or removes one voter, never itself, and leaves at least `--min-copies`. A new voter first confirms the committed log.

1. Its term's first record and the previous list have committed (`CHANGE_BEFORE_OWN_COMMIT`, `CHANGE_BEFORE_PREVIOUS_COMMIT`).
2. It reads the key's revision, and **then** checks that it has a lease (`KEY_WRITE_WITHOUT_LEASE`).
3. It writes the new list by compare-and-swap on that revision (`CHANGE_BYPASSES_KEY`).
4. If it is still the primary of that term, it appends the list, which applies at once.

By steps 1 to 3 a primary also rewrites a key that is stale or names another list. It must do so after each election, and notice a later
overwrite, because the takeover of a pair waits for it. To replace a member of three, add first: a removal makes a pair, which depends on etcd.

A **claim** sets a list without an election. The author syncs a new term with a vote for itself, waits for its grace timer, and writes the key
by compare-and-swap. If its term is still the same, it becomes the primary, and the list is that term's first record. The author must be
complete (`TAKEOVER_IGNORES_WITNESS`). The key must not be stale, and must be one of these:

- The author's list, as it is in its log (`TAKEOVER_BY_LIST_OUTSIDE_LOG`, `COMPARISON_IGNORES_KEY`), and known to be committed
  (`TAKEOVER_OF_UNCOMMITTED_LIST`, `COMPARISON_OF_UNCOMMITTED_LIST`).
- A claim of this same id, which is its list or started from its list (`TAKEOVER_IS_NOT_REPEATABLE`).

| Claim | When | New list |
|---|---|---|
| Takeover | The author is a voter of a pair. A primary whose partner is silent does the same | The author alone. With a higher `--min-copies` it needs another reachable member, and serves only once it has added enough voters |
| Comparison | Every address of the list answers, their ids are no majority of it, and none ranks above the author. Any of them may know that the list is committed. All sync the new term and wait for their grace timers, and **those still listed take new ids** (`COMPARISON_KEEPS_IDS`), keeping their ranks | The new ids |

A comparison of three or more addresses may also use a stale key, if the list is known to be committed (`PAIR_COMPARES_WITH_STALE_KEY`).
Refuse one with two empty directories *(reasoned)*, since they may have had the only copies. A list of one address is compared only by the
directory that was its primary *(reasoned)*, since any copy of the log has that list. The model checks the takeover by the author alone with `MIN_COPIES` 1.

**`promote --force`** makes a list of one, in a term from the date (`FORCE_SKIPS_NO_TERMS`), which becomes the forced term. It writes the key, and
then appends; after a crash in between, the operator repeats it. Beside a serving primary it is a handover. Any other member that answers must
rank no higher (`FORCE_IGNORES_RUNNING_MEMBERS`), and loses its role and admission first. Members from before the forced term may have to discard
published batches, so they may need a copy.

## Above the log

- **Deferred commit.** A primary gives deferred answers only after its term's first record has committed (`DEFERS_BEFORE_OWN_COMMIT`), and
  within 16 MiB of the committed LSN (`GAP_FOLLOWS_LOCAL_LOG`). A term starts that far after the winner's log end (`TERM_STARTS_WITHOUT_GAP`).
- **Lock epoch.** A term keeps the epoch if the winner's last record is from one of its own terms (`EACH_TERM_IS_AN_EPOCH`); otherwise the epoch is the
  new term (`EPOCH_SURVIVES_FAILBACK`). It follows from the log, not from a separate file (`EPOCH_IS_STORED_AFTER_RECORD`), and the wal_writer checks it (`EPOCH_IS_CHECKED_AT_SUBMISSION`).
- **Repair.** The request has the primary's committed LSN, and the source answers once it has applied that (`REPAIR_SOURCE_DOES_NOT_WAIT`). The
  primary drops the answer if its log has a later change of the page, committed or not (`REPAIR_IGNORES_LATER_WRITES`, `REPAIR_IGNORES_UNCOMMITTED_WRITES`).
- **Backup of a standby.** It asks for a read index after the backup has begun (`BACKUP_USES_EARLIER_HEARTBEAT`), which only a serving primary gives
  (`BACKUP_ASKS_PRIMARY_WITHOUT_LEASE`), and applies that LSN first (`BACKUP_DOES_NOT_WAIT`).
- **Upgrade.** Read the key of 0.5.0. All its in-sync members pass the preflight, and report their ids. Replace the key by compare-and-swap on the
  revision that was read (`PREFLIGHT_SURVIVES_KEY_CHANGE`), with one that 0.5.0 refuses (`OLD_RELEASE_ACCEPTS_NEW_KEY`). Only then does a member convert
  (`CONVERTS_AFTER_OWN_PREFLIGHT`), with the list **of that key**, not of its own `group` file (`VOTERS_ARE_SAVED_CONFIGURATION`). An ordinary election follows.

[Format 4](../../spec/store-format.md) stores this state in its group record, commit record and witness.

## The code

`Consensus` has the rules, and does no I/O. `Replica` is its view of the disk and the log stream. The sessions, the copy and the connections are those of 0.5.0.

- **One message.** A `Heartbeat` has the sender's durable term and vote, its role and rank, and an echo of the receiver's last one. So a request for a vote,
  an inquiry, a transfer and their replies are states that any later message repeats, and nothing is matched or retried. The read index is the committed
  LSN of a serving primary's heartbeat, and its nonce is the echo.
- **The commit** reaches a standby in the headers of later batches, by a message 5 ms after the last batch, and in each heartbeat. The last
  matters when the stream is blocked by a batch that needs the log space of uncommitted ones.
- **Who becomes a voter.** A member that lags by under 100 ms is added if the list has under three voters, or one that has been out of sync for 1 s;
  then the worst is removed. With `--min-copies 1`, a third voter that is silent for 1 s is removed, and a partner that is silent or lags for 300 ms.
  No change starts unless a majority of the new list answers. A voter is *in sync* while it has confirmed each batch that is older than 1 s.
- **A forced list** may serve with fewer than `--min-copies` voters. Its identifier begins with the forced term, because a takeover after an earlier
  forced promotion also has one voter and a forced term.
- **Handover.** A primary gives up its term if its log is stuck, or if for 3 s its batches wait at least 40 ms for its own disk, four times as long as for
  any standby's, and no process is attached.
- **Throttling.** For a lagging member, the clients get 7/8 of their rate in seven of eight intervals, but only if the member then gains.
- **Traffic.** The primary sends a heartbeat each 100 ms. It writes the key once in each term and reads it each 10 s; a standby reads it each 30 s.

Three members on one machine with a load average of 75 to 160, on tmpfs, with one etcd. The loss is a SIGSTOP of all processes of one member, five times each.

| | The protocol of 0.5.0 | Majority commits |
|---|---|---|
| Longest write gap at the loss of the primary, ms | 1,005 to 1,047 | 915 to 987 |
| The same for a standby | 273 to 315 | 8 to 11 |
| Median of a lone write in three alternating runs, µs | 762 to 926 | 525 to 672 |
| Idle packets per second; CPUs | 563; 0.113 | 167; 0.089 |

With a commit message each 2 ms and a wake-up of the wal_writer for each captured batch, a write took 13 to 14 packets instead of 9. A state directory on a
busy disk raised the median to 2.2 to 3.2 ms, because each member now waits for its witness.

`tests/consensus` runs `Consensus` with a model of the log: directed scenarios, and seeded faults with all three values of `--min-copies`, pairs, clones, and
lost disks and witnesses. Its `run_mutants.py` plants bugs. It does not find `COMPARISON_OF_UNCOMMITTED_LIST`, nor `TAKEOVER_IGNORES_WITNESS`,
which two conditions of the code prevent; only the model does. `pagepool_simulation --group` runs the whole program with the feature. In 150 seeds it
did not notice a standby that publishes uncommitted batches or keeps a divergent tail, nor a copy that ends before the commit, so those rules lack a checker there.
No test finds `successor_forgets_the_commit`, which deletes `committed_lsn_ = local_.committed_lsn;` from `consensus.cc`, so `run_mutants.py` no longer plants it.

These were wrong in the first code:

| Guess | What happened |
|---|---|
| A takeover names its new partner | Nothing committed until that member's copy had ended, even if the old partner returned. If the copy needed skipped LSNs, it never began |
| The file `terms` is only a hint | After its loss, a primary found no common LSN, and intact standbys discarded an acknowledged write |
| A forced member need only outrank the others | It did so by its witness, and its old log won |
| A replaced replicator may count the commit from 0 | Its heartbeats proved a standby current that lacked writes |
| A started member may warm its cache at once | A checkpoint had stored pages of its uncommitted tail, so their published versions read as damaged, and were repaired in vain |
| A standby may stand at once if it outranks the successor | It compared the rank of a heartbeat from before the release, and so deposed a primary that had restarted within 80 ms |
| A standby may submit each batch at once | One waited for log space that only a commit could free, and that commit needed a new session, which waited for the batch |

## What failed

A, B and C are members, D is a spare host, and W is an acknowledged write. First the plan from which the models started:

| The plan | Counterexample | Now |
|---|---|---|
| A member without its witness keeps its id. It returns after the others have reported their terms and it has caught up (`LOST_MEMBER_RETURNS_AFTER_TERM_REPORTS`; without the reports, `LOST_MEMBER_RETURNS_AFTER_CATCH_UP`) | A snapshot of B's directory starts on a new host, and returns in A's term. The old B resumes with its intact witness, elects C, and commits W with it. The clone still gives A a lease and commits. Without a clone the rule held (151,984 states) | A new id. That needs etcd and two changes of the list, but no term reports and no state "lost" |
| A member whose witness is ahead abstains | None, but the witness has all that a vote needs | It votes as during a copy, so there is one rule for both |
| A newer list in the key bars a member | A writes the key for an addition, and all lose power before the append. All three are barred for good. With the append first, A and C commit W while B takes the pair over | The key comes first, and only a forced term bars |
| Hearing a serving primary admits a member | A is forced. B and C return, hear one heartbeat, lose A, and elect each other by their old list, in a higher term | The heartbeat has the forced term, and the member's rank must reach it |
| etcd needs a new cluster token after a restore only with `--min-copies 1` | With `--min-copies 2`, the pair A, B adds C, and A and C commit W. etcd is restored. B finds the pair in the key and takes over | The assumption holds for each group that has been a pair or been forced. Tell operators to always use a new token |
| A commit needs `--min-copies`, but a change of the list only a majority | With one watermark, a dead member of three stops the first record of each term, and so every change. Or the commit of a list acknowledges earlier writes with two copies | Two watermarks |
| The primary sends its log to any member | A appends the addition of D, and is deposed. C sends its uncommitted first record to D, and dies. D outranks A but is in no list of its own, and A outranks B. Three live members elect nobody. So do a voter and a member that has received its own uncommitted removal | Only committed records go outside the list |
| A survivor needs the key to name its pair | It writes the key and crashes before the append. The key never names its list again | The key has the author and the previous list |
| `pagepool restart` keeps the role | A sends a batch, restarts without it, and writes another with the same term and LSN | Only with every sent batch durable |
| A truncation first lowers the witness | B confirms W and returns with an older disk, whose tail diverges. The truncation of that tail makes it forget W, and it elects C | Not while the witness is ahead |
| All voters compare their logs | B's clone wins the comparison with C's help. A lacks the new list, and elects with the old B | All take new ids, so the old list has no majority left |

Then the wrong guesses in the first version of these rules:

- **A comparison needs only a key that names the list.** A proposes the pair A, B and is deposed; B and C commit W; B's disk is emptied. A's
  compare-and-swap arrives late, A appends the pair, and wins a comparison with the empty B. So the list must be known to be committed.
- **With a stale key, it suffices that no directory is empty.** The pair A, B adds C, and A and C commit W. A returns from a snapshot without its
  witness, etcd is restored, and B wins. So a pair now needs `promote --force` there, and three voters need no rule about empty directories.
- **A batch that recovery finds is as good as a confirmed one.** Its cycle may have ended before the witness, and the first reply confirms it.
- **The first election after the upgrade needs all voters,** since 0.5.0 syncs its witness late. It does not: each write is on all of them.

## Limits

- The stopped members can miss a forced promotion if the key is then lost or restored before they return, and the forced member is not in
  their list (`KEY_IS_LOST_AFTER_FORCING_NON_VOTER`) or has lost its disk too. So can they after a restore that keeps the cluster token.
  Such a restore can also lose the writes of a former pair (`RESTORE_KEEPS_CLUSTER_TOKEN`).
- An only voter cannot notice an old disk without its witness.
- These states are safe, but need the missing member or `promote --force`: a pair whose primary dies during a change of the list; a pair with a
  stale key and one lost id; a comparison while the key names an interrupted change; and any start while etcd is down and no primary serves.

## What the models omit

- **Messages** are no objects in `majority.pml`: a request and its reply are one step, which can be delayed for ever. So matching replies to
  terms and ids, and the check of the previous batch's rank, are left to the simulation. `majority_lease.pml` has late replies and transfers, but no logs.
- **Atomic steps** stand for a comparison, a forced promotion, an inquiry of all addresses, and the end of a copy. A batch is one record. A member
  votes only when its term rises. A primary appends nothing during its compare-and-swap.
- **Faults.** At most one member loses data in a run, and there is at most one forced promotion. Swapped addresses are not modelled, since ids do not depend on them.
- **Progress** is no temporal formula. From each reachable state, with each member dead or none, the others run the protocol's steps in a fixed
  order, after a power loss or without etcd, and must commit. `decide_promise` says for which states. Timeouts, competing candidates, the choice
  of a handover's target, `in_sync` and throttling are not checked.
- **The small models** assume what `majority.pml` shows, and nothing checks their composition.

## Searches

`tests/spec/test_majority_model.py` has the bounds of the regular searches; the largest has 1.6 million states. These larger ones ran once, to
completion and without an error. They took up to 143 s and 4.8 GB each. Elections include takeovers and comparisons, and each adds a record.

| Hosts, voters, `--min-copies` | Elections, writes, changes | Features | Faults, and their number | States |
|---|---|---|---|---|
| 3, 3, 2 | 4, 1, 0 | Unsynced tail, publication | Restart, old disk; 1 | 16,037,632 |
| 3, 3, 2 | 2, 1, 1 | Unsynced tail, copies, progress | Restart, old disk; 1 | 7,634,584 |
| 4, 3, 2 | 2, 0, 2 | Takeovers, progress | None | 1,723,774 |
| 4, 3, 3 | 2, 0, 2 | Progress | None | 915,296 |
| 3, 3, 2 | 2, 0, 2 | Takeovers, comparisons, progress | Empty or old disk, missing witness; 1 | 1,504,373 |
| 3, 3, 1 | 2, 0, 2 | Takeovers, comparisons, unsynced tail | Restart, empty disk, old disk with or without witness, restored etcd; 1 | 6,375,055 |
| 3, 2, 2 | 2, 0, 2 | Takeovers, comparisons | Missing witness, empty disk, old disk with or without witness, restored etcd; 2 | 25,360,257 |
| 3, 3, 2 | 1, 0, 2 | Takeovers, comparisons, force | Missing witness, empty or old disk, restored etcd; 2 | 15,229,273 |
| 4, 3, 2 | 2, 0, 1 | Takeovers, comparisons | Cloned or replaced host, missing witness, restored etcd; 2 | 11,334,570 |

`majority_lease.pml` with six terms has 3,908,370 states. Two searches reached 5.8 GB after 31 and 32 million states, without an error so far: two
elections and two changes with three faults, and two elections and a change with a force and two faults.

The first two wrong guesses appeared only when features were combined in such searches. So run them again after any change of a rule.
