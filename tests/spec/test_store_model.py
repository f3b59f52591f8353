"""Checks the models of the log-structured store, and that they need each rule of its format."""

import pytest

from harness.spin import assert_verified, check_model

# Each mutant runs within the bounds of one of these searches, or below them.
THREE_FAULTS = "FAULT_COUNT=3 COMMIT_COUNT=2"
DROPPED_LEAF = "WITHOUT_LEAF_READ_BACK ALLOW_DETECTED_DAMAGE COMMIT_COUNT=3"

# The start of the assertion that a mutant violates, as Spin prints it.
LOST_AFTER_START = "is_intact"
LOST_WHILE_SERVING = "(item==(32+published_version))"
STALE_AFTER_START = "!(is_stale)"
STORED_MAP_IS_WRONG = "((segment_state["
MISS_READS_OTHER_BYTES = "(read_contents==read_version)"
MISS_IS_STALE = "(allowed_versions&"
START_IS_REFUSED = "((( ((tag[slot_segment]==slot_generation))"
PUBLISHED_BATCH_IS_LOST = "((phase!="
ABANDONED_BATCH_RETURNS = "((batch[slot_segment]==0)"
WRITES_STOP = "((request_size==0)"
BACKUP_IS_STALE = "(backup_contents==version)"


def check_store_model(directory, model, definitions):
    return check_model(directory, *definitions.split(), model_name=f"store_{model}")


def assert_violated(report, condition):
    assert "errors: 1" in report
    assert report.partition("assertion violated ")[2].lstrip().startswith(condition)


@pytest.mark.parametrize(
    ("model", "definitions"),
    [
        ("device", "FAULT_COUNT=2 COMMIT_COUNT=4"),
        ("device", "FAULT_COUNT=1 COMMIT_COUNT=6"),
        ("device", THREE_FAULTS),
        ("map", "MAX_LSN=3 SEGMENT_COUNT=2"),
        ("map", "MAX_LSN=2 SEGMENT_COUNT=3"),
        ("log", ""),
        ("space", ""),
        ("space", "OVERFULL"),
        ("backup", ""),
    ],
)
def test_store_keeps_its_invariants(tmp_path, model, definitions):
    assert_verified(check_store_model(tmp_path, model, definitions))


def test_older_leaf_is_an_error_and_never_a_stale_page(tmp_path):
    assert_verified(check_store_model(tmp_path, "device", DROPPED_LEAF))


@pytest.mark.parametrize(
    ("model", "definitions", "condition"),
    [
        ("device", "FORBID_WRITE_INTO_FREE_SEGMENT", "!(((block==0)"),
        ("device", "FORBID_OUTDATED_ROOT_WRITE", "!((roots[4].sequence<"),
        ("device", "FORBID_RECOVERY_AFTER_REUSE", "!((((location==0)"),
        ("map", "FORBID_MOVE_BACK_DURING_MISS", "!((((read_contents==7)"),
        ("map", "FORBID_TRUNCATION_DURING_MOVE", "!(((copy.segment!=7)"),
        ("map", "FORBID_LOAD_AFTER_SEALED_WRITE", "!(((entry==sealed_lsn)"),
        ("log", "FORBID_LATE_ABANDONED_WRITE", "!(((phase=="),
        ("space", "FORBID_START_OF_FULL_STORE OVERFULL", "!((((free_count<="),
        ("backup", "FORBID_MOVE_BEHIND_BACKUP", "!((is_missing"),
    ],
)
def test_model_reaches_state(tmp_path, model, definitions, condition):
    assert_violated(check_store_model(tmp_path, model, definitions), condition)


@pytest.mark.parametrize(
    ("definitions", "condition"),
    [
        (f"WITHOUT_LEAF_CHECKSUM {DROPPED_LEAF}", STALE_AFTER_START),
        ("WITHOUT_LEAF_READ_BACK", LOST_AFTER_START),
        ("WITHOUT_LEAF_OUT_OF_PLACE", LOST_AFTER_START),
        ("WITHOUT_JOURNAL_READ_BACK", LOST_AFTER_START),
        ("WITHOUT_COPY_READ_BACK EXCLUDE_DROPPED_WRITES", LOST_WHILE_SERVING),
        ("WITHOUT_LOG_READ_BACK", LOST_WHILE_SERVING),
        (f"WITHOUT_SECOND_READ_BACK {THREE_FAULTS}", LOST_WHILE_SERVING),
        ("WITHOUT_SYNC_BEFORE_READ_BACK", LOST_WHILE_SERVING),
        ("WITHOUT_ROOT_SYNC", LOST_AFTER_START),
        ("WITHOUT_ROOT_READ_BACK", LOST_AFTER_START),
        ("WITHOUT_ROOT_LOCK", LOST_AFTER_START),
        ("WITHOUT_COMMIT_RECORD", LOST_WHILE_SERVING),
        ("WITHOUT_COMMIT_AT_START", LOST_AFTER_START),
        (f"WITHOUT_WAIT_AT_START {THREE_FAULTS}", LOST_AFTER_START),
        ("WITHOUT_FREE_AFTER_COMMIT", LOST_WHILE_SERVING),
        ("WITHOUT_LOG_WRITER_LOCK", LOST_WHILE_SERVING),
        ("WITHOUT_CHECKPOINTER_LOCK", LOST_WHILE_SERVING),
        ("WITHOUT_RECORD_VERIFICATION", LOST_WHILE_SERVING),
        ("WITHOUT_KEEPING_UNREADABLE_RECORDS", LOST_AFTER_START),
    ],
)
def test_mutant_loses_a_page_on_a_faulty_device(tmp_path, definitions, condition):
    assert_violated(check_store_model(tmp_path, "device", definitions), condition)


