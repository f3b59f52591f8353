# A server run by root could not restore a removed log

**Found by.** An independent test of the fix for links that mislead root, which caused it. No release has it.

**How it showed.** In another user's directory, the monitor failed to open `/proc/self/fd/N`, and a stop then lost the writes.

**Cause.** The checked resolution followed the text of that link, which ends in `(deleted)`.

**Fix.** The kernel follows links on procfs. The owner of the result is checked as before.

**Test.** `test_server_of_root_restores_a_removed_log`.
