# A symbolic link in `--data-dir` that was changed to an older copy bypassed the host's witness

**Found by** an independent test of the start. The same command line on the same host served old pages.

**Cause.** The witness was named after the resolved path only.

**Fix.** Each witness file gets a hard link that is named after the path as configured, and readers take the newest record under both names. A restored
directory has a higher epoch, so changing the link to it still works. The first version missed `backup`, as another independent test showed.

**Test.** `test_link_that_is_changed_to_an_older_copy_is_refused` in tests/e2e/test_host_witness.py.
