"""A start of the log-structured store serves only current pages, also before its map is loaded."""

import contextlib
import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from fault.disk_faults import flip_bit, restart_after_power_loss
from harness.failpoints import Action
from harness.pages import PAGE_SIZE_BYTES, ZERO_PAGE, make_key, make_page
from harness.restarts import restart_in_place
from harness.server import ServerExitedError
from harness.store import (
    STORE_ENVIRONMENT,
    STORE_OPTIONS,
    STORE_PAGE_COUNT,
    StoreWriter,
    discard_cached_pages,
)
from library.binding import Handle


@pytest.fixture(autouse=True)
def store_environment(monkeypatch):
    for name, value in STORE_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)


def delay_loader(server):
    """The next checkpointer installs its first leaves late, but within its stall timeout."""
    server.failpoints.arm("loader.after_read", Action.SLEEP, sleep_duration_ms=700)


@pytest.fixture
def writer(start_server):
    writer = StoreWriter(start_server(**STORE_OPTIONS, failpoints=True))
    writer.server.execute_command("POOL.CHECKPOINT")
    return writer


def run_watched_write(server, page_number):
    pipeline = server.connect().pipeline()
    pipeline.watch(make_key(page_number))
    page = pipeline.get(make_key(page_number))
    pipeline.multi()
    return pipeline.set(make_key(page_number), page).execute()


@pytest.mark.parametrize("keeps_cache", [False, True])
def test_no_request_takes_an_unloaded_page_for_an_unwritten_one(writer, keeps_cache):
    server = writer.server
    _, version = server.execute_command("PAGE.GET", make_key(3))

    def read_through_library():
        with Handle(server.socket_path) as handle:
            return bytes(handle.read_page(1900))

    def write_conditionally(page_number, expected_version):
        arguments = make_key(page_number), writer.get_expected_page(page_number)
        return server.execute_command("PAGE.SET", *arguments, "IFVERSION", expected_version)

    delay_loader(server)
    restart_in_place(server) if keeps_cache else writer.restart_with_empty_pool()
    with ThreadPoolExecutor(8) as executor:
        page = executor.submit(server.execute_command, "GET", make_key(600))
        conflict = executor.submit(write_conditionally, 1, 0)
        new_version = executor.submit(write_conditionally, 3, version)
        replies = executor.submit(run_watched_write, server, 1200)
        library_page = executor.submit(read_through_library)
        writer.write_pages([601, 1901])
    assert page.result() == writer.get_expected_page(600)
    assert str(conflict.exception()).startswith("CONFLICT")
    assert new_version.result() > version
    assert replies.result() == [True]
    assert library_page.result() == writer.get_expected_page(1900)
    writer.check_pages_across_restart()


@pytest.mark.parametrize("step", ["restart", "crash", "shrink"])
def test_cached_page_of_an_unloaded_leaf_does_not_replace_a_newer_one(writer, step):
    server = writer.server
    delay_loader(server)
    restart_in_place(server)
    writer.write_batch()
    if step == "shrink":
        server.resize_pool("64MiB")
    else:
        delay_loader(server)
        restart_in_place(server) if step == "restart" else server.restart(kill=True)
    writer.reconnect()
    writer.write_batch()
    writer.check_pages_across_restart()


@pytest.mark.parametrize("page_count", [0, 100, 512, 1000])
def test_truncated_pages_do_not_return_from_the_map_or_the_cache(writer, page_count):
    server = writer.server
    delay_loader(server)
    restart_in_place(server)
    if page_count:
        server.execute_command("VOLUME.RESIZE", "main", page_count * PAGE_SIZE_BYTES)
    else:
        server.execute_command("VOLUME.DELETE", "main")
    command = "VOLUME.RESIZE" if page_count else "VOLUME.CREATE"
    server.execute_command(command, "main", STORE_PAGE_COUNT * PAGE_SIZE_BYTES)
    for _ in range(3):
        assert writer.list_wrong_pages() == list(range(page_count, STORE_PAGE_COUNT))
        pages = server.execute_command(
            "PAGE.SCAN", "main", page_count, STORE_PAGE_COUNT - page_count
        )
        assert set(pages) == {ZERO_PAGE}
        restart_in_place(server)
        server.execute_command("POOL.CHECKPOINT")


def cut_power_during_start(file_system, server, sync_index):
    """Starts `server` again afterwards. Returns false if the first start had fewer syncs."""
    rule = file_system.add_rule("sync", "*", "cut_power", sync_index, skip_count=sync_index)
    with contextlib.suppress(ServerExitedError):
        server.start()
    rule.remove()
    has_fired = rule.get_fire_count() != 0
    restart_after_power_loss(server, file_system)
    return has_fired


def test_power_loss_at_each_sync_of_a_creation(file_system, create_server):
    for sync_index in itertools.count():
        data_directory = file_system.mount_directory / f"data{sync_index}"
        server = create_server(**STORE_OPTIONS, data_dir=data_directory)
        has_fired = cut_power_during_start(file_system, server, sync_index)
        assert server.execute_command("GET", make_key(0)) == ZERO_PAGE
        server.execute_command("SET", make_key(0), make_page(0))
        server.kill()
        shutil.rmtree(data_directory)
        if not has_fired:
            break
    assert sync_index > 10


def test_power_loss_at_each_sync_of_a_start_that_adds_a_volume(file_system, start_server):
    server = start_server(**STORE_OPTIONS, data_dir=file_system.mount_directory / "data")
    writer = StoreWriter(server)
    for sync_index in itertools.count():
        server.execute_command("POOL.CHECKPOINT")  # Its commit assigns the next slots.
        writer.write_batch()
        server.kill()
        server.options["volume"] = [STORE_OPTIONS["volume"], f"added{sync_index}=64KiB"]
        has_fired = cut_power_during_start(file_system, server, sync_index)
        writer.reconnect()
        assert server.execute_command("GET", f"added{sync_index}:0") == ZERO_PAGE
        assert writer.list_wrong_pages() == []
        if not has_fired:
            break
    assert sync_index > 5


def test_damaged_last_batch_stays_repaired_once_it_is_sealed(start_server):
    server = start_server(**STORE_OPTIONS, failpoints=True)
    page = make_page(0)
    # An idle log would get an empty batch, and a start repairs only the last one.
    server.failpoints.arm("wal_writer.after_witness", Action.KILL_INSTANCE)
    with pytest.raises(redis.ConnectionError):
        server.execute_command("SET", make_key(0), page)
    server.process.wait(30)
    path = server.data_directory / "volumes/store.0"
    flip_bit(path, path.read_bytes().index(page) + 100)
    for _ in range(2):
        discard_cached_pages(server)
        server.start().execute_command("POOL.CHECKPOINT")
        assert server.execute_command("GET", make_key(0)) == page
        server.kill()


def test_full_file_system_stops_no_write_start_or_deletion(small_disk, create_server):
    server = create_server(**STORE_OPTIONS, data_dir=small_disk.path / "data").start()
    server.execute_command("VOLUME.CREATE", "other", "32MiB")
    small_disk.fill_space()
    writer = StoreWriter(server)
    writer.write_until_cleaned()
    with pytest.raises(redis.ResponseError):
        server.execute_command("VOLUME.CREATE", "large", "200MiB")
    small_disk.fill_space()
    writer.check_pages_across_restart()
    server.execute_command("VOLUME.DELETE", "other")
    writer.write_until_cleaned(1)
    writer.check_pages_across_restart()
