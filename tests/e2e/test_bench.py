"""`pagepool bench` against real instances, and against a RESP server with injected faults."""

import contextlib
import json
import os
import shutil
import socketserver
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.binaries import run_cli
from harness.wait import wait_until

PAGE_COUNT = 512
PAGE_CONTENTS = ["random", "database"]
SMALL_LOAD = "--data-size 4MiB --read-rate 500 --write-rate 200 --processes 4 --warmup 0"


def run_bench(flags, *arguments, exit_code=0):
    all_flags = f"{SMALL_LOAD} {flags}".split()
    result = run_cli("bench", "--json", *all_flags, *arguments, expected_exit_code=None)
    assert result.returncode == exit_code, result.stderr
    return json.loads(result.stdout) if result.stdout else result.stderr


def get_violation_kinds(report):
    return {kind for kind, count in report["violations"].items() if count}


@pytest.fixture
def run_with_own_instance(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bench")
    flags = ["--temp-dir", directory, "--wal-size=64MiB", "--large-pool=128MiB"]
    yield lambda text, *arguments, **options: run_bench(text, *flags, *arguments, **options)
    assert list(directory.iterdir()) == []


class FaultyHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        while header := self.rfile.readline():
            arguments = [self.read_bulk_string() for _ in range(int(header[1:]))]
            with self.server.lock:
                reply = self.server.run_command(*arguments)
            if reply is None:
                return
            self.wfile.write(reply)

    def read_bulk_string(self):
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]


class FaultyServer(socketserver.ThreadingTCPServer):
    """A key-value store that injects `fault` once."""

    daemon_threads = True

    def __init__(self, fault):
        super().__init__(("127.0.0.1", 0), FaultyHandler)
        self.fault = fault
        self.lock = threading.Lock()
        self.versions = {}

    def run_command(self, name, *arguments):
        if name in (b"SET", b"MSET"):
            for key, page in zip(arguments[::2], arguments[1::2], strict=True):
                self.versions.setdefault(key, []).append(page)
            return b"+OK\r\n"
        if name == b"MGET":  # The read-back.
            if self.fault == "lost":
                max(self.versions.values(), key=len).pop()
                self.fault = None
            pages = [encode_bulk_string(self.versions[key][-1]) for key in arguments]
            return b"*%d\r\n" % len(pages) + b"".join(pages)
        if name == b"GET":
            return self.read_page(self.versions[arguments[0]])
        return b"+PONG\r\n" if name == b"PING" else b"-ERR unknown command\r\n"

    def read_page(self, versions):
        page = versions[-1]
        if len(versions) > 1 and self.fault != "lost":
            fault, self.fault = self.fault, None
            match fault:
                case "torn":
                    page = page[:4096] + versions[-2][4096:]
                case "stale":
                    page = versions[-2]
                case "misplaced":
                    page = next(other[-1] for other in self.versions.values() if other != versions)
                case "slow":
                    time.sleep(2.1)
                case "error":
                    return b"-IOERR injected\r\n"
                case "disconnect":
                    return None
        return encode_bulk_string(page)


def encode_bulk_string(value):
    return b"$%d\r\n%s\r\n" % (len(value), value)


def run_with_fault(fault, exit_code=1, page_contents="random"):
    with FaultyServer(fault) as server, contextlib.ExitStack() as stack:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        stack.callback(server.shutdown)
        # Without concurrent writes, a page's previous version is never a valid reply.
        loop_flag = "" if fault == "slow" else "--closed-loop"
        flags = (
            f"--server 127.0.0.1:{server.server_address[1]} --clients 1 --duration 1 {loop_flag}"
        )
        return run_bench(flags, "--page-contents", page_contents, exit_code=exit_code)


@pytest.mark.parametrize("page_contents", PAGE_CONTENTS)
def test_correct_resp_server_passes(page_contents):
    report = run_with_fault(None, exit_code=0, page_contents=page_contents)
    assert report["configuration"]["page_contents"] == page_contents
    assert report["verified_page_count"] == PAGE_COUNT
    assert report["measurement"]["write"]["count"] > 0


