"""Checks the model of the planned replication protocol, and that it needs each of its rules."""

import pytest

from harness.spin import assert_verified, check_model


@pytest.mark.parametrize("bound", ["MAX_TERM=3", "LOG_CAPACITY=2", "CRASH_COUNT=2"])
def test_every_answer_includes_all_earlier_ones(tmp_path, bound):
    assert_verified(check_model(tmp_path, bound, model_name="group"))


def test_model_reaches_a_failover_after_a_write_and_a_rolled_back_disk(tmp_path):
    report = check_model(tmp_path, "FORBID_FAILOVER", model_name="group")
    assert "assertion violated (((terms[member]<2)" in report


@pytest.mark.parametrize(
    "rule",
    [
        "LEASE",
        "GRACE_PERIOD",
        "LOG_COMPARISON",
        "WAIT_BEFORE_ADDITION",
        "REMOVAL_CONFIRMATION",
        "GRACE_PERIOD_AT_START",
        "TERM_FROM_ETCD",
        "CLAIM_RESOLUTION",
    ],
)
def test_mutant_loses_a_write_or_serves_a_stale_page(tmp_path, rule):
    report = check_model(tmp_path, f"WITHOUT_{rule}", model_name="group")
    assert "assertion violated ((logs[member]&" in report


def test_no_restored_key_or_disk_gives_an_old_page(tmp_path):
    assert_verified(check_model(tmp_path, model_name="group_restore"))


def test_in_sync_members_serve_after_a_restart_with_etcd(tmp_path):
    report = check_model(tmp_path, "FORBID_RESTART", model_name="group_restore")
    assert "assertion violated (((claim_count==0)" in report


@pytest.mark.parametrize(
    ("rule", "change_count"),
    [("DISK_STATE", 3), ("WITNESS_CHECK", 3), ("EMPTY_DISK_CHECK", 3), ("ADMISSION_CHECK", 4)],
)
def test_mutant_serves_an_old_page_after_a_restore(tmp_path, rule, change_count):
    definitions = f"WITHOUT_{rule}", f"MAX_CONFIGURATION={change_count}"
    report = check_model(tmp_path, *definitions, model_name="group_restore")
    assert "assertion violated (versions[member]==newest_version)" in report
