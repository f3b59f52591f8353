"""What a packed log stores, and that every reader gets its pages back."""

import random
import time

import pytest

from harness.binaries import run_cli
from harness.checksum import compute_page_checksum
from harness.log_file import SMALL_LOG_OPTIONS
from harness.packed_log import FILLER, PAGES, VOLUMES, list_records, read_ring
from harness.pages import PAGE_SIZE_BYTES, make_key, make_page, read_write_ids, write_pages
from library.binding import Handle

pytestmark = pytest.mark.usefixtures("packed_log")


def stop_and_read_log(server, **options):
    server.kill_and_discard_pool()
    (server.data_directory / "hot_pages").unlink(missing_ok=True)
    return read_ring(server.data_directory / "wal", **options)


def write_in_one_batch(server, pages, volume="main"):
    """`pages` are pairs of a page number and the contents."""
    arguments = [value for number, page in pages for value in (make_key(number, volume), page)]
    assert server.execute_command("MSET", *arguments)


def test_specification_describes_the_batches(start_server):
    start_time_us = time.time() * 1e6
    server = start_server(**SMALL_LOG_OPTIONS)
    instance_id = bytes.fromhex(server.get_status()["instance_id"])
    # The header of the last has two blocks, and that of the one before it no parity.
    page_counts = [1, 20, 60, 104, 120, 121]
    for write_id, page_count in enumerate(page_counts, 1):
        write_in_one_batch(
            server, [(page, make_page(page, write_id)) for page in range(page_count)]
        )
    server.execute_command("VOLUME.CREATE", "other", PAGE_SIZE_BYTES)
    batches = stop_and_read_log(server)

    assert [batch.kind for batch in batches if batch.kind != FILLER] == [PAGES] * 6 + [VOLUMES]
    records = list_records(batches)
    assert [record.page for record in records] == [
        make_page(page, write_id)
        for write_id, page_count in enumerate(page_counts, 1)
        for page in range(page_count)
    ]
    assert all(record.checksum == compute_page_checksum(record.page) for record in records[:4])
    plain_count = sum(record.size_bytes == PAGE_SIZE_BYTES for record in records)
    assert 0.2 < plain_count / len(records) < 0.5
    assert {(batch.term, batch.history_id) for batch in batches} == {(0, instance_id)}
    times_us = [start_time_us, *(batch.commit_time_us for batch in batches), time.time() * 1e6]
    assert times_us == sorted(times_us)


@pytest.mark.parametrize("page_size_bytes", [4096, 8192, 32768])
def test_misses_read_records_of_every_size(start_server, page_size_bytes):
    server = start_server(volume="main=32MiB", wal_size="129MiB", page_size=page_size_bytes)
    generator = random.Random(page_size_bytes)
    pages = [
        generator.randbytes(generator.randrange(page_size_bytes + 1)).ljust(page_size_bytes, b"x")
        for _ in range(300)
    ]
    write_in_one_batch(server, enumerate(pages))
    batches = stop_and_read_log(server, page_size_bytes=page_size_bytes)
    assert [record.page for record in list_records(batches)] == pages

    client = server.start().connect()
    assert [client.get(make_key(number)) for number in range(0, 300, 7)] == pages[::7]
    assert client.mget(map(make_key, range(300))) == pages
    assert server.get_status()["log_read_count"] == 300


def test_compression_can_change_between_starts(start_server):
    server = start_server(**SMALL_LOG_OPTIONS, compression="none")
    write_pages(server.connect(), range(50))
    assert {record.size_bytes for record in list_records(stop_and_read_log(server))} == {8192}
    server.options["compression"] = "lz4"
    write_pages(server.start().connect(), range(50, 100))
    assert min(record.size_bytes for record in list_records(stop_and_read_log(server))) < 4096
    server.options["compression"] = "none"
    assert read_write_ids(server.start().connect(), range(100)) == [1] * 100


