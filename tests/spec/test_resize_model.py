"""Checks the resize and pin models exhaustively with Spin, and shows that it finds planted bugs."""

import re

import pytest

from harness.spin import assert_verified, check_model

BARRIER_MODES = ["CONCURRENT", "BLOCKING"]


@pytest.mark.parametrize("mode", BARRIER_MODES)
@pytest.mark.parametrize(
    "bounds",
    ["SLOT_COUNT=1 RESIZE_COUNT=3 FAULT_COUNT=4", "SLOT_COUNT=2 RESIZE_COUNT=1 FAULT_COUNT=1"],
)
def test_protocol_is_safe(tmp_path, mode, bounds):
    assert_verified(check_model(tmp_path, mode, *bounds.split()))


@pytest.mark.parametrize("mode", BARRIER_MODES)
def test_every_resize_ends(tmp_path, mode):
    assert_verified(check_model(tmp_path, mode, checks_liveness=True))


@pytest.mark.parametrize("mode", BARRIER_MODES)
@pytest.mark.parametrize(
    "mutant", ["WITHOUT_JOIN_FENCE", "WITHOUT_STEP_FENCE", "WITHOUT_SECOND_BARRIER"]
)
def test_mutant_lets_a_process_serve_from_an_old_generation(tmp_path, mode, mutant):
    report = check_model(tmp_path, mode, mutant)
    assert "assertion violated" in report
    assert "mapped_generation>=committed_generation" in report


@pytest.mark.parametrize(
    "mutant",
    ["ROLLBACK_DRAIN", "ROLLBACK_WAIT", "USABLE_SIZE_BEFORE_LIMIT", "USABLE_SIZE_IN_TAKEOVER"],
)
def test_mutant_of_a_serving_grow_releases_a_usable_frame(tmp_path, mutant):
    report = check_model(tmp_path, f"WITHOUT_{mutant}")
    assert re.search(r"assertion violated.*(is_populated|frame_state!=)", report)


def test_mutant_without_a_watchdog_never_ends_a_resize(tmp_path):
    assert "acceptance cycle (at depth" in check_model(
        tmp_path, "WITHOUT_WATCHDOG", checks_liveness=True
    )


def test_pinned_frame_outlives_resizes(tmp_path):
    assert_verified(check_model(tmp_path, model_name="pins"))


@pytest.mark.parametrize(
    ("mutant", "condition"),
    [
        ("WITHOUT_RETAINED_MAPPING", "is_mapped"),
        ("WITHOUT_RELEASE_SCAN", "is_allocated|is_overwritten"),
        ("WITHOUT_PIN_RESTORATION", "is_overwritten"),
        ("WITHOUT_RETAINED_RECORD", "is_retained"),
        ("WITHOUT_STEP_WAIT", "is_usable"),
    ],
)
def test_mutant_of_the_pin_model_is_found(tmp_path, mutant, condition):
    report = check_model(tmp_path, mutant, model_name="pins")
    assert re.search(rf"assertion violated.*({condition})", report)
