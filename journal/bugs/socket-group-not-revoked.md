# A restart did not revoke `--socket-group`

**Found by.** An independent test of access control.

**How it showed.** After a restart without the option, a former member connected and wrote pages without a password.

**Cause.** The inherited socket kept its mode. Open, silent and queued connections kept their access too.

**Fix.** Each start sets the socket's mode. If the old files admit a group that is no longer configured, the new supervisor accepts the
backlog, and closes each connection without a password whose user is neither root nor its own. It reads the old group from the files, so
this also works when upgrading from 0.4.0. A user in both groups has to reconnect.

**Test.** `test_restart_revokes_the_socket_group`.
