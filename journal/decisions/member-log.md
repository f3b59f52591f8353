# A member's log under majority commits

## Problem

[Majority commits](majority-commit.md) need a log in which a durable batch can stay undecided for any time, across starts, and is then
published, sent or discarded. The wal_writer knew only a *window* of 16 batches, whose pages hold frames until they are published.
A deposed primary published its window, and a standby everything durable. With a wait for the commit instead, three deadlocks appear:

- The batches of an earlier term commit only with the next term's record, which needs room in the window and in the stream's channel.
- Held frames block a shrink, and the admission of the batches that would bring the commit.
- A standby applied a volume record before it took the next batch.

## Decision

**Detach.** A confirmed batch that must not wait leaves the window: its writes complete, its frames are freed, and it joins the
*uncommitted tail*, which is only in the log. A start puts everything above the stored commit there. A commit publishes the tail from its
headers, as recovery does, so its pages are not cached. The normal path is unchanged and keeps a standby's cache warm.

| A batch is detached | When |
|---|---|
| With clients' requests, on a deposed primary | At once. They learn no outcome, unless the batch is below the acknowledged LSN |
| On a standby | The window or the channel is full and another batch waits; or after 1 s |
| On a primary | The window is full and a term's record waits, or a list has waited for 200 ms; after 1 s while clients are paused; else after 10 s |
| Behind another member's unpublished volume record | Always, since its pages may not exist yet |

- **No client writes beside a tail.** So no condition, repair or volume operation has to be checked against it, and it needs no index.
- **A volume record** is logged like any batch. Once it is committed, the wal_writer asks the checkpointer to apply it.
  The stored commit passes it only after the allocation, so that a start needs no space that the disk lacks. A member that
  cannot allocate may discard committed batches for a copy, and then keeps its witness.
- **A term is its group record.** The record has one block, so no filler precedes it, and a batch's term is that of the newest record.
  The lock epoch is that record's too.
- **The gap follows the commit of the term's record.** Otherwise each failed term would take 16 MiB that no checkpoint can free.
  The record may use the log's reserve. Clients' writes, deferred or not, wait until the gap is published.
- **Requests are states.** The replicator stores the term, vote, list or truncation that it needs, and the wal_writer publishes what is durable.
  Neither needs a handshake after a kill.
- **One sequence number** names each state of the [member record](../../spec/store-format.md#commit-record-and-witness). The writers of the
  commit file and the witness treat it as they treat an LSN, so a cycle still has one flush. A lowering is just a later state.
- **A member always reads its batches back,** whatever `--wal-verification` says, and never skips its witness. Without a writable state
  directory it does not start, and a running one confirms nothing.

## Options

- **One new record for single instances too,** as first specified, with 32 locked blocks in the witness. It would have replaced the timeout,
  the mapped file and the lowering by a new file, which [the commit cycle](commit-cycle.md) had just got right, for no gain.
  The member record is behind the old fields instead, and the mapped file also detects a witness that was rolled back.
- **Only the newest group record in the commit record.** A checkpoint drops the previous one from the log, and a truncation needs it again.
  Two records of eight members do not fit a block, so a list has at most six. That also halved the group batch.
- **Detaching every batch of a standby** is simpler, but evicts each written page just before a failover would need it.
- **Replaying the tail through frames.** The window follows the tail, so its order would have had exceptions.
- **Publishing only the stored commit** would add a cycle to each write. Only group and volume records wait for it. So after a crash a checkpoint
  can be ahead of the published log. A start publishes what a checksum file names, and the rest follows before the member serves.

## What failed

- The first design stored a committed LSN that included unconfirmed batches. An I/O error erases those, and the next start is then refused.
- Reporting the stored commit as the recovered LSN made attached handles take the member for a restored copy.
- A standby throttled its stream by the progress of checkpoints in batches that only the rest of that stream could commit.
- Refusing to move a log with a tail refused it for every standby of a busy group. The move copies the tail.
- Failing a fence beside any tail failed it on each deposed primary. Only a serving one can be read before its tail is decided.

## Limits

- The records are not read back. If another program's failed sync discards one, a power loss before the next can lose a vote.
- The reserve of the log, 1/256 of it, bounds the terms that can fail in a row behind a tail that fills the rest.
- A member that loses `wal_commit` has term 0, like an empty one.
- An unreadable header in the tail stops the member's publication until it can be read.
- A stuck state directory delays a member's start and its confirmations. In 0.5.0 it delayed neither.

## Tests

`MemberChecker` compares each state that the replicator sees in the simulation with what a power loss would leave. 500 group seeds find each of
the 19 planted bugs named `member_*`. They did not find three others, because a log failure or a crash rarely meets a tail there: a witness that keeps a
failed batch, a failure that abandons confirmed batches, and a truncation that keeps `epoch_start_lsn`. A term without a gap only stalled the group.
No test finds `member_stores_an_unconfirmed_commit` either, in which `member_recorder.cc` bounds the stored commit by `log_end_.lsn` instead of
`stored_.log_rank.end_lsn`. `run_mutants.py` no longer plants these five.
`tests/fault/test_member_log.py` interrupts each step on the real programs.
