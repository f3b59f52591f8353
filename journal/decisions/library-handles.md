# Library handles: forks, threads, restarts and the hit path

## Problem

A slot is alive while its thread holds a robust mutex. A handle must not use that slot in a child of
`fork`, in another thread or after the server has died, and a hit may not make a system call.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Detecting a fork | `getpid` is a system call. `pthread_atfork` misses `clone` and `_Fork`. | An epoch in a `MADV_WIPEONFORK` page: one load. |
| A mutex held during the fork | Locking it in a fork handler makes every fork wait for the library. | The child builds new process tables. It destroys only the forking thread's state, and leaks that of other threads, which may be half updated. |
| Use from another thread | Sharing the slot is unsafe: the server reclaims it when the first thread exits, possibly during the second one's call. An error would break "attach, then pass to a worker thread". | The handle changes slots. The old thread keeps its slot as a spare, so alternating threads attach once each. |
| Cleanup at thread exit | A `thread_local` destructor runs in `exit` before `atexit` handlers. | A pthread key, and `-z nodelete`. |
| A timeout for writes | The caller would release its locks while the write is still pending. | None while the server lives. |
| A fence on every file lock acquisition | The full fence waits for unrelated live writes, so each read transaction on a busy host would cost a log write. | The supervisor keeps an ended slot until its writes are done, so a scan of the slots shows whether a fence is needed. |

The slot scan is enough for file locks, because the kernel marks robust mutexes before it closes
descriptors. It is not enough after `EOWNERDEAD`: the user's mutex was locked later than the slot's,
so the kernel marks it first. That case uses the full fence.

## The hit path

Thread CPU time per 8 KiB page, 256 MiB of pages, Zipf 0.99, median of 51 interleaved rounds of
20,000 reads; 8 shared vCPUs (AMD EPYC) at a load average of 25 to 40. The baseline copies the same
frames from precomputed addresses. Each row has at least two runs.

| Variant | `memcpy`, ns | `pagepool_read_page`, ns | Ratio |
|---|---|---|---|
| As committed | 401 to 611 | 506 to 780 | 78 to 79% |
| Prefetch the descriptor, and load its LSN after the copy | 538, 581 | 693, 758 | 78%, 77% |
| The same, and prefetch the frame's first 1 KiB | 580, 600 | 760, 775 | 76%, 77% |
| The same, with all 8 KiB | 440, 621 | 581, 783 | 76%, 79% |
| Second row without the fence in `begin_step` (incorrect) | 543, 573 | 723, 722 | 75%, 79% |

The guess that the fence was the cost was wrong, and no variant was kept. `perf` puts 83% of the
samples of `PageReader::read_page` on two loads: the frame descriptor (50%) and the page table entry
(33%). The C entry point with all its checks has a tenth as many samples. The copies probably evict
both lines between uses. [The read path](read-path.md) has the later attempts.

## Bugs and checks

- Review: a thread paused just before a step could run it after the next start had freed the old
  page table. Each step now checks the supervisor's liveness first.
- Without the liveness check after the copy, `test_copy_from_a_dead_instance_is_not_returned` fails.
- Without the fence on `EOWNERDEAD`, `test_bank_keeps_its_total_through_resizes_kills_and_a_crash`
  fails.
