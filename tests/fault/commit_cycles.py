"""Selects the commit cycle of a server on the fault file system, and reads its records."""

import struct
from pathlib import Path

from harness.log_file import BLOCK_SIZE_BYTES
from harness.pages import make_key, make_page
from harness.wait import wait_until

SEPARATE_SYNCS = "separate_syncs"
SEPARATE_WITNESS = "separate_witness"
SHARED_FLUSH = "shared_flush"
STUCK_DURATION_MS = 120_000
WITNESS_TIMEOUT_MESSAGE = "a sync of the host witness takes over"


def wait_for_commit_cycle(server, commit_cycle):
    """The host witness shares the flush only once the wal_writer has created its copy."""
    if server.options.get("wal_verification") == "off":
        commit_cycle = "unverified"
    wait_until(
        lambda: server.get_status()["commit_cycle"] == commit_cycle, f"commit_cycle={commit_cycle}"
    )


def create_cycle_server(create_server, file_system, commit_cycle, **options):
    """Returns a server whose start() fails unless the status then shows `commit_cycle`."""
    defaults = {"shared_flush": "off"}
    if commit_cycle != SEPARATE_SYNCS:
        file_system.share_flushes()
        defaults["shared_flush"] = "on"
    if commit_cycle == SHARED_FLUSH:
        defaults["state_dir"] = file_system.mount_directory / "state"
    server = create_server(**defaults | options)
    start_server = server.start

    def start_with_commit_cycle(**popen_options):
        start_server(**popen_options)
        wait_for_commit_cycle(server, commit_cycle)
        return server

    server.start = start_with_commit_cycle
    return server


def get_backing_path(path):
    """A read of it waits for no lock that a stuck request of the fault file system holds."""
    return Path(str(path).replace("/mount/", "/backing/"))


def read_commit_lsn(server):
    directory = server.options.get("wal_dir") or server.data_directory
    slots = get_backing_path(directory / "wal_commit").read_bytes()
    offsets = range(0, len(slots), BLOCK_SIZE_BYTES)
    return max(struct.unpack_from("<3Q", slots, offset)[2] for offset in offsets)


def find_witness_copy(server):
    def list_copies():
        return [
            path
            for path in server.list_host_witness_files()
            if not path.is_relative_to("/dev/shm") and "-configuration-" not in path.name
        ]

    (path,) = wait_until(list_copies, "the copy of the host witness")
    return get_backing_path(path)


def read_witness_lsn(server, copy_path=None):
    blocks = (copy_path or find_witness_copy(server)).read_bytes()
    if blocks[32:36] != b"PPC4":
        return struct.unpack_from("<2Q", blocks)[1]
    offsets = range(0, len(blocks), BLOCK_SIZE_BYTES)  # The sequence number, and the confirmed LSN.
    return max(struct.unpack_from("<64xQ48xQ", blocks, offset) for offset in offsets)[1]


def send_write(server):
    """Gives page 0 the write_id 2. Returns the connection, whose reply is the image's LSN."""
    connection = server.connect(single_connection_client=False).connection_pool.get_connection("")
    connection.send_command("PAGE.SET", make_key(0), make_page(0, 2))
    return connection


def restart_host(file_system, server):
    """The start finds only what is on the disks."""
    server.kill()
    file_system.restore_power()
    (server.data_directory / "segment").unlink(missing_ok=True)
    for path in server.list_host_witness_files():
        if path.is_relative_to("/dev/shm"):
            path.unlink()
    server.start()
