# Suspected losses of 0.4.0

Reading the code gave these suspicions. Those that were real have their own `bug-*.md`.

| Suspicion | Attempt | Result |
|---|---|---|
| Two first opens of a SQLite database truncate a commit | 60 races of three processes | No loss. Growth now uses `extend_volume`, which cannot truncate |
| A super-journal's deletion with an unknown outcome | The log failed at each of a commit's nine writes, with and without a kill | Always atomic |
| Consistency across a primary's restart | 46 restarts under 58,141 checked requests | No violation |
| The sweep position's wrap | Reading only | Every comparison is modular |
| Descriptors of deleted files after a member's copy | A copy that undoes a deletion, then reads | Right pages |
| Equal claims after a restored etcd | Directed and 224 random membership runs | Claims differ by a random id |
| `WATCH` of version 0 across a copy; `promote --force` on a full ext4 | Directed tests | Both right |
| A deferred flush confirms a lost write after a smaller log | Directed test | Right outcome |
| The WAL index has no layout version | The extensions of two releases on one index, 2,808 commits with faults | No fault; assertions pin the offsets |
| A SQLite checkpoint gives `SQLITE_LOCKED` | The same load on ordinary files | It occurs there too |
| One transient `SQLITE_CORRUPT` with `journal_mode=MEMORY` | Four runs of 50 s, two with its seed, and 57 independent loads in all modes | Not reproduced; the cause is unknown |
| The restart's lock check with many volumes | 16,564 volumes | The drain took 0.24 s |
| A drifting clock in a group | Unit tests only | Right at 20%; stale reads beyond the documented 25% |
| An unreadable log image is given up | `test_unreadable_log.py` | `CORRUPT`, never stale; no other copy exists |
| A new volume lost its file | Reading only; earlier, 2,000 seeds | The removal lock is in place |
| A truncation or rename in a gap of the log | Reading only | The record no longer exists. Any gap needs `--allow-stale-pages`, which names this |
| `salvage` with a checksum block that stays unreadable | Directed test | It stops, and succeeds once the block is readable |
| An interrupted `adopt --pad` changes its input | Reproduced | The file has the zeros that the option asks for, and the adoption can be repeated |

These were real:

| Area | `bug-NAME.md` |
|---|---|
| Log and files | long-damage-shortens-log, stale-batch-loses-writes, log-change-misses-dropped-write, log-change-replaces-linked-wal, older-catalog-deletes-volumes, read-error-accepts-older-volume-files, rolled-back-directory-serves-old-pages, restart-recreates-renamed-volume, foreign-sync-discards-batch, removed-log-takes-writes, overwritten-catalog-becomes-current |
| Offline commands and fleet | backup-ignores-misplaced-checksums, backup-keeps-unsynced-batch, interrupted-salvage-accepts-old-files, failed-salvage-wins-election, roll-forward-mixes-histories, delayed-grow-exceeds-budget, repeated-salvage-serves-earlier-version, restart-makes-backup-blame-files, restore-needs-hard-links, backup-beside-adopt-loses-file |
| Groups | members-share-client-ids, late-forced-claim, warm-up-in-copy-rewrites-intact-pages, etcd-without-metrics-blocks-failover, password-change-stops-group, restart-without-etcd-stops-group, stopped-clock-extends-lease (open) |
| Library | started-copy-decides-writes, old-library-closes-new-descriptors, outdated-starts-file-fails-handles, reaped-supervisor-appears-alive, sqlite-failback-loses-commits |
| SQLite | savepoint-leaves-frames-without-checksums, exclusive-connection-keeps-old-snapshot, inherited-exclusive-connection-deletes-journal, closed-descriptor-loses-lock-on-overlayfs, batch-atomic-build-tears-large-commit, shim-without-connection-crashes |
| RESP | watch-misses-unanswered-rename, failed-watch-leaves-exec-unguarded |

## Waits and refusals

| Case | Attempt | Result |
|---|---|---|
| A full log on a capped disk | 16.5 MiB/s, 33 MiB of log, 60 MiB of spare space, 28 s, no kills | Slowest write at 800 pages/s: `auto` 0.89 s, `in-place` 0.24 s, `sequential` 6.7 s. At 920: `auto` 0.76 and 0.10 s. The default keeps 2 s |
| Write gaps in partitions | Cuts of 3.5 s, one run each | 0.30 s for one standby; 3.6 s if no two members could serve |
| A slow standby | 2 MiB/s under a light load | Gaps up to 0.03 s; the load may have been too low |
| A stuck or failing manifest write in a commit | Each for 6 s, with a timeout of 3 s | No reply meanwhile; the slowest write and read took 0.04 s, and it committed 0.02 and 1.2 s after the disk recovered. Only a failing disk causes it |
| A killed service's file locks | A checkpointer killed in a stuck `fallocate`; a killed `releaser` | 200 MiB were written meanwhile, and the creation completed once the call returned. A service without its releaser is now replaced. A stuck creation, rename or removal was not tried: the fault file system cannot delay them |
| A group without one in-sync log | All three killed, two started | Both wait and name the third; it served 0.1 s after that one returned. Serving earlier would let old disks win |
| A standby's death while etcd is down | etcd paused, one standby killed and started again | Writes wait and reads get `READONLY`, also after the standby's return; served 0.1 s after etcd resumed. Its removal could not be recorded, so it could later win without the newer writes |
| A volume creation that needs the spare space | Full disks of 512 MiB, three file systems | 0.55 to 0.85 s. The time is that of one sweep, and grows with the runs |
| The backlog in a grow through RESP | The production load on 32 CPUs, three runs of 0.4.0 | It begins before the grow, for lack of CPU headroom. The slowest request took 1.4 s with 0.1 CPUs stolen, and 9.6 and 12.9 s with over 1 |

Not tried: volume operations on a full btrfs.
