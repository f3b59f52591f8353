# A handle accepted a rolled-back data directory

**Found by** independent tests of the library and of SQLite.

**Symptom.** A forked child, a handle that was idle through two starts, or a SQLite connection in a new thread continued after a rollback, and could write to another volume.

**Cause.** A handle compared only the epoch and the LSN with those of the current start, and a child had the LSN of its parent's attach.

**Fix.** The optional file `starts` names every start and where its log ended. It is rolled back with the directory, so a handle looks its own start up there.
Each call that is not a hit records the LSN. `pagepool_get_progress` and `pagepool_check_progress` make the same check for state that moves between handles.
A section in the manifest would have needed a new format. A list of the last 84 starts missed older rollbacks, and refusing older handles would fail the children of an idle parent.
The cost is two synced block writes per start and per stop, and 98 bytes of disk and 48 of memory for each start. Without the file, only the old comparison applies.

**Test.** `test_rollback_is_detected`.
