# A search for more ways to lose data

**Problem.** Seven kinds of fault had just been fixed: changing files, errors with an effect, SQLite and backups,
lost disks, the user's process, memory, and defaults. Somebody who had written none of the fixes then followed the
docs on a running server, and read the new code. The 19 reproducers of the known faults passed.

## Found

Each was reproduced before its fix.

| Steps | Result | Fix |
|---|---|---|
| Rename an open SQLite database, create one with its name, close the first | The second lost its WAL, and so its commits | `SQLITE_FCNTL_HAS_MOVED` |
| The same, while the second has a stored journal | The first treated that journal as its own | No lock without the name |
| A rename is queued when SQLite deletes its WAL | The renamed volume was deleted | A deletion by name |
| `volume adopt` of a database in a transaction | Its commit went to the removed file. SQLite zeroes the journal's magic until it syncs, so the journal did not look hot | A test for locks, and a read lease |
| `volume adopt` of a file of a backup | The backup lost that file | Any instance's paths are refused |
| Copy an older pair of volume files in place | Nothing was reported | See below |
| Roll a data directory back in place, and create a volume | An older handle wrote to it, with the id of a lost volume | See below |
| Replace an optional file | Nothing was reported | Written again, as after a truncation |

By reading: a start removes an export named `volumes/5.pages` or `wal.new`, and each client that read no replies could
hold 8 MiB beyond the buffer budget.

## An older pair of volume files

| Option | Verdict |
|---|---|
| A truncation marker, as for the log | 100,000 mappings exceed `vm.max_map_count`, and `rsync --inplace` does not truncate |
| Change times or inotify | They do not tell the checkpointer's writes from others |
| A version bound per volume in the catalog | The only one that covers a stopped server. It adds two syncs to each round, and the next checkpoint of a running server would hide the copy |
| Compare modified checksum files with the page table (chosen) | Needs nothing of the checkpointer, and can repair |

The monitor used 0.07 and 0.14 s of CPU in two loads of 20 s with continuous checkpoints. The first version logged
`restored` at the end of a pass that had begun before the copy, and the test then read an older page. It now waits for a
whole pass that finds nothing.

## Reused volume ids

A restore or a copy creates a new `volumes` directory, which a handle notices. A snapshot or `cp -a old/. data` does not.
So a handle also requires a later epoch, and a recovered log that reaches the last LSN it saw. That misses a handle that
stays idle through a second start, once the log has passed its old end. Never reusing an id is impossible: it has 15 bits
per catalog index, and only the lost disk knew how many were used.

## Tried without a finding

- Transfers with `WATCH`, audits in transactions, scattered `MSET`s, truncations, renames, resizes and a backup, for 20 s in each
  checkpoint mode, with 47 kills of workers, the wal_writer and the checkpointer. All 8,503 audits, the pages after a crash
  and the restored backup were right.
- Unknown and forbidden commands in a transaction, repeated keys, reads of its own writes, and malformed keys, sizes and names.
- `restore` onto its backup or a live log, `salvage` of a healthy instance, and a user's file as `--witness-file` or `--socket-path`.
- A directory that release 0.1.0 left with a truncation mark.
- Reading the read reservations, `CLIENT KILL`, the descriptor guards, the library's write queue, the chunks, the
  watchdog and the loopback check.

Two results were left. A failed `WATCH` does not fail the next `EXEC`, as in Redis. A watched page that was never written counts as
unchanged after a write, a truncation and an extension, when it is zeros with version 0 again.
