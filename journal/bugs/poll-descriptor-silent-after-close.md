# The poll descriptor stayed unreadable after the other descriptors were closed

**Found by** an independent random load of the library.

**Symptom.** A completion was pending, but the event loop never woke, also after another `pagepool_get_poll_descriptor`.

**Cause.** The closed timer counted as expired, so it was never set, and therefore never verified.

**Fix.** `pagepool_get_poll_descriptor` verifies the timer too.

**Test.** `test_poll_descriptor_is_readable_after_the_other_descriptors_were_closed`.
