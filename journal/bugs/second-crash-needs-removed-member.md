# The only in-sync member waited for a removed one after a second crash

**Found by** an independent test of groups. With `--min-copies 1`, the power failed again while the member began its term.

**Cause.** It stored its own claim as unconfirmed, like a configuration that it had only been told.

**Fix.** A disk keeps its state across one change if the member is the only one in sync before and after it.

**Test.** `SoleMemberTest.CrashDuringTheClaimNeedsNoRemovedMember`.
