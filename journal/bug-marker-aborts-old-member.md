# A member of release 0.4.0 aborted in the copy after a forced promotion

**Found by** an independent test of the fix in `bug-forced-promotion-reuses-volume-id.md`, which caused it. After one deleted volume, its checkpointer aborted every second.

**Cause.** That release aborts at a free entry beyond its catalog. The copy omitted the marker, but not the deleted volumes after it.

**Fix.** Partial. The primary refuses a copy to that release while the last entry after a gap is free, and logs that the member needs its upgrade. The member's disk is not touched.
Omitting entries was removed: such a member could later assign an id below one that the others have at that index, and their recovery would ignore its creation.

**Test.** None in the suite, which has no program of release 0.4.0. The original reproduction now shows the refusal, and the member rejoins after its upgrade.
