# A resize never replied once the manifest was lost

**Found by.** An independent test of the fixes for files.

**How it showed.** After `manifest` had been replaced or renamed, a resize stayed in its commit.

**Cause.** It was admitted although its record could not be written, and a commit only moves forward.

**Fix.** Once the `file_monitor` has reported a lost file, a resize needs a readable manifest, or is refused with `manifest_lost`. One that
was admitted earlier still waits until the file is back.

**Test.** `test_resize_is_refused_without_the_manifest` in `tests/e2e/test_file_changes.py`.
