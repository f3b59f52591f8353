"""A block device that stops completing requests, so that its queue fills."""

import contextlib
import ctypes
import fcntl
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from fault.disk_faults import restart_with_empty_pool
from harness.cgroups import create_cgroup
from harness.loop_device import get_mount_column, mount_image, remount_image
from harness.wait import wait_until
from library.binding import Handle, Operation
from library.forked_call import start_child

EXT4_IOC_CLEAR_ES_CACHE = 0x6628
PAGE_COUNT = 32768
PAGE = b"p" * 8192


@pytest.fixture
def stall_device(tmp_path, request):
    """Mounts tmp_path/inner on a device whose backing file system can be frozen."""
    outer_path = tmp_path / "outer"
    file_system_type = getattr(request, "param", "ext4")

    @contextlib.contextmanager
    def stall():
        subprocess.run(["fsfreeze", "--freeze", outer_path], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", outer_path], check=True)

    with (
        mount_image(tmp_path / "outer.img", "1G", outer_path),
        mount_image(outer_path / "inner.img", "768M", tmp_path / "inner", file_system_type),
    ):
        yield stall


def send_commands(server, commands):
    connection = redis.Connection(port=server.port, socket_timeout=30)
    connection.send_packed_command(connection.pack_commands(commands))
    return connection


def test_device_stall_delays_no_hit_and_kills_nobody(tmp_path, stall_device, start_server):
    server = start_server(
        data_dir=tmp_path / "inner/data", volume="main=256MiB", workers=16, io_backend="io_uring"
    )
    client = server.connect()
    for first in range(0, PAGE_COUNT, 256):
        client.mset({f"main:{number}": PAGE for number in range(first, first + 256)})
    client.execute_command("POOL.CHECKPOINT")
    hot_key = f"main:{PAGE_COUNT - 1}"
    hit_clients = [server.connect() for _ in range(32)]
    assert all(hit_client.get(hot_key) == PAGE for hit_client in hit_clients)
    pids = server.get_pids()

    with stall_device():
        # The device serves its requests in order, so this write blocks every later read.
        writer = send_commands(server, [("SET", "main:0", PAGE)])
        time.sleep(0.1)
        readers = [
            send_commands(server, [("GET", f"main:{1 + first + 1000 * n}") for n in range(24)])
            for first in range(0, 96, 3)
        ]
        for hit_client in hit_clients:
            time.sleep(0.1)
            start_time = time.monotonic()
            assert hit_client.get(hot_key) == PAGE
            assert time.monotonic() - start_time < 2
        assert not writer.can_read()
        # With a kernel thread per blocked read, 1,500 workers would exhaust kernel.pid_max.
        assert max(len(os.listdir(f"/proc/{pid}/task")) for pid in server.get_pids("worker")) <= 5

    assert writer.read_response() == b"OK"
    assert all(reader.read_response() == PAGE for reader in readers for _ in range(24))
    assert server.get_pids() == pids


def test_asynchronous_reads_take_a_bounded_number_of_threads(tmp_path, stall_device, start_server):
    server = start_server(data_dir=tmp_path / "inner/data", io_backend="io_uring")
    server.connect().mset({f"main:{number}": PAGE for number in range(65)})
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)

    def read_pages(pipe):
        handle = Handle(server.socket_path)
        buffer = ctypes.create_string_buffer(len(PAGE))
        handle.call_function("scan_pages", handle.volume_id, 64, 1, buffer)  # It opens the file.
        pipe.send("ready")
        pipe.recv()
        batches = [handle.submit_request(Operation.READ, [tag], tag=tag) for tag in range(64)]
        completions = handle.poll_completions(1_500_000)
        pipe.send(len(os.listdir("/proc/self/task")))
        while len(completions) < len(batches):
            completions |= handle.poll_completions(-1)
        pipe.send({batch.buffers[0].raw for batch in batches})

    with contextlib.ExitStack() as stack:
        pipes = [stack.enter_context(start_child(read_pages))[1] for _ in range(12)]
        assert all(pipe.recv() == "ready" for pipe in pipes)
        with stall_device():
            writer = send_commands(server, [("SET", "main:100", PAGE)])
            time.sleep(1)
            for pipe in pipes:
                pipe.send("read")
            wait_until(lambda: all(pipe.poll() for pipe in pipes), "the thread counts")
        assert max(pipe.recv() for pipe in pipes) <= 32768 // 1500
        assert all(pipe.recv() == {PAGE} for pipe in pipes)
        assert writer.read_response() == b"OK"


def test_stalled_journal_commit_delays_no_hit(tmp_path, stall_device, start_server):
    server = start_server(data_dir=tmp_path / "inner/data", workers=1, io_backend="io_uring")
    server.connect().set("main:0", PAGE)
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    hit_client = server.connect(socket_timeout=2)
    hit_client.set("main:1", PAGE)
    pids = server.get_pids()
    (pages_path,) = server.data_directory.glob("volumes/*.pages")
    # The inode is now in the running transaction, and its access time is due for an update.
    os.utime(pages_path, ns=(0, pages_path.stat().st_mtime_ns))

    with stall_device():
        commit = subprocess.Popen(["sync", pages_path])
        time.sleep(0.2)
        reader = send_commands(server, [("GET", "main:0")])
        time.sleep(1.5)
        assert hit_client.get("main:1") == PAGE

    assert commit.wait() == 0
    assert reader.read_response() == PAGE
    assert server.get_pids() == pids


@pytest.fixture
def cgroup():
    """The server's dentries, inodes and cached blocks are charged to it."""
    with create_cgroup("memory") as cgroup:
        yield cgroup


