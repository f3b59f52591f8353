# A discarded reply kept its memory

**Found by.** An independent test of RESP clients.

**How it showed.** `MULTI`, a large `ECHO` and `DISCARD` left 16 MiB per connection, outside the budget.

**Cause.** A queued command is validated by writing its reply, and the buffer's size was recorded only after that was removed.

**Fix.** `Request::discard_output` records the size first.

**Test.** `test_discarded_reply_frees_its_memory`.
