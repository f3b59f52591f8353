# A member of release 0.4.0 aborted in the copy after a forced promotion

**Found by** an independent test of the fix in `forced-promotion-reuses-volume-id.md`, which caused it. After one deleted volume, its checkpointer aborted every second.
A later test returned the primary to that release too. The member aborted again, and after its upgrade the start failed with "the catalog is truncated".

**Cause.** That release aborts at a free entry beyond its catalog. The copy omitted the marker, but not the deleted volumes after it. The member's log keeps that entry, and a start took it for proof that the catalog had lost entries.

**Fix.** Partial, because the abort is in the released program. The primary refuses a copy to that release while the last entry after a gap is free, and logs that the member needs its upgrade. The member's disk is not touched.
A primary of 0.4.0 still sends the copy, so a start extends the catalog for a logged free entry if `terms` shows an incomplete copy and no volume file is beyond the catalog. Either way the member rejoins after its upgrade.
Omitting entries was removed: such a member could later assign an id below one that the others have at that index, and their recovery would ignore its creation.

**Test.** `VolumeStoreTest.StoresAFreeEntryBeyondTheCatalogOnlyDuringACopy`. The refusal and the abort have no test, because the suite has no program of release 0.4.0. In both original reproductions the member rejoins after its upgrade.
