# A restart accepted group options with which the start failed

**Found by.** Independent tests of RESP clients and of failover.

**How it showed.** Adding `group` ended the server. A missing `--peer-ca-file` left a member that served nothing.

**Cause.** Only the start checked the directory's membership, and only the replicator loaded the file.

**Fix.** The start and the restart's check share `check_member_directory`, and the validation of the options loads the file.

**Test.** `test_option_that_joins_a_group_is_checked`, `test_peer_ca_file_is_checked`.