@pytest.mark.parametrize("fault", ["torn", "stale", "misplaced", "lost"])
@pytest.mark.parametrize("page_contents", PAGE_CONTENTS)
def test_checker_catches_one_wrong_page(fault, page_contents):
    report = run_with_fault(fault, page_contents=page_contents)
    assert get_violation_kinds(report) == {fault}
    assert report["violations"][fault] == 1


@pytest.mark.parametrize("fault", ["error", "disconnect"])
def test_failed_request_fails_the_run(fault):
    assert run_with_fault(fault)["failed_request_count"] == 1


def test_open_loop_charges_a_stall_to_every_request_that_was_due_during_it():
    report = run_with_fault("slow")
    assert report["slowest_request_ms"] >= 2100
    assert report["slow_request_count"] > 10


@pytest.mark.parametrize("transport", ["resp", "library"])
@pytest.mark.parametrize("operation", ["read", "write", "scan"])
def test_bulk_request_counts_once(run_with_own_instance, transport, operation):
    report = run_with_own_instance(
        f"--transport {transport} --duration 2 --bulk-clients 4 --bulk-pages 32 --bulk-rate 50 "
        f"--bulk-operation {operation}"
    )
    assert 20 < report["measurement"]["bulk"]["per_second"] < 100


@pytest.mark.parametrize(
    ("transport", "page_size_kib", "bulk_operation"),
    [
        ("resp", 4, "write"),
        ("resp-unix", 8, "read"),
        ("library", 16, "write"),
        ("library-pin", 32, "scan"),
    ],
)
def test_database_pages_pass_with_concurrent_writers(
    tmp_path_factory, transport, page_size_kib, bulk_operation
):
    report = run_bench(
        f"--temp-dir {tmp_path_factory.mktemp('bench')} --wal-size {max(64, page_size_kib * 5)}MiB "
        f"--page-contents database --transport {transport} --page-size {page_size_kib}KiB "
        f"--closed-loop --zipf-exponent 2 --duration 1 --bulk-clients 1 --bulk-pages 8 "
        f"--bulk-operation {bulk_operation} --max-latency 30"
    )
    assert report["verified_page_count"] == 4096 // page_size_kib
    assert all(report["total"][kind]["count"] > 0 for kind in ("read", "write", "bulk"))


@pytest.mark.parametrize("transport", ["resp", "library-pin"])
def test_report_has_t1_for_grows_and_shrinks(run_with_own_instance, transport):
    initial_steal_s = psutil.cpu_times().steal
    report = run_with_own_instance(
        f"--transport {transport} --control 2 --resizes 2 --resize-interval 3 --scan-rate 500"
    )
    assert report["resize_outcomes"] == {"committed": 2}
    for resize in report["resizes"]:
        for kind in ("read", "write"):
            impact = resize["t1"][kind]
            expected_ratio = pytest.approx(impact["worst_p999_ms"] / impact["control_p999_ms"])
            assert report[resize["direction"]]["t1"][kind]["ratio"]["median"] == expected_ratio
    assert {row["pool_bytes"] >> 20 for row in report["series_100ms"]} == {64, 128}
    steal_seconds = [row["host_steal_seconds"] for row in report["series_100ms"]]
    assert steal_seconds == sorted(steal_seconds)
    assert initial_steal_s - 0.01 <= steal_seconds[-1] <= psutil.cpu_times().steal + 0.01
    scan_counts = [row["scan"]["count"] for row in report["series_1s"] if "scan" in row]
    assert sum(scan_counts) == report["total"]["scan"]["count"] > 0


def test_control_follows_each_shrink_and_holds_its_window(run_with_own_instance):
    report = run_with_own_instance("--control 1.5 --resizes 2 --resize-interval 3")
    first_control, second_control = report["controls"]
    grow, shrink = report["resizes"]
    assert first_control["start_seconds"] < grow["start_seconds"]
    window_end_seconds = shrink["start_seconds"] + shrink["duration_ms"] / 1000 + 3
    assert second_control["start_seconds"] >= window_end_seconds
    for resize in (grow, shrink):
        impact = resize["t1"]["read"]
        assert second_control["duration_ms"] >= resize["duration_ms"] + 3000
        is_conclusive = 0.8 <= impact["control_ratio"] <= 1.25 and impact["generator_share"] <= 0.5
        assert report[resize["direction"]]["t1"]["read"]["is_conclusive"] == is_conclusive
    assert 0 <= grow["first_usable_ms"] / 1000 < shrink["start_seconds"] - grow["start_seconds"]


