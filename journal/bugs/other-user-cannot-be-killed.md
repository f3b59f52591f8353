# The packaged unit could not kill another user's stalled process

**Found by** a review of the stated limits.

**Symptom.** Every shrink rolled back with `kill_not_permitted`.

**Cause.** The unit has no `CAP_KILL`, because clients can write the memory of the server, and could so signal any process.

**Fix.** If the supervisor may not signal a process that attaches, its reply has one more pipe. The library makes its own process that pipe's owner with `F_SETOWN`, and closes it.
To kill, the supervisor sets `F_SETSIG` and `O_ASYNC` and writes a byte. The kernel checks that signal against the credentials of the `F_SETOWN`, so nobody gains a permission that the client lacked.
Such a handle costs one more descriptor.

**Open.** A kill is denied, and the shrink rolls back, if the process has changed its real and saved user id since it attached. The kernel then accepts neither the server's credentials nor those of the `F_SETOWN`, unless they were root's and the server had sent the pipe.
Renewing the owner would need a system call in every hit. The same holds with `--pin-timeout-action kill` for a process that has only pins from before a restart and has made no call since.

**Tests.** `test_server_without_capabilities_kills_a_stalled_process_of_another_user`, `test_shrink_rolls_back_if_it_may_not_kill_that_holder`, and the expected failure `test_server_without_capabilities_kills_a_process_that_changed_its_user`.
