"""Writes the records of a checksum file, as docs/formats.md specifies them."""

import struct

from harness.checksum import compute_crc32c


def store_page_record(checksums_path, page_number, version, checksum):
    """Keeps the record's format version and its digit of the file version."""
    volume_id = int(checksums_path.stem)
    with checksums_path.open("r+b") as file:
        file.seek(16 * page_number + 7)
        record = version.to_bytes(7, "little") + file.read(1) + struct.pack("<I", checksum)
        check_value = page_number ^ compute_crc32c(record + struct.pack("<I", volume_id))
        file.seek(16 * page_number)
        file.write(record + struct.pack("<I", check_value))