@pytest.mark.parametrize(
    "faults",
    [
        "--kill worker=5,wal_writer=1 --change-workers-every 1",
        "--stop worker=1,supervisor=1 --stop-duration 100ms",
        "--transport library --kill attached=5 --exit-rate 5 --idle-processes 2 --touch-pool",
    ],
)
def test_resizes_commit_under_process_faults(run_with_own_instance, faults):
    report = run_with_own_instance(f"--control 0 --resizes 6 --resize-interval 0.4 {faults}")
    assert report["resize_outcomes"] == {"committed": 6}
    assert min(report["faults"].values()) > 0


@pytest.mark.parametrize("transport", ["resp", "library"])
def test_killed_instance_is_restarted_and_verified(run_with_own_instance, transport):
    report = run_with_own_instance(
        f"--transport {transport} --control 0 --resizes 3 --resize-interval 0.2",
        *["--kill-instance-in", "prepare", "--", "--drain-mode", "checkpoint"],
    )
    assert len(report["outages"]) == report["faults"]["kill_instance_in_prepare"]
    assert report["outages"][0]["verified_page_count"] == PAGE_COUNT
    assert report["server_status"]["drain_mode"] == "checkpoint"


def test_trace_replay_starts_with_an_empty_pool(run_with_own_instance, tmp_path):
    (tmp_path / "trace").write_bytes(
        b"\xef\xbb\xbf1000 100 0 0\r\n\r\n7 100 0 1\r\n1000 50 0 2\r\n"
    )
    report = run_with_own_instance("", "--trace", tmp_path / "trace")
    assert report["measurement"]["read"]["count"] == 250
    assert report["measurement"]["hit_ratio"] == 50 / 250


def test_existing_volume_is_overwritten_only_on_request(server, client):
    page = b"x" * 8192
    client.set("main:0", page)
    flags = f"--server {server.address} --duration 0.2"
    run_bench(flags)
    assert "--overwrite" in run_bench(f"{flags} --volume main", exit_code=1)
    assert client.get("main:0") == page
    run_bench(f"{flags} --volume main --overwrite")
    assert client.get("main:0") != page
    assert [volume["name"] for volume in server.execute_json_command("VOLUME.LIST")] == ["main"]


@pytest.mark.parametrize("loses_writes", [False, True])
def test_reconnect_detects_an_outdated_disk(start_server, tmp_path, loses_writes):
    server = start_server(volume=None)
    flags = f"--server {server.address} --reconnect --duration 10"
    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_bench, flags, exit_code=int(loses_writes))
        wait_until(lambda: server.get_status()["written_page_count"] > PAGE_COUNT + 20)
        server.kill()
        shutil.copytree(
            server.data_directory, tmp_path / "old", ignore=shutil.ignore_patterns("*.sock")
        )
        server.start()
        wait_until(lambda: server.get_status()["written_page_count"] > 20)
        if loses_writes:
            server.options["data_dir"] = tmp_path / "old"
        server.restart(kill=True)
        report = future.result()
    assert len(report["outages"]) == 2
    assert ("lost" in get_violation_kinds(report)) == loses_writes


@pytest.mark.parametrize("page_contents", PAGE_CONTENTS)
def test_saved_record_detects_a_page_that_changed_after_the_run(
    server, client, tmp_path, page_contents
):
    flags = f"--server {server.address}"
    load_flags = f"--page-contents {page_contents} --volume kept --duration 0.2"
    run_bench(f"{flags} {load_flags} --save-record", tmp_path / "record")
    is_compressible = len(zlib.compress(client.get("kept:5"))) < 0.85 * 8192
    assert is_compressible == (page_contents == "database")
    report = run_bench(f"{flags} --verify-record", tmp_path / "record")
    assert report["configuration"]["page_contents"] == page_contents
    assert report["verified_page_count"] == PAGE_COUNT
    client.set("kept:5", bytes(8192))
    report = run_bench(f"{flags} --verify-record", tmp_path / "record", exit_code=1)
    assert report["violations"]["lost"] == 1


