"""Shared memory beyond the frames follows the pool size and the live data."""

from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.processes import get_segment_memory_bytes

PAGES_PER_LEAF = 512


def test_page_table_memory_of_deleted_volumes_is_reused(server, client):
    page_numbers = range(0, 512 * MIB // PAGE_SIZE_BYTES, PAGES_PER_LEAF)
    memory_bytes = []
    for round_number in range(1, 13):
        page = bytes([round_number]) * PAGE_SIZE_BYTES
        client.execute_command("VOLUME.CREATE", "temporary", "512MiB")
        client.mset({f"temporary:{number + round_number}": page for number in page_numbers})
        earlier_keys = [f"temporary:{number + round_number - 1}" for number in page_numbers]
        assert set(client.mget(earlier_keys)) == {bytes(PAGE_SIZE_BYTES)}
        client.execute_command("VOLUME.DELETE", "temporary")
        # This takes the deleted volume's index, so the next temporary volume has another tree.
        client.execute_command("VOLUME.CREATE", f"small{round_number}", "1MiB")
        client.set(f"small{round_number}:0", page)
        memory_bytes.append(get_segment_memory_bytes(server.process.pid))

    assert memory_bytes[-1] - memory_bytes[0] < 3 * MIB  # 8 MiB without reuse.
    for round_number in range(1, 13):
        assert client.get(f"small{round_number}:0") == bytes([round_number]) * PAGE_SIZE_BYTES


def test_shrink_returns_the_memory_that_is_proportional_to_the_frames(start_server):
    server = start_server(pool_size="64MiB", max_pool_size="1GiB")
    initial_bytes = get_segment_memory_bytes(server.process.pid)

    server.resize_pool("1GiB")
    assert get_segment_memory_bytes(server.process.pid) - initial_bytes >= (960 + 4) * MIB
    server.resize_pool("64MiB")

    assert get_segment_memory_bytes(server.process.pid) - initial_bytes < MIB
