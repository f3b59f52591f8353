# A socket with a hard link ended the server in a restart

**Found by.** An independent test of the fix for `--socket-group`, which caused it. No release has it.

**How it showed.** The restart passed its check, and the new supervisor exited.

**Cause.** The start refused to set the group of a linked socket, even an unchanged one, and the check did not know that.

**Fix.** Only a change is refused, and the check uses the same function.

**Test.** `test_linked_socket_refuses_only_a_change_of_its_group`.
