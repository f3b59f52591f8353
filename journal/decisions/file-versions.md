# A version for each volume's files

## The problem

An older copy of a volume's pages file and checksum file matches its own checksums. A scrubber in the file
monitor compared modified checksum files with the page table, which had two faults:

- It knew better only while the server ran. Files that were exchanged during a stop were served.
- It read state that two other processes change. With the wal_writer stopped between the publication of a
  truncation and its reply, a checkpoint skipped a removed page whose entry still existed. The scrubber took
  the record for outdated, and stopped all writes until a restart.

## Options

| Where the file says how new it is | Result |
|---|---|
| Nowhere: the commit names the newest record | Wrong. Checksum blocks are snapshots of the page table, so an old copy can have that record already |
| A sum over all records | Would find any stale block, but the checkpointer needs the old value of each block that it overwrites, and a round that is repeated after a crash must count once |
| A header block | Moves every record: the upgrade would rewrite 4 GB for 2 TB of data, and backups would keep a second layout |
| A trailer block | Moves with each resize. `cp` reads it last, so a copy taken during a checkpoint has old blocks and a new version |
| **Unused bits of the first block** | Chosen. Old files read as version 0, `cp` reads it first, and the records' checksums cover its 16 copies |

| Where the commit stores it | Result |
|---|---|
| The catalog | Its 256-byte entry is full, and backups copy it |
| A new file | One more file to pin, monitor and lose |
| **Mirrored records at the end of the manifest** | Chosen. They are read back, and an older release ignores them |

An update costs one more read of the first block, one more write and read-back unless the update includes
that block anyway, and two synced 4 KiB writes for each 500 volumes of which one changed. None is on a
request's path.

## What the first design missed

- Checkpoints are not the only writers. After a truncation and an extension, the older copy has pages where
  zeros are expected. So the catalog's writer, the replay at a start, a change of the log, `adopt` and
  `salvage` raise the version too.
- A checkpoint into an overwritten file would give it the newest version. It therefore reads the first
  block directly before it writes it, and fails if that is outdated.
- Writing back the block that was read lets one bad read damage 256 pages. The block comes from the page table.
- The start cannot adopt the file's version in place of the manifest's. After a kill that write may be
  unsynced, and a later power loss would leave the manifest ahead of the file.
- The version belongs to the index and not to the id, because a salvage can make ids repeat.

The invariant is: manifest <= shared memory <= every valid first block that a crash can leave. A reader that
loads the expected version first can therefore never raise a false alarm, whatever is paused.

A start refuses an outdated volume and does not mark it as damaged, so that the right files can be put back.

## An overwrite between the read and the write of block 0

| Option | Result |
|---|---|
| Read a block of the update again afterwards | The older copy can have the same block, and an update may write only block 0 |
| The version in blocks 0 and 1, written in turn; the lower one counts | Complete, also across a crash. Not built: all five writers must maintain block 1, and one that a truncation left behind must raise no false alarm after an extension |
| **A guard version in block 1, written before the read and checked after the write** | Chosen. Only its writer interprets it, so no crash can make it a false alarm. On a mismatch, block 0 gets version 0 |

It costs one write and two reads of 4 KiB per update of a volume of over 256 pages, and no sync. Still missed: an overwrite in
that interval followed by a crash or an I/O error before version 0 is durable, and the same interval in `raise_file_version()`,
which runs after an extension and an upgrade. The second option would close both.

## Upgrades and restores

Both left version 0 in the manifest, which accepts any file, until the volume's first checkpoint.

A restore now writes its `tail_lsn` as the version of each file and into the staged manifest. That manifest is truncated first,
because versions are never lowered, and an interrupted attempt could have left higher ones.

An upgrade cannot write versions before its commit, since older releases read such records as damaged. Doing it directly afterwards
would add a sync per volume to the start, and could fail on a full disk. So the checkpointer does it in the background, 16 volumes at
a time, and retries failures. It selects volumes by version 0, so it resumes after a crash without any state of its own.

With 100,000 one-page volumes on an 8-vCPU VM (one run), that took 52 s, during which the slowest write of one client took 113 ms.
The upgrading start took 7.9 s, and the next one, which checks every version, 7.4 s. Release 2302c69 started in 5.9 s.

## Closing both windows (0.4.0)

**The guard now survives a crash.** Counting the lower of two versions would need format 4, because 0.3.0 writes block 1 with version 0.
Instead, block 0 says that it has a guard, by zeros in every second copy of the version; 0.3.0 takes the highest copy, and so still reads it.
The guard counts only while block 0 is ahead of the known version, since its writer checks it before it publishes. That keeps a block 1
that a truncation left behind from raising a false alarm. `raise_file_version()` follows the same steps, and the revocation is gone.
An update of a volume of over 256 pages costs one more 8 KiB read and one more sync of the checksum file; we did not time that.

**The start stores the first versions itself.** In the background there is always an interval in which the server has served and
a stop leaves nothing to compare. All writes come before all syncs. We did not time this with 100,000 volumes, for which the background
task took 52 s. A damaged record no longer excludes its volume: it stays damaged only if two reads agree.

## Versions of adopted pages

All had version 1, so after two renames `IFVERSION 1` matched another volume's page. A version in a volume file must be below the tail,
so `adopt` now checkpoints the log and moves the tail past one LSN. Skipping that LSN was the first design, but a restore would report
the gap as lost writes; it gets an empty batch in a new epoch. The first build waited for ever for its own lock on the catalog.
Pages that an earlier release adopted keep version 1 until they are written.
