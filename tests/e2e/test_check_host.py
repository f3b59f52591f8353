"""pagepool check-host, on this host and under reduced limits."""

import json
import os
import re
import resource
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from harness.binaries import REPOSITORY_DIRECTORY, run_cli
from harness.container import Container
from harness.log_file import SMALL_LOG_OPTIONS
from harness.loop_device import mount_image
from harness.pages import write_pages
from harness.processes import disable_transparent_huge_pages
from harness.wait import wait_until


def check_host(directory, *arguments, pool_size="64MiB", **options):
    arguments = ["--data-dir", directory, "--pool-size", pool_size, "--json", *arguments]
    return json.loads(run_cli("check-host", *arguments, **options).stdout)


def limit_resource(name, value):
    def apply_limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(name, (value, value))

    return apply_limit


def test_small_pool_passes_and_leaves_no_file(tmp_path):
    output = run_cli("check-host", "--pool-size", "64MiB", cwd=tmp_path).stdout
    assert "durable writes of 8 KiB" in output
    assert "failed" not in output
    assert list(tmp_path.iterdir()) == []


def test_pool_larger_than_memory_fails(tmp_path):
    report = check_host(tmp_path, "--max-pool-size", "4TiB", pool_size="4TiB", expected_exit_code=1)
    assert [name for name in report if report[name]["outcome"] == "failed"] == ["memory"]
    assert "request a smaller size" in report["memory"]["message"]


@pytest.mark.parametrize(
    ("limit", "value", "name", "outcome", "remedy"),
    [
        (resource.RLIMIT_NOFILE, 256, "descriptors", "failed", "LimitNOFILE"),
        (resource.RLIMIT_MEMLOCK, 65536, "locked_memory", "warning", "LimitMEMLOCK"),
        (resource.RLIMIT_AS, 16 << 30, "shared_memory", "failed", "ulimit -v"),
        (resource.RLIMIT_FSIZE, 65536, "sync_latency", "failed", "disk space"),
    ],
)
def test_low_limit_is_reported_with_its_remedy(tmp_path, limit, value, name, outcome, remedy):
    report = check_host(
        tmp_path,
        "--processes=100",
        preexec_fn=limit_resource(limit, value),
        expected_exit_code=int(outcome == "failed"),
    )
    assert report[name]["outcome"] == outcome
    assert remedy in report[name]["remedy"]


def test_disabled_transparent_huge_pages_are_detected(tmp_path):
    report = check_host(tmp_path, preexec_fn=disable_transparent_huge_pages)
    check = report["huge_pages"]
    assert check["outcome"] == ("ok" if check["message"] == "hugetlb pages" else "warning")


def test_missing_hugetlb_pages_fail_if_they_are_requested(tmp_path):
    report = check_host(tmp_path, "--huge-pages=hugetlb", pool_size="1TiB", expected_exit_code=1)
    assert report["huge_pages"]["outcome"] == "failed"
    assert "vm.nr_hugepages" in report["huge_pages"]["message"]


def test_disk_with_too_few_queues_is_reported(tmp_path):
    with mount_image(tmp_path / "disk.img", "16M", tmp_path / "disk"):
        device = (tmp_path / "disk").stat().st_dev
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/queue/rq_affinity")
        cpu_count = len(os.sched_getaffinity(0))
        for affinity in ("2", "1"):
            path.write_text(affinity)
            check = check_host(tmp_path / "disk")["disk_queues"]
            assert check["message"] == f"1 for {cpu_count} CPUs, with rq_affinity={affinity}"
            assert check["outcome"] == ("warning" if affinity == "1" and cpu_count > 8 else "ok")


def test_missing_directory_fails_and_is_not_created(tmp_path):
    report = check_host(tmp_path / "missing", expected_exit_code=1)
    assert "No such file or directory" in report["direct_io"]["message"]
    assert list(tmp_path.iterdir()) == []


def test_data_directory_on_tmpfs_fails():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        report = check_host(directory, expected_exit_code=1)
    # Only newer kernels accept O_DIRECT on tmpfs.
    assert report.get("sync_latency", report["direct_io"])["outcome"] == "failed"


def test_witness_file_must_be_on_another_file_system(tmp_path):
    for witness_path, outcome in [(tmp_path / "witness", "warning"), ("/dev/shm/witness", "ok")]:
        report = check_host(tmp_path, "--witness-file", witness_path)
        assert report["witness_file"]["outcome"] == outcome


@pytest.mark.parametrize("shared_flush", ["auto", "on", "off"])
@pytest.mark.parametrize("is_beside_data", [False, True])
def test_commit_cycle_is_that_of_the_server(tmp_path, start_server, is_beside_data, shared_flush):
    disk = tmp_path / "disk"
    options = {"state_dir": (disk if is_beside_data else tmp_path) / "state"}
    options["shared_flush"] = shared_flush
    with mount_image(tmp_path / "disk.img", "256M", disk, options=["-b4096"]):
        (disk / "data").mkdir()
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        report = check_host(disk / "data", *flags)
        assert not options["state_dir"].exists()
        cycle = report["commit_cycle"]["message"].partition(":")[0]
        server = start_server(data_dir=disk / "data", **SMALL_LOG_OPTIONS | options)
        wait_until(lambda: len(server.list_host_witness_files()) == 2, "the copy of the witness")
        wait_until(lambda: server.get_status()["commit_cycle"] == cycle, cycle)
        server.stop()
    if shared_flush == "off":
        assert cycle == "separate_syncs"
    elif shared_flush == "on":
        assert cycle == ("shared_flush" if is_beside_data else "separate_witness")
    assert report["state_rollback"]["outcome"] == ("warning" if is_beside_data else "ok")


