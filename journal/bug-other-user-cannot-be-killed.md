# The packaged unit could not kill another user's stalled process

**Found by** a review of the stated limits.

**Symptom.** Every shrink rolled back with `kill_not_permitted`.

**Cause.** The unit has no `CAP_KILL`, because clients can write the memory of the server, and could so signal any process.

**Fix.** If the supervisor may not signal a process that attaches, its reply has one more pipe. The library makes its own process that pipe's owner with `F_SETOWN`, and closes it.
To kill, the supervisor sets `F_SETSIG` and `O_ASYNC` and writes a byte. The kernel checks that signal against the credentials of the `F_SETOWN`, so nobody gains a permission that the client lacked.
Such a handle costs one more descriptor. A kill is still denied if the process has changed its user since it attached, or has only pins from before a restart and has made no call since.

**Test.** `test_server_without_capabilities_kills_a_stalled_process_of_another_user` and the test after it.
