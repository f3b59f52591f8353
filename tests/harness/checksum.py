"""The checksum of the on-disk formats."""

import functools


@functools.lru_cache
def compute_crc32c(data):
    remainder = 0xFFFFFFFF
    for value in data:
        remainder ^= value
        for _ in range(8):
            remainder = remainder >> 1 ^ 0x82F63B78 * (remainder & 1)
    return remainder ^ 0xFFFFFFFF
