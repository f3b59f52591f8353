"""The map that a server stores agrees with spec/store-format.md."""

from harness import stored_map
from harness.checksum import compute_page_checksum
from harness.packed_log import decompress_lz4_block
from harness.pages import PAGE_SIZE_BYTES
from harness.store import STORE_ENVIRONMENT, STORE_OPTIONS, STORE_PAGE_COUNT, StoreWriter

RETAINED_PAGE_COUNT = STORE_PAGE_COUNT - 700


def test_independent_reader_finds_every_page(start_server, monkeypatch):
    for name, value in STORE_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    server = start_server(**STORE_OPTIONS)
    writer = StoreWriter(server)
    for _ in range(500):  # More than the journal's limit, and than the store's free space.
        writer.write_batch()
    for page_count in RETAINED_PAGE_COUNT, STORE_PAGE_COUNT:
        server.run_cli("volume", "resize", "main", str(page_count * PAGE_SIZE_BYTES))
    writer.write_pages([STORE_PAGE_COUNT - 1])
    server.execute_command("POOL.CHECKPOINT")
    server.kill()

    stored = stored_map.StoredMap(server.data_directory)
    assert len(stored.tables[stored_map.DIRECTORY]) >= 3
    ((volume_id, is_live, page_count, _, name, *_),) = stored.tables[stored_map.VOLUMES].values()
    assert (is_live, page_count, name.rstrip(b"\0")) == (1, STORE_PAGE_COUNT, b"main")
    states = {number: entry[1] for number, entry in stored.tables[stored_map.SEGMENTS].items()}
    assert stored.reached_segments == {
        number: state for number, state in states.items() if state >= stored_map.LEAVES
    }
    listed_records = {
        record
        for number, state in states.items()
        if state == stored_map.DATA
        for record in stored.read_summary(number)
    }
    assert set(stored.pages.items()) <= listed_records

    page_numbers = [*range(RETAINED_PAGE_COUNT), STORE_PAGE_COUNT - 1]
    keys = [stored_map.make_map_key(volume_id, page_number) for page_number in page_numbers]
    assert sorted(stored.pages) == keys
    for page_number, key in zip(page_numbers, keys, strict=True):
        page = stored.pages[key]
        assert page.version < stored.tail_lsn
        contents = stored.read_bytes(page.get_address(), page.get_size_bytes())
        if len(contents) != PAGE_SIZE_BYTES:
            contents = decompress_lz4_block(contents)
        assert contents == writer.get_expected_page(page_number), f"{page_number=}"
        if page_number % 100 == 0:
            assert page.checksum == compute_page_checksum(contents)