def test_separate_witness_file_ends_the_warning_about_a_rollback(tmp_path):
    (tmp_path / "data").mkdir()
    for witness_path, outcome in [(tmp_path / "witness", "warning"), ("/dev/shm/witness", "ok")]:
        flags = "--state-dir", tmp_path / "state", "--witness-file", witness_path
        assert check_host(tmp_path / "data", *flags)["state_rollback"]["outcome"] == outcome


@pytest.mark.parametrize(
    ("state_directory", "outcome", "message"),
    [
        ("/var/lib/state", "ok", "outlasts a reboot"),
        ("/var/tmp/state", "warning", "is temporary"),
        ("/dev/shm/state", "warning", "tmpfs"),
        ("/dev/null/state", "warning", "Not a directory"),
        ("/var/lib/read_only/state", "warning", "Read-only"),
    ],
)
def test_state_directory_must_be_usable_and_lasting(tmp_path, state_directory, outcome, message):
    container = Container(tmp_path / "container")
    disk = tmp_path / "disk"  # tmp_path may be on overlayfs.
    container.mounts = {"/var/lib": disk, "/var/lib/read_only": disk, "/var/tmp": disk}
    container.read_only_paths.append("/var/lib/read_only")
    flags = "--pool-size=64MiB", "--json", "--data-dir", tmp_path, "--state-dir", state_directory
    with mount_image(tmp_path / "disk.img", "16M", disk):
        (disk / "read_only").mkdir()
        check = json.loads(container.run_cli("check-host", *flags).stdout)["state_dir"]
    assert (check["outcome"], message in check["message"]) == (outcome, True)
    assert outcome == "ok" or "--state-dir" in check["remedy"]


def test_slow_state_directory_is_reported(tmp_path, file_system):
    file_system.add_rule("sync", "/*", "delay", 400, count=None)
    check = check_host(tmp_path, "--state-dir", file_system.mount_directory)["state_latency"]
    assert check["outcome"] == "warning"
    assert "faster or idle disk" in check["remedy"]
    assert list(file_system.mount_directory.iterdir()) == []


@pytest.mark.parametrize(
    "argument", ["--processes=0", "--processes=5000000000", "--pool-size=1MiB", "--workers=0"]
)
def test_value_outside_its_range_is_a_usage_error(argument):
    result = run_cli("check-host", argument, expected_exit_code=2)
    assert argument.split("=")[0] in result.stderr


def test_production_host_is_sized_as_the_manual_says(tmp_path):
    manual = (REPOSITORY_DIRECTORY / "docs/capacity.md").read_text()
    arguments = re.search(r"\$ pagepool (check-host .*)", manual)[1].split()
    output = run_cli(*arguments, cwd=tmp_path, expected_exit_code=None).stdout
    expected_lines = re.findall(r"^ok +([^;\n]+)", manual, re.M)
    assert len(expected_lines) == 4
    assert [line for line in expected_lines if line not in output] == []


@pytest.mark.parametrize(
    ("arguments", "name", "outcome"),
    [
        ("--data-size=64MiB --wal-size=64MiB", "disk_space", "ok"),
        ("--data-size=64MiB --wal-size=64MiB", "total_memory", "ok"),
        ("--data-size=64MiB --wal-size=64MiB --write-rate=1000", "wal_size", "warning"),
        ("--data-size=8000TiB", "disk_space", "failed"),
        ("--data-size=8000TiB", "total_memory", "failed"),
    ],
)
def test_data_size_adds_capacity_checks(tmp_path, arguments, name, outcome):
    report = check_host(tmp_path, *arguments.split(), expected_exit_code=int(outcome == "failed"))
    assert report[name]["outcome"] == outcome


def test_disk_without_room_for_the_spare_space_warns(tmp_path):
    data_bytes = shutil.disk_usage(tmp_path).free // 2
    options = ["--data-size", data_bytes, "--wal-size=64MiB", "--spare-size=1TiB"]
    expected = "warning" if data_bytes < 1 << 40 else "ok"
    assert check_host(tmp_path, *options)["disk_space"]["outcome"] == expected


@pytest.mark.parametrize(
    "arguments",
    ["--write-rate=1", "--data-size=1G --page-size=0", f"--data-size=1G --write-rate={1 << 60}"],
)
def test_invalid_capacity_option_is_a_usage_error(arguments):
    run_cli("check-host", *arguments.split(), expected_exit_code=2)


def test_locked_memory_covers_the_rings_of_a_server_whose_workers_have_missed(
    start_server, tmp_path
):
    def get_ring_bytes(pid):
        maps = Path(f"/proc/{pid}/maps").read_text()
        return sum(
            int(end, 16) - int(start, 16)
            for start, end in re.findall(r"^(\w+)-(\w+).*io_uring", maps, re.M)
        )

    def get_estimate_bytes(process_count):
        report = check_host(tmp_path, "--processes", process_count)
        return int(re.search(r"lock (\d+) KiB", report["locked_memory"]["message"])[1]) * 1024

    server = start_server(workers=1, pool_size="64MiB", io_backend="io_uring")
    client = server.connect()
    for first_page_number in range(0, 10_000, 1000):
        write_pages(client, range(first_page_number, first_page_number + 1000), 1)
    client.execute_command("PAGE.SCAN", "main", 0, 3000)
    worker_bytes = get_ring_bytes(*server.get_pids("worker"))
    assert 0 < worker_bytes <= get_estimate_bytes(2) - get_estimate_bytes(1)
    assert sum(map(get_ring_bytes, server.get_pids())) <= get_estimate_bytes(1)
