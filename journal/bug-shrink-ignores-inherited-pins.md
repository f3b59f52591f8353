# A shrink ignored pins from before a restart

**Found by.** An independent test of the core.

**How it showed.** A shrink committed and freed nothing.

**Cause.** The wait for pins counted only the slots of the current start.

**Fix.** It counts inherited pins first. If they alone exceed the quarter, the timeout refuses the shrink under either pin action: their
holders may have no slot in this start, and a pid from old memory is no safe target for a kill.

**Test.** `test_pins_from_before_a_restart_count_against_a_shrink`.
