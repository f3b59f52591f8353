# A committed resize's request id was forgotten

**Found by.** An independent review of the stated limits.

**How it showed.** After a crash between the commit and the history write, and a start with another `--pool-size`, the repeated request
resized again.

**Cause.** That start replaced the manifest's only copy of the id.

**Fix.** It first adds the missing history entry. If the history cannot be written it warns and starts, because that file must prevent no
start.

**Test.** `test_request_id_survives_a_crash_and_a_start_with_another_size`.
