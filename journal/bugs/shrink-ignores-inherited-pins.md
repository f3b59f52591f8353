# A shrink ignored pins from before a restart

**Found by.** An independent test of the core.

**How it showed.** A shrink committed and freed nothing.

**Cause.** The wait for pins counted only the slots of the current start.

**Fix.** It counts inherited pins too, by the pid of their holder. A first version only refused such a shrink, although the default pin action promises a kill. The supervisor now
opens a pidfd, and kills only if that pid still holds a pin and its liveness lock in the old memory afterwards, so a reused pid is safe.

**Tests.** `test_pins_from_before_a_restart_count_against_a_shrink` and `test_shrink_kills_the_holder_of_pins_from_before_a_restart`.
