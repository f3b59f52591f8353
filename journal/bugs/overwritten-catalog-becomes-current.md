# Updates made an overwritten catalog current

**Found by** a review of the catalog.

**Symptom.** Older copies were written onto both catalog files without truncating them, while the server ran. After a further volume
operation the next start accepted them, and deleted the files of a newer volume.

**Cause.** The checkpointer loads the catalog at its first update. Its updates then raised the [count](older-catalog-deletes-volumes.md)
to that of the manifest.

**Fix.** It compares the count when it loads the catalog, and updates no older copy. Checkpoints then fail, and the next start is refused.

**Test.** `test_updates_do_not_make_an_overwritten_catalog_current` in `tests/e2e/test_older_files.py`.
