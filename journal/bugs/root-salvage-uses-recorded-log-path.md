# `salvage` by root replaced a file at the path in the manifest

**Found by.** An independent test of the fix for links that mislead root, while that was half applied.

**How it showed.** Root's own file `wal` was renamed, and the directory's owner got a new one in its place.

**Cause.** The manifest's owner chooses the log directory, and `salvage` did not check it.

**Fix.** `salvage` and every start call `check_recorded_path`.

**Test.** `test_salvage_keeps_a_file_of_root_at_the_recorded_path`.