@pytest.mark.parametrize(
    ("rule", "condition"),
    [
        ("SECOND_LOOKUP", MISS_READS_OTHER_BYTES),
        ("GENERATION_CHECK", MISS_READS_OTHER_BYTES),
        ("VERSION_CHECK", MISS_READS_OTHER_BYTES),
        ("LOCATION_BEFORE_TAIL", MISS_READS_OTHER_BYTES),
        ("LOCATION_BEFORE_GENERATION", MISS_READS_OTHER_BYTES),
        ("COMMIT_COMPLETION", STORED_MAP_IS_WRONG),
        ("SEALED_VICTIM", STORED_MAP_IS_WRONG),
        ("MOVE_VALIDATION", MISS_IS_STALE),
        ("COVERED_SEQUENCE", STORED_MAP_IS_WRONG),
        ("UNLOADED_ENTRY", MISS_IS_STALE),
        ("LOAD_BEFORE_MISS", MISS_READS_OTHER_BYTES),
        ("LOAD_BEFORE_CLEANING", STORED_MAP_IS_WRONG),
        ("JOURNAL_IN_LOAD", STORED_MAP_IS_WRONG),
        ("DIRECTORY_RECHECK", STORED_MAP_IS_WRONG),
        ("COMPARE_AND_SWAP_IN_LOAD", MISS_READS_OTHER_BYTES),
        ("TRUNCATIONS_IN_LOAD", MISS_READS_OTHER_BYTES),
        ("JOURNALED_TRUNCATION", MISS_IS_STALE),
        ("TRUNCATION_BEFORE_SEALING", MISS_READS_OTHER_BYTES),
        ("LOCATION_UNTIL_SEALED", STORED_MAP_IS_WRONG),
        ("SEALED_TRUNCATION_IN_MEMORY", MISS_IS_STALE),
    ],
)
def test_mutant_breaks_a_miss_or_the_stored_map(tmp_path, rule, condition):
    assert_violated(check_store_model(tmp_path, "map", f"WITHOUT_{rule}"), condition)


@pytest.mark.parametrize(
    ("rule", "condition"),
    [
        ("LOWERING_WITNESS", START_IS_REFUSED),
        ("LOWERING_COMMIT_RECORD", START_IS_REFUSED),
        ("LOWERING_BY_SUCCESSOR", START_IS_REFUSED),
        ("SEGMENT_REPLACEMENT", PUBLISHED_BATCH_IS_LOST),
        ("SLOT_TAG", ABANDONED_BATCH_RETURNS),
    ],
)
def test_mutant_breaks_the_log_after_an_abandoned_batch(tmp_path, rule, condition):
    assert_violated(check_store_model(tmp_path, "log", f"WITHOUT_{rule}"), condition)


@pytest.mark.parametrize(
    "definitions",
    [
        "WITHOUT_BATCH_FITTING_SLOT",
        "WITHOUT_PLAIN_FALLBACK",
        "WITHOUT_RESERVE_WHILE_LOADING",
        "WITHOUT_SPARE_MINIMUM",
        "WITHOUT_MAP_RESERVE",
        "WITHOUT_CLEANER_RESERVE",
        "WITHOUT_CONTROL_RESERVE OVERFULL",
    ],
)
def test_mutant_stops_the_writers(tmp_path, definitions):
    assert_violated(check_store_model(tmp_path, "space", definitions), WRITES_STOP)


@pytest.mark.parametrize("rule", ["DIFFERENCE", "COMPLETENESS_CHECK"])
def test_mutant_leaves_an_old_page_in_a_backup(tmp_path, rule):
    assert_violated(check_store_model(tmp_path, "backup", f"WITHOUT_{rule}"), BACKUP_IS_STALE)
