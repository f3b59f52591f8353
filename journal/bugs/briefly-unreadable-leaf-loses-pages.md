# A leaf that was unreadable during one start lost its pages

**Effect.** With segments, 63 cold pages were damaged for good, although no stored byte had been.

**Cause.** The loader gave the pages version 2 and no location, but the stored leaf was intact. The cleaner freed their segments, and write-back
later read the leaf and kept its locations.

**Fix.** Such a leaf is read again at growing intervals, and before the cleaner passes one of its records. A successful read restores its pages, also for clients.
A leaf that is still unreadable then, or when write-back needs it, counts as lost: waiting for it would stop the cleaner.

**Test.** `LeafThatBecomesReadableIsRepairedExceptForNewerPages`, `test_leaves_that_were_unreadable_for_one_start_lose_no_page`.
