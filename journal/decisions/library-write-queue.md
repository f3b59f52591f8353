# Writes beyond a channel's capacity

## Problem

A handle accepted 4,096 requests, but its channel holds 128 writes and 1,024 pages. The others waited in
the process. `pagepool_wait_for_writes` returned 0 without them, and a detach or a kill dropped them,
although the documentation says that submitted writes take effect. After a crash, the waiting writes went
to the next server while the ones before them were lost, so a commit record could survive its data.

## Options

| Option | Own fence and detach | Another process's fence; a kill | Cost |
|---|---|---|---|
| Empty the queue in the fence and in `detach` | Correct | Still wrong | `detach` blocks, and reads buffers that the caller may have freed |
| Also publish the queue's length for other fences | Correct | Waits for an idle owner, or forever if one thread has both handles; a kill is still wrong | One more shared field |
| Make the channel as large as the queue | Correct | Correct | Up to 4,096 × 1,024 frames, which is 32 GiB per handle |
| The submission waits for room | Correct | Correct | An event loop with a full channel blocks for a sync |

The first three were rejected by reasoning, and only the last was built. It leaves no state between
"not submitted" and "in the channel".

## Order across a restart

Waiting is not enough. The server can crash between two submissions, and the second one attaches to the
next server before the application has polled the first one's `OUTCOME_UNKNOWN`. So writes fail while
that result is unread.

The first idea was to fail them until *every* lost write is read. An application that repeats each write
as it reads its result would then have its first repetition refused and its last one accepted, which
reorders them. Once it has read the first result, it knows that all later writes are in doubt.

## Other errors that took effect

- `std::bad_alloc` while a call waited gave `RESOURCE_EXHAUSTED` for a write that was in the channel.
  `allocation_driver` shows it in the released library with only two allocations allowed. Nothing that runs
  after a submission throws now. That driver also found what reading had missed: a thread exit and a
  detach from another thread allocated a list node, in a destructor.
- A thread exited with writes in its channel, and the handle's next owner got a new channel. The
  wal_writer serves channels in turn, so a later write could be overwritten by an earlier one. The new
  session now starts with a fence.
