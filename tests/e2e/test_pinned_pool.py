"""Requests complete however many pages are pinned."""

import contextlib
import ctypes

import pytest

from harness.pages import MIB
from library.binding import Handle

MAX_PIN_COUNT = 256
MAX_BATCH_PAGE_COUNT = 1024


@pytest.mark.parametrize("page_size_bytes", [8192, 32768])
@pytest.mark.parametrize(
    ("pool_bytes", "pinning_pool_bytes"),
    [(64 * MIB, 256 * MIB), (64 * MIB, 64 * MIB), (128 * MIB, 128 * MIB)],
)
def test_largest_write_completes_with_as_many_pins_as_frames(
    start_server, page_size_bytes, pool_bytes, pinning_pool_bytes
):
    server = start_server(
        page_size=page_size_bytes, pool_size=pool_bytes, wal_size="256MiB", workers=1
    )
    client = server.connect(socket_timeout=30)
    pin_count = pool_bytes // page_size_bytes

    def make_page(page_number, sequence):
        return (page_number << 32 | sequence).to_bytes(8) * (page_size_bytes // 8)

    def write_batch(first_number, sequence):
        numbers = range(first_number, first_number + MAX_BATCH_PAGE_COUNT)
        assert client.mset({f"main:{number}": make_page(number, sequence) for number in numbers})

    for first_number in range(0, pin_count, MAX_BATCH_PAGE_COUNT):
        write_batch(first_number, sequence=1)
    # The pages stay in their frames, so the shrink below waits for no pin.
    server.resize_pool(pinning_pool_bytes)
    with contextlib.ExitStack() as stack:
        pins = []
        for number in range(pin_count):
            if number % MAX_PIN_COUNT == 0:
                handle = stack.enter_context(Handle(server.socket_path))
            pins.append(handle.pin_page(number))
        assert server.resize_pool(pool_bytes)["pool_bytes"] == pool_bytes

        for first_number in range(0, pin_count, MAX_BATCH_PAGE_COUNT):
            write_batch(first_number, sequence=2)

        handle = stack.enter_context(Handle(server.socket_path))
        for number, old_pin in enumerate(pins):
            assert ctypes.string_at(old_pin, page_size_bytes) == make_page(number, 1)
            if number % 16 == 0:
                new_pin = handle.pin_page(number)
                assert ctypes.string_at(new_pin, page_size_bytes) == make_page(number, 2)
                handle.call_function("unpin_page", new_pin)
    assert server.get_status()["kill_count"] == 0
