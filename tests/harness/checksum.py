"""The checksums of the on-disk formats."""

import functools


@functools.lru_cache
def compute_crc32c(data):
    remainder = 0xFFFFFFFF
    for value in data:
        remainder ^= value
        for _ in range(8):
            remainder = remainder >> 1 ^ 0x82F63B78 * (remainder & 1)
    return remainder ^ 0xFFFFFFFF


def compute_page_checksum(page):
    all_ones = 2**64 - 1
    remainder = all_ones
    for value in page:
        remainder ^= value << 56
        for _ in range(8):
            remainder = remainder << 1 & all_ones ^ 0xAD93D23594C935A9 * (remainder >> 63)
    remainder ^= all_ones
    return remainder >> 32 ^ remainder & 0xFFFFFFFF
