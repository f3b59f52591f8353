"""`fleet soak` on real instances, and `fleet verdict` on edited copies of its reports."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from e2e.local_fleet import start_fleet
from harness.binaries import REPOSITORY_DIRECTORY, query_json, run_cli

LOAD_OPTIONS = ["--data-size=8MiB", "--read-rate=500", "--write-rate=100", "--warmup=300ms"]
RESIZE_OPTIONS = ["--resizes=2", "--large-pool=128MiB", "--resize-interval=1s", "--control=0"]


@pytest.fixture(scope="module")
def verdict(tmp_path_factory):
    directory = tmp_path_factory.mktemp("soak")
    with start_fleet(directory, 2) as fleet:
        options = ["--hosts", fleet.hosts_path, "--output-dir", directory / "reports", "--json"]
        return json.loads(
            run_cli("fleet", "soak", *options, "--", *LOAD_OPTIONS, *RESIZE_OPTIONS).stdout
        )


@pytest.fixture
def report_paths(verdict):
    return [Path(host["report"]) for host in verdict["hosts"]]


def list_promises(verdict, expected_verdict):
    return [row["promise"] for row in verdict["promises"] if row["verdict"] == expected_verdict]


def test_soak_adds_up_the_checks_of_every_host(verdict, report_paths):
    assert list_promises(verdict, "held") == ["P1", "P2", "P3", "P4", "P5"]
    assert (verdict["resize_count"], verdict["shrink_count"]) == (4, 2)
    assert verdict["read_back_page_count"] == 2 * 1024
    assert query_json("fleet", "verdict", *report_paths) == verdict


@pytest.mark.parametrize(
    ("field", "expected_promises"),
    [
        ("lost", ["P1"]),
        ("status", ["P2", "P5"]),
        ("torn", ["P3"]),
        ("stale", ["P3"]),
        ("misplaced", ["P3"]),
        ("failed_request_count", ["P4"]),
        ("slow_request_count", ["P4"]),
    ],
)
def test_one_violation_on_one_host_breaks_its_promise(
    report_paths, tmp_path, field, expected_promises
):
    edited_path = tmp_path / "edited.json"
    edited_path.write_text(report_paths[1].read_text().replace(f'"{field}":0', f'"{field}":1'))
    verdict = query_json("fleet", "verdict", report_paths[0], edited_path, expected_exit_code=1)
    assert list_promises(verdict, "violated") == expected_promises
    assert [host["outcome"] for host in verdict["hosts"]] == ["passed", "violated"]


def test_unusable_report_makes_every_promise_inconclusive(report_paths, tmp_path):
    text = report_paths[1].read_text()
    (tmp_path / "truncated.json").write_text(text[:1000])
    (tmp_path / "unfinished.json").write_text(text.replace('"error":null', '"error":"interrupted"'))
    for path in [*tmp_path.iterdir(), tmp_path / "missing.json", report_paths[0]]:
        verdict = query_json("fleet", "verdict", report_paths[0], path, expected_exit_code=1)
        assert len(list_promises(verdict, "inconclusive")) == 5, path


def test_unreachable_host_fails_the_soak_and_its_output_is_never_overwritten(tmp_path):
    (tmp_path / "hosts.txt").write_text(f"{tmp_path}/missing.sock")
    arguments = [
        "fleet",
        "soak",
        "--hosts",
        tmp_path / "hosts.txt",
        "--output-dir",
        tmp_path / "output",
    ]
    result = run_cli(*arguments, expected_exit_code=1)
    assert "cannot connect" in result.stderr
    assert "inconclusive" in result.stdout
    assert "is not empty" in run_cli(*arguments, expected_exit_code=1).stderr


def test_plot_shows_the_verdict(verdict, tmp_path):
    command = [sys.executable, REPOSITORY_DIRECTORY / "tools/plot_soak.py", "-", tmp_path / "a.svg"]
    subprocess.run(command, input=json.dumps(verdict).encode(), check=True)
    assert "2 hosts, 4 resizes: P1 held" in (tmp_path / "a.svg").read_text()
