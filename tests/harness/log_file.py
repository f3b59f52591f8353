"""Reads and writes the log of a small instance, as docs/formats.md specifies it."""

import fcntl
import struct
from pathlib import Path

from harness.checksum import compute_crc32c
from harness.pages import MIB, make_key, make_page
from harness.wait import wait_until

BLOCK_SIZE_BYTES = 4096
LOG_BLOCK_COUNT = 33 * MIB // BLOCK_SIZE_BYTES
SMALL_LOG_OPTIONS = {"volume": "main=8MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}


def get_log_offset(lsn):
    return lsn % LOG_BLOCK_COUNT * BLOCK_SIZE_BYTES


def erase_log_blocks(log_path, lsn, block_count=1):
    with log_path.open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1)  # Waits for the writes of a killed wal_writer.
        file.seek(get_log_offset(lsn))
        file.write(bytes(block_count * BLOCK_SIZE_BYTES))


def remove_acknowledgement_records(server):
    """Makes the last batch look as if the server had crashed before its reply."""
    server.remove_host_witness()
    log_directory = Path(server.options.get("wal_dir") or server.data_directory)
    (log_directory / "wal_commit").unlink(missing_ok=True)


def encode_empty_batch(instance_id, epoch, lsn, next_lsn):
    """Returns the header block, with all that a client can know."""
    body = struct.pack(
        "<II16s4QII", 3, 0, bytes.fromhex(instance_id), epoch, lsn, next_lsn, lsn, 0, 0
    )
    header = b"PPLB" + struct.pack("<I", compute_crc32c(body)) + body
    return 2 * header.ljust(BLOCK_SIZE_BYTES // 2, b"\0")


def wait_for_idle_marker(server, end_lsn):
    """Waits for the empty batch at `end_lsn`, which could otherwise trigger the next fault."""
    wait_until(lambda: server.get_status()["durable_lsn"] > end_lsn, "the idle log's empty batch")


def log_page(server, page_number, write_id):
    """Writes one page, waits for the empty batch that follows it, and returns the image's LSN."""
    lsn = server.execute_command(
        "PAGE.SET", make_key(page_number), make_page(page_number, write_id)
    )
    wait_for_idle_marker(server, lsn + 2)
    return lsn


def set_header_durable_lsn(log_path, lsn, durable_lsn):
    """Changes both copies of a header that has one block and no volume record."""
    with log_path.open("r+b") as file:
        file.seek(get_log_offset(lsn))
        header = bytearray(file.read(BLOCK_SIZE_BYTES // 2))
        struct.pack_into("<Q", header, 56, durable_lsn)
        (page_count,) = struct.unpack_from("<I", header, 12)
        struct.pack_into("<I", header, 4, compute_crc32c(bytes(header[8 : 72 + 12 * page_count])))
        file.seek(get_log_offset(lsn))
        file.write(2 * header)


def read_progress_lsn(data_directory):
    return struct.unpack_from("<Q", (data_directory / "manifest").read_bytes(), 32 + 2096)[0]