def test_kept_instance_is_checked_against_the_writes_of_earlier_runs(
    run_with_own_instance, tmp_path_factory
):
    directory = tmp_path_factory.mktemp("kept") / "instance"
    flags = f"--instance-dir {directory} --duration 0.2"
    run_with_own_instance(f"{flags} --resizes 1 --resize-interval 0")
    first_record = (directory / "record").read_bytes()
    other_flags = f"{flags} --data-size 8MiB --wal-size 64MiB".split()
    assert "the same --data-size" in run_cli("bench", *other_flags, expected_exit_code=1).stderr
    report = run_with_own_instance(flags)
    assert report["verified_page_count"] == PAGE_COUNT
    assert report["server_status"]["pool_bytes"] == 64 << 20
    # A preload, or new writes with the same ids, would hide the writes that this record lacks.
    (directory / "record").write_bytes(first_record)
    read_flags = f"{flags} --data-size 4MiB --wal-size 64MiB --large-pool 128MiB --write-rate 0"
    result = run_cli("bench", "--json", *read_flags.split(), expected_exit_code=1)
    assert get_violation_kinds(json.loads(result.stdout))
    (directory / "record").unlink()
    assert "has no record of an earlier run" in run_with_own_instance(flags, exit_code=1)


@pytest.mark.parametrize(("kept", "other"), [PAGE_CONTENTS, PAGE_CONTENTS[::-1]])
def test_kept_instance_refuses_other_page_contents_and_stays_usable(
    run_with_own_instance, tmp_path_factory, kept, other
):
    flags = f"--instance-dir {tmp_path_factory.mktemp('kept')}/instance --duration 0.2"
    run_with_own_instance(f"{flags} --page-contents {kept}")
    message = run_with_own_instance(f"{flags} --page-contents {other}", exit_code=1)
    assert f"use --page-contents {kept} or another directory" in message
    report = run_with_own_instance(f"{flags} --page-contents {kept}")
    assert report["verified_page_count"] == PAGE_COUNT


@pytest.mark.parametrize(
    ("flags", "exit_code", "expected_message"),
    [
        ("--page-contents text", 2, "random|database"),
        ("--preset huge", 2, "quick|small-host|workstation|production"),
        ("--kill worker", 2, "ROLE=RATE"),
        ("--kill worker=1 --server missing.sock", 2, "only to an instance that bench starts"),
        ("--kill-instance-in commit", 2, "require --resizes"),
        ("--clients 0", 2, "--clients must be"),
        ("--kill writer=1", 1, "no process has role 'writer'"),
        ("--trace missing.lis", 1, "missing.lis"),
        ("--report missing/report.json", 1, "cannot write --report"),
        ("--small-pool 1MiB", 1, "the server did not start"),
    ],
)
def test_bad_input_gets_a_clear_error(run_with_own_instance, flags, exit_code, expected_message):
    assert expected_message in run_with_own_instance(flags, exit_code=exit_code)


def test_dry_run_prints_the_load_and_starts_nothing(tmp_path):
    flags = "--dry-run --preset production --rate-percent 200 --wal-size 1GiB --instance-dir"
    load = json.loads(run_cli("bench", *flags.split(), tmp_path / "instance").stdout)
    assert (load["data_bytes"], load["log_bytes"]) == (44 << 30, 1 << 30)
    assert (load["read_rate"], load["write_rate"]) == (500_000, 80_000)
    assert not (tmp_path / "instance").exists()


def test_reserved_cpus_run_the_generator_and_not_the_server(tmp_path):
    first_cpu, *other_cpus = sorted(psutil.Process().cpu_affinity())
    flags = f"--temp-dir {tmp_path} --wal-size 64MiB --duration 3 --reserve-cpus --threads"

    def find_generator():
        for process in psutil.Process().children():
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                if [first_cpu] in (
                    list(os.sched_getaffinity(id_)) for id_, *_ in process.threads()
                ):
                    return process

    with ThreadPoolExecutor() as executor:
        run = executor.submit(run_bench, f"{flags} 1")
        server_processes = wait_until(find_generator, "a bound thread").children(recursive=True)
        assert {tuple(process.cpu_affinity()) for process in server_processes} == {(*other_cpus,)}
        assert run.result()["total"]["read"]["count"] > 0
    assert "leaves none" in run_bench(f"{flags} {len(other_cpus) + 1}", exit_code=1)
