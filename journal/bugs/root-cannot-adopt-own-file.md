# Root could not adopt its own file for another user

**Found by.** An independent test of the fix for links that mislead root, while that was half applied. No release has it.

**How it showed.** `volume adopt` refused the hard link that it had just created.

**Cause.** A file of root with a second link in the owner's directory looks like one that the owner linked.

**Fix.** The adoption opens its input before linking it, and changes the owner only of that same file.

**Test.** `test_commands_run_by_root_leave_files_to_the_owner_of_the_directory`.
