# A pinned page became zeros after more than 128 starts

**Found by** independent tests of the core and of the library.

**Symptom.** With processes attached to over 128 earlier starts, the next stop erased a pinned page.

**Cause.** A start forgot the oldest starts with their pins, but kept newer ones that named the same chunks.

**Fix.** It forgets all of them, after it has freed their chunks and reported the end of the log. Clearing the chunk ids of the remaining starts would not be safe against a kill halfway.

**Test.** `test_pin_survives_more_starts_than_a_takeover_tracks`.