def test_attached_process_compresses_and_decompresses(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    with Handle(server.socket_path) as handle:
        handle.write_pages(range(200), sequence=1)
    assert sum(batch.size_bytes for batch in stop_and_read_log(server)) < 150 * PAGE_SIZE_BYTES
    with Handle(server.start().socket_path) as handle:
        assert handle.read_pages(range(200)).has_sequence(1)


def test_superseded_page_gets_a_version_but_no_record(start_server, tmp_path):
    server = start_server(**SMALL_LOG_OPTIONS)
    writes = [(0, 1), (1, 1), (0, 2), (2, 1), (0, 3), (1, 2)]
    write_in_one_batch(server, [(page, make_page(page, write_id)) for page, write_id in writes])
    records = list_records(stop_and_read_log(server))
    assert [record.size_bytes != 0 for record in records] == [False] * 3 + [True] * 3

    assert read_write_ids(server.start().connect(), range(3)) == [3, 2, 1]
    assert server.execute_command("PAGE.GET", make_key(0))[1] == records[4].version
    run_cli("backup", "--data-dir", server.data_directory, tmp_path / "backup")
    run_cli("restore", tmp_path / "backup", "--data-dir", tmp_path / "restored")
    restored = start_server(**SMALL_LOG_OPTIONS, data_dir=tmp_path / "restored")
    assert read_write_ids(restored.connect(), range(3)) == [3, 2, 1]


def test_pipelined_writes_of_one_page_share_records(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    pipeline = server.connect().pipeline(transaction=False)
    for write_id in range(1, 501):
        pipeline.execute_command("PAGE.SET", make_key(0), make_page(0, write_id))
    versions = pipeline.execute()
    batches = [batch for batch in stop_and_read_log(server) if batch.kind == PAGES]
    assert [record.version for record in list_records(batches)] == versions
    for batch in batches:
        assert [record for record in batch.records if record.page] == batch.records[-1:]
    assert read_write_ids(server.start().connect(), [0]) == [500]


def test_offline_commands_read_the_log(start_server, tmp_path):
    server = start_server(**SMALL_LOG_OPTIONS)
    write_pages(server.connect(), range(300))
    server.kill()
    run_cli("verify", "--data-dir", server.data_directory)
    export_path = tmp_path / "main"
    run_cli("volume", "export", "main", export_path, "--data-dir", server.data_directory)
    assert export_path.read_bytes().startswith(b"".join(map(make_page, range(300))))
    server.options["wal_size"] = "40MiB"
    assert read_write_ids(server.start().connect(), range(300)) == [1] * 300
    # The fillers of the new log precede its tag.
    server.restart(kill=True)
    assert read_write_ids(server.connect(), range(300)) == [1] * 300


def test_standby_stores_the_records_of_the_primary(start_group):
    group = start_group(copies=3, **SMALL_LOG_OPTIONS)
    primary, standby, late_standby = group.wait_until_in_sync()
    late_standby.stop()  # It gets the batches from the primary's log.
    first_lsn = primary.get_status()["durable_lsn"]
    write_in_one_batch(primary, [(page % 40, make_page(page % 40, page + 1)) for page in range(60)])
    primary.execute_command("VOLUME.CREATE", "other", PAGE_SIZE_BYTES)
    late_standby.start()
    group.wait_until_in_sync()
    primary.kill()
    successor = group.wait_for_primary([standby, late_standby])
    assert read_write_ids(successor.connect(), range(40)) == [*range(41, 61), *range(21, 41)]
    for member in (standby, late_standby):
        member.stop()

    def describe_batches(member):
        return [
            (batch.lsn, batch.kind, batch.commit_time_us, batch.history_id, batch.records)
            for batch in read_ring(member.data_directory / "wal", first_lsn)
            if batch.kind != FILLER
        ]

    expected_batches = describe_batches(primary)
    assert [batch[1] for batch in expected_batches] == [PAGES, VOLUMES]
    assert describe_batches(standby)[:2] == describe_batches(late_standby)[:2] == expected_batches
