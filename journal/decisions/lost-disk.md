# Losing one of the two disks

## Problem

With `--wal-dir` on its own disk, the loss of either disk cost everything since the last backup. Every command refused intact volumes
without their log, and `restore` told the operator to delete a surviving log, which was the only copy of the newer writes.

## Reading a log without its manifest

Recovery's scanner needs the tail and the epoch from the manifest, stops at the first gap and fails on a read error. Starting it at the
backup's LSN would fail once the ring has wrapped, and could not say how much is missing. So `search_log` reads the whole ring, takes the
highest `durable_lsn` of any header as the acknowledged end, and returns the batches and the gaps below it. Both commands use it. One
surprise: the first batch after a start with an empty log has 0 as its predecessor's checksum, so a strict chain would report a gap at
each clean restart.

## A log that does not reach the backup

At 40,000 writes per second this is the normal case. The options were compared by reasoning.

| Option | Objection |
|---|---|
| Apply the rest and warn | A script sees success, and stale pages are served as current |
| Mark every page damaged that the log does not have | Correct, but nearly all pages become unreadable |
| Refuse, name the range, and continue with `--allow-stale-pages` | Chosen |

## Volume operations

They are not logged. A third copy of the catalog beside the log would supply names and sizes, but costs a sync per operation and still
could not place a truncation among the writes, because truncation marks end at the tail. So `restore` infers what volume ids and page
numbers prove, and prints the rest. The dangerous case is a SQLite journal in the backup: its deletion is the commit, and reviving it
would roll an old transaction back over newer ones. Log records for volume operations would remove all of this.

## Salvage

The first guess was that the volumes are the instance as of the log's tail. They are not. A checkpoint skips a page that has a newer
version, so the hottest pages can be arbitrarily old, and the report must say so. It also writes images before their checksum records, so
an interrupted round leaves whole pages that fail their checksums. Marking those damaged discards good data, and accepting them can serve a
torn page, so the operator chooses. A record at or above the tail can pair one version with another's checksum, so bytes that match it
get a new version.

Attached processes continue through a restart, and would keep cached pages or a SQLite WAL index of lost writes. They already detect a
restore by the identity of the volume directory, so `salvage` exchanges that directory for one with hard links to the same files.
