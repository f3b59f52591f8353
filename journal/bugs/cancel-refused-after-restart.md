# A resize was invisible directly after a restart

**Found by.** Independent tests of the core and of RESP clients.

**How it showed.** The status had no resize and `POOL.CANCEL` was refused, but the grow then committed. A second restart dropped it.

**Cause.** Until the history was read, the resumed resize existed only as a mailbox request.

**Fix.** The supervisor publishes it before any process starts. The status, the next hand-over and the coordinator use that copy until the
coordinator has taken the request, and other requests wait behind it. It is no longer refused if the history takes over 5 s. A start also
waits up to 500 ms for the history, so that `POOL.HISTORY` is complete. This changes the shared-memory layout.

**Test.** `test_resize_is_visible_through_two_restarts_and_can_be_cancelled`.
