# Proving that a backup reads the server's files

`backup --server` took the data directory's path from the status and compared only the instance id. With the server in
another mount namespace, it copied an older directory at that path and exited with 0. The library and the SQLite VFS do not
have this fault: they get the log, the spare file and the volume directory as descriptors from the supervisor.

| Option | Why not |
|---|---|
| Pass descriptors, as the library does | Needs the Unix socket, and the default `--server` is TCP. The attach protocol is also tied to the shared-memory layout, which a backup does not need |
| Compare the epoch and the durable LSN | A copy that was started separately has the same epoch and can have a higher LSN |
| Compare device and inode numbers, and the boot id | Cloned disks repeat the numbers. Some container runtimes replace the boot id, and overlayfs can change the numbers |
| A lock at a random offset (chosen) | |

The supervisor holds a shared lock on one random byte of its three directories and six required files, and the status has
the offset. The kernel answers whether the inode is the same, and no disk write is needed. `backup --data-dir` asks the kernel
for the offset on the data directory and checks the other eight, which also finds an outdated copy of a separate log directory.
A server of format 1 or 2 has no token; for it the epoch must match and the directory must be locked.

## A lost checksum file

A running server has every record in its page table, so the file_monitor writes the file again. It must not compute
checksums from the pages file: that would validate a stale page. The first draft had a race. A checkpointer that had opened
both files before the removal, and locked them after the rebuild, would have written to the unlinked one. The checksum file is
now opened under the lock of the pages file, which the rebuild holds.

After a stop nothing can verify the pages, so keeping them is the operator's decision: `salvage --keep-unverified-pages`.

## An interrupted backup

Removing the files on SIGTERM does not cover SIGKILL or a power loss. The backup now creates and locks
`backup_manifest.new` first, and its commit renames that file. An unlocked one marks the other files as replaceable.
