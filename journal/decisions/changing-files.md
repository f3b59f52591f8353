# Files that change under an instance

**Problem.** Three ordinary operator mistakes lost data. A server whose directory had been renamed
checkpointed into a backup that was restored to the old path, and `verify` passed the result. A server
acknowledged writes into a deleted directory, with `/healthz` at 200. A `cp -a` copy that was started with
its own `--wal-dir` deleted the log of its original. All three treat a path as the identity of a file.

## Reaching the right files

| Option | Verdict |
|---|---|
| `chdir` and relative paths | Covers one directory, and the log can be in a second |
| Paths below `/proc/self/fd/N` | Every error message would show them |
| A path type that carries a directory descriptor | Explicit, but changes about 30 files, and one plain string in new code brings the fault back |
| A table of pinned paths below `platform/file.h` (chosen) | State of the process, like the working directory. No caller changes, and new files are covered |

A pin also makes `open` refuse another inode at the path of the manifest, a catalog or the log. Removing
`lock` used to admit a second process, so the directory itself is now locked too.

## Telling a copy from a move

A record inside the data directory would be copied with it, and could not show that the original has moved
and started since. So the log and the witness file record their directory: its path, inode number and
creation time. The device number is left out, because it changes between boots. The identity alone is not
enough: a move to another disk changes it, and a snapshot of the file system keeps it. A directory is
therefore a copy only if another one is found that has the same instance and the same log file. When in
doubt the start proceeds, but deletes no log. The record uses bytes that were zero, so the format version stays.

Letting an incomplete copy read the original's log was rejected: the original may be writing it.

## Noticing a change

| Option | Verdict |
|---|---|
| `stat` before each acknowledgement | A blocking call in the wal_writer, and it cannot cover the volume files |
| A thread of the supervisor | It forks, and must not wait for a disk |
| A task of the checkpointer | A thread start for each check |
| A process without a slot (chosen) | It may block, and the write path loads one more byte per step |

One pass over 100,000 volumes costs 0.58 s of CPU, so polling alone cannot report within a second.
The time stamp of `volumes` shows neither truncations nor owners, and SQLite journals change it all the time.
inotify alone would take one of a user's 128 instances for each server of a local fleet. The monitor checks
32 volumes per 100 ms, and adds inotify beyond 128 volumes. With 100,000 it idles at 0.4% of a core and
reported nine changes after 77 to 102 ms. The supervisor records the files before it serves, so that a
file that was short at the start can be told from one truncated just afterwards. That takes about 0.65 s of a
1.5 s start with 100,000 volumes.

`cp old wal` keeps the inode, and restores the size of a small log between two checks. Reading batch headers
back would add I/O to the log's disk. Instead the supervisor modifies a private mapping of the last page.
A truncation discards even such a page, in every process, so the evidence outlasts the copy and the monitor.
It does not suit volume files, which are many and which the server truncates itself.

## What to do about it

Stopping the server would close the last descriptors of a removed file. So writes stop, reads continue, and
the monitor copies a removed file back. Continuing on that copy would need every process to reopen it at one
instant; a restart does that. Repairs wait for 0.5 s without a change, because a file that reappears during
`rm -r` makes it fail. A new owner does not stop writes, since a restart loses nothing by it.

## Mistakes

- Volume commands first checked the fault after opening the catalog. With a missing manifest they failed with
  the error of `open`, and opening would have repaired a catalog that somebody was overwriting.
- The monitor reported the server's own removal of its socket during a clean stop. It now ends first.

## The monitor stops repairing

It had become a second writer of the manifest, the checksum files, the history and the segment file, each with its own
argument for why the owner could not be writing too. It now writes only to a vacant name. What memory knows of a
truncated manifest or checksum file goes to `NAME.saved`. That costs the operator a rename, and also covers a manifest
that `cp` replaced with a readable older one, which the repair skipped. The optional files are no longer watched:
their owners create them again, and the lock on the directory already excludes a second server.

overlayfs gives a hard-linked lower file a new inode number when a checkpoint first opens it for writing, and the monitor
took that for a replacement. Ignoring identities on overlayfs would have missed real replacements. The start now opens each
volume file for writing before it records it, which also keeps a long copy out of the checkpointer's step.

## Cost

Measured once on tmpfs, on an 8-vCPU VM that other jobs kept at a load average of 12 to 20:

| Measure | 1 volume | 100,000 volumes |
|---|---|---|
| CPU time of an idle `file_monitor`, from `/proc/PID/schedstat` | 0.2% of a core | 0.4% |
| From `truncate` or `unlink` of a volume file to `file_error` (9 times) | | 77 to 102 ms |
| From the end of recovery to `ready`, which includes recording every volume file | 10 ms | 655 ms |
