# A connection outlives its worker

## Problem

P4 forbids failing the requests of a killed worker, and a kill can arrive at any instruction. A
successor must know how many bytes were received and sent, which requests were answered, and which
writes were submitted. This must cost almost nothing per request (T10).

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Byte counts of socket calls | Each of the two copies of the state has its own `mmsghdr` per direction, with `msg_len` 0. The store that selects the other copy also consumes the counts | One `mmsghdr` with a sentinel: adding its count and resetting it are two stores, and a kill between them counts the bytes twice |
| When to commit | After every request | Once per batch: a successor would repeat a `GET` after the `SET` behind it was submitted, and return the later page. The fault handler also needs the committed sequence to name the request |
| Buffers | A sparse linear range per connection, reused from offset 0. Input moves only to a range that it does not overlap, so a kill during the move is harmless | A ring splits requests and pages at its end, and cycles through all of its memory. A shared pool of chunks needs an allocator that survives kills |
| Pipelined writes | A write stays in the input until its reply is committed. The channel's `submitted_count` says how many leading writes are submitted | Releasing the input at submission needs a second record of each command and its keys for the reply |
| Spilling | Only while the output is blocked; otherwise 1 MiB behind the first request | Always reading lets a fast writer on a slow disk fill the limit without need |
| Timeouts | Count maintenance rounds | With deadlines, a pause of the whole host would close clients whose `AUTH` is waiting in the socket |

The sparse ranges take 34 TiB of addresses for 65,536 connections, and memory only where touched.

## Cost

One worker against Valkey without persistence, `redis-benchmark -t get -d 8192 -r 32768` on
loopback, three alternating runs. The 8 cores were shared with other jobs (load average 15 to 43), so
the table gives the server's CPU time per request in µs; request rates were not comparable.

| Connections × depth | pagepool, user | pagepool, total | Valkey, user | Valkey, total |
|---|---|---|---|---|
| 64 × 1 | 3.1 to 3.6 | 15.6 to 16.9 | 4.4 to 5.7 | 14.4 to 19.0 |
| 64 × 16 | 1.3 to 1.5 | 4.1 to 4.4 | 3.1 to 3.5 | 9.2 to 9.6 |
| 1,500 × 1 | 3.1 to 3.4 | 15.1 to 19.1 | 5.1 to 6.0 | 21.8 to 24.1 |

At 64 × 16, `perf` shows 71% in the kernel, 16% in the copy from the frame, 6% in the page table
lookup and 1.3% in `commit_state`. `strace -c` counted 2,001 `sendmmsg`, 2,027 `recvmmsg` and 42
`epoll_wait` calls for 2,000 batches. At depth 1 the kernel has 87%, so the next gain would have to
come from fewer system calls and wake-ups, not from the request path.

## Tests

`connection_takeover_test.cc` ends the worker with a timer's SIGKILL after 1 to 1,000 µs and compares
every reply byte and every write tag: one run took 753 kills for 10,000 requests. With the kernel's
send count ignored, an earlier form of that test, in which the parent sent the signal, failed after
653,035 bytes.

The test at first never ended. The wrong guess was slow scheduling between its two processes. The
cause was its substitute for the wal_writer, which did not reset `unpublished_page_count`, so that
writes got no frames after 1,024 pages. The test now fails if it makes no progress.

## Known costs

- A client that keeps a large spill outstanding reaches the end of its input range, and one move then
  copies up to 256 MiB. With 100 MiB outstanding, the slowest `PING` on the same worker took 24 ms.
- `VOLUME.LIST` and `POOL.PROCESSES` are formatted in one step, during which the worker's other
  connections wait.
