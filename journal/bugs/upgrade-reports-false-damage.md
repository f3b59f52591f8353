# The upgrade reported damage after a recent truncation

**Found by** an independent test of the upgrade.

**Symptom.** With over 13 volumes, the first start warned of damaged checksum records, although none was.

**Cause.** The search for adopted volumes reads the checksum files before the log's volume records are applied.

**Fix.** It reports no damage. Recovery follows it, and does.

**Test.** `test_search_for_adopted_volumes_takes_no_truncation_for_damage` in `tests/e2e/test_old_page_records.py`.
