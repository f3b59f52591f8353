# A SQLite checkpoint could skip the frames of a restarted WAL

**Found by** a review of SQLite's later changes to `wal.c`. It was not reproduced with SQLite itself, because no VFS call lies in its window.

**Cause.** A fault of SQLite before 3.51.3, also on ordinary files. If a writer restarts the WAL just after a checkpoint has read the index header, that
checkpoint records the old frame count as copied. Later checkpoints then omit committed frames.

**Fix.** The VFS records the index's salt when the checkpoint lock is taken, and refuses the lock for copying if it has changed. SQLite then copies nothing.

**Test.** `CheckpointCopiesNothingOnceTheWalIsRestarted` makes the lock calls of that interleaving.