def restart_with_empty_caches(server, mount_path):
    """XFS and btrfs free one file system's metadata blocks only when it is unmounted."""
    server.stop()
    (server.data_directory / "hot_pages").unlink(missing_ok=True)
    remount_image(mount_path.parent / "outer/inner.img", mount_path)
    server.start()


@contextlib.contextmanager
def stall_without_cached_metadata(stall_device, mount_path, cgroup):
    """Another program's write blocks the device, so no slow log write announces the stall."""
    time.sleep(1)  # An idle wal_writer appends one more batch.
    for option in ("--freeze", "--unfreeze"):  # The journal keeps its blocks in memory until then.
        subprocess.run(["fsfreeze", option, mount_path], check=True)
    if get_mount_column(mount_path, "FSTYPE") == "ext4":  # No cgroup is charged for its extents.
        for path in mount_path.glob("data/volumes/*"):
            with path.open("rb") as file:
                fcntl.ioctl(file, EXT4_IOC_CLEAR_ES_CACHE)
    with open(get_mount_column(mount_path, "SOURCE"), "rb") as device, stall_device():
        writer = subprocess.Popen(
            ["dd", "if=/dev/zero", f"of={mount_path}/other", "count=1", "conv=fsync", "status=none"]
        )
        time.sleep(0.2)
        for _ in range(3):  # A scan only unmarks the entries that were referenced.
            cgroup.reclaim_memory()
            os.posix_fadvise(device.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        yield
    assert writer.wait() == 0


@pytest.mark.parametrize("stall_device", ["ext4", "xfs", "btrfs"], indirect=True)
@pytest.mark.parametrize("is_file_open", [False, True], ids=["inode", "extents"])
def test_uncached_metadata_delays_no_hit(
    tmp_path, stall_device, cgroup, start_server, is_file_open
):
    server = start_server(
        data_dir=tmp_path / "inner/data",
        volume="main=128MiB",
        wal_size="128MiB",
        page_size=4096,
        checkpoint_mode="in-place",
        workers=1,
        io_backend="io_uring",
        command_prefix=cgroup.command_prefix,
    )
    page = PAGE[:4096]
    # The gaps give the file an extent tree of many blocks.
    for first in range(0, PAGE_COUNT, 2048):
        server.connect().mset({f"main:{number}": page for number in range(first, first + 2048, 32)})
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_caches(server, tmp_path / "inner")
    hit_client = server.connect(socket_timeout=2)
    hit_client.set("main:1", page)
    if is_file_open:
        assert hit_client.get("main:0") == page
    pids = server.get_pids()

    with stall_without_cached_metadata(stall_device, tmp_path / "inner", cgroup):
        reader = send_commands(server, [("GET", f"main:{PAGE_COUNT // 2}")])
        time.sleep(1.5)
        assert hit_client.get("main:1") == page
        assert not reader.can_read()

    assert reader.read_response() == page
    assert server.get_pids() == pids


@pytest.mark.parametrize("stall_device", ["xfs", "btrfs"], indirect=True)
def test_blocked_lookup_of_a_volume_file_delays_no_hit(
    tmp_path, stall_device, cgroup, start_server
):
    """These file systems keep the block of an evicted inode cached. So the lookup waits for the
    directory's lock instead, which a rename holds while it reads the inode of its source."""
    mount_path = tmp_path / "inner"
    server = start_server(
        data_dir=mount_path / "data",
        workers=1,
        io_backend="io_uring",
        command_prefix=cgroup.command_prefix,
    )
    server.connect().set("main:0", PAGE)
    server.execute_command("POOL.CHECKPOINT")
    (mount_path / "files").mkdir()
    for index in range(4000):
        (mount_path / f"files/{index}").touch()
    restart_with_empty_caches(server, mount_path)
    (mount_path / "files").stat()
    hit_client = server.connect(socket_timeout=2)
    hit_client.set("main:1", PAGE)
    pids = server.get_pids()

    with (
        ThreadPoolExecutor(1) as executor,
        stall_without_cached_metadata(stall_device, mount_path, cgroup),
    ):
        paths = mount_path / "files/2000", server.data_directory / "volumes/moved"
        rename = executor.submit(os.rename, *paths)
        time.sleep(0.2)
        reader = send_commands(server, [("GET", "main:0")])
        time.sleep(1.5)
        assert hit_client.get("main:1") == PAGE
        assert not reader.can_read()
        assert not rename.done()

    rename.result()
    assert reader.read_response() == PAGE
    assert server.get_pids() == pids


def test_closing_deleted_volumes_delays_no_hit(tmp_path, stall_device, cgroup, start_server):
    server = start_server(
        data_dir=tmp_path / "inner/data",
        workers=1,
        io_backend="io_uring",
        command_prefix=cgroup.command_prefix,
    )
    names = [f"deleted{index}" for index in range(16)]  # As many as a worker keeps open.
    for name in names:
        server.execute_command("VOLUME.CREATE", name, "1MiB")
    server.connect().mset({f"{name}:0": PAGE for name in [*names, "main"]})
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_caches(server, tmp_path / "inner")
    hit_client = server.connect(socket_timeout=2)
    hit_client.set("main:1", PAGE)
    for name in names:
        assert hit_client.get(f"{name}:0") == PAGE
    for name in names:
        server.execute_command("VOLUME.DELETE", name)
    server.execute_command("POOL.CHECKPOINT")
    wait_until(lambda: len(list(server.data_directory.glob("volumes/*.pages"))) == 1, "the removal")
    pids = server.get_pids()

    with stall_without_cached_metadata(stall_device, tmp_path / "inner", cgroup):
        reader = send_commands(server, [("GET", "main:0")])
        time.sleep(1.5)
        assert hit_client.get("main:1") == PAGE
        assert not reader.can_read()

    assert reader.read_response() == PAGE
    assert server.get_pids() == pids
