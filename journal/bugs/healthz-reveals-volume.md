# `/healthz` revealed a volume's name and path

**Found by.** An independent test of access control.

**How it showed.** After a volume's file was removed, the reply named both, without a password.

**Cause.** It returned the file monitor's message.

**Fix.** It refers to `file_error` in the status. The helper of `test_file_changes.py` required the message in that reply; it now requires
it in the status within the same time, and still requires the 503.

**Test.** `test_health_check_names_no_volume_or_path`.
