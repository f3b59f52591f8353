# Paths that SQLite stores in journals

## Problem

A journal names its super-journal, and a super-journal its journals, by full paths that contain the writer's socket. A copy that was
restored elsewhere asked the original instance whether the super-journal exists. The original had long deleted it, so SQLite took half
of a transaction for a committed one; if the original was lost, the database could not be opened. A moved data directory and a container
with another mount path have the same fault.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| Put the instance id in the path | A restored copy has the same id, and one process can open both. Does nothing for existing backups |
| Rewrite the paths while they are read | SQLite compares the path in each journal with `strcmp`. With two instances and a second path to one of them they differ, and it deletes a super-journal that is still needed |
| Refuse transactions over two instances, and ignore the stored socket | Removes something that works, and still needs a way to tell `xAccess` which instance asks |
| Leave the bytes alone, and remember per thread which instance they came from | Depends on SQLite using a stored path on the thread that read it, which holds because both happen in one call |

The writer compares the inodes of the volume directories and sets a header field if a path really leads to another instance. Such a
journal gets the end of its super-journal record only after its database is stored, at the cost of one more write. Otherwise a backup
with a partly stored database would later ask the other instance, hear that the transaction committed, and keep the part.

## Two later faults

**SQLite 3.53.4 left the super-journal** after a recovery through another socket path; 3.40.1 did not. A trace of the VFS calls of 3.54.1
showed it reading the list, probing both journals and then deleting nothing. It behaves as if it required the list to contain the recovering
connection's own journal path: once that one entry is presented under that path, it deletes the file. The objection to rewriting above concerns the
super-journal's path in the journals, which stays as it is.

**The first write failed** with `journal_mode` `TRUNCATE` or `PERSIST` after a writer was killed past its commit point. SQLite finds that the hot journal
needs no rollback, does not truncate it because it has read no record, and keeps it open for its own transaction. The VFS deleted the volume on taking the
RESERVED lock, and the open file still held its id. Deleting through the open file there would have fixed the symptom, but `locking_mode=EXCLUSIVE` takes
no such lock and would write over the old journal, leaving its super-journal record at the end. So the write of a header now starts an empty journal, in place of the open.

## Adoption and export

The VFS keeps the file size in page 0, so a hard link cannot adopt a database. `FALLOC_FL_INSERT_RANGE` would avoid the copy, but changes
the user's only file before the volume is durable. So `adopt` copies. `export` writes the WAL or the hot journal beside the database and
lets SQLite apply it, which avoids a second implementation of SQLite's recovery. It must resolve the super-journal itself, because stock
SQLite would not find it and would assume a commit.
