"""A read of the store that ends after its segment was reused is repeated, and caches nothing."""

import pytest

from fault.commit_cycles import STUCK_DURATION_MS
from harness.pages import PAGE_SIZE_BYTES, ZERO_PAGE, make_key, split_batches
from harness.store import STORE_ENVIRONMENT, STORE_OPTIONS, STORE_PAGE_COUNT, StoreWriter
from harness.wait import wait_until
from library.binding import Code, Handle, Operation


def find_first_record(writer, store_bytes):
    """Returns the offset and number of an odd, plain page. Low segments are reused first."""
    pages = {writer.get_expected_page(number): number for number in range(1, STORE_PAGE_COUNT, 2)}
    return next(
        (offset_bytes, pages[page])
        for offset_bytes in range(0, len(store_bytes), 4096)
        if (page := store_bytes[offset_bytes : offset_bytes + PAGE_SIZE_BYTES]) in pages
    )


@pytest.mark.parametrize(
    ("action", "change"),
    [
        ("delay", "move"),
        ("delay", "truncation"),
        ("delay_reply", "truncation"),
        ("delay_reply", "write"),
    ],
)
def test_late_read_returns_no_error_and_caches_no_older_page(
    file_system, start_server, monkeypatch, request, action, change
):
    for name, value in STORE_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    server = start_server(**STORE_OPTIONS, data_dir=file_system.mount_directory / "data")
    writer = StoreWriter(server)
    server.execute_command("POOL.CHECKPOINT")
    writer.restart_with_empty_pool()
    server.execute_command("PAGE.SCAN", "main", 0, STORE_PAGE_COUNT)  # It waits for the map.
    path = file_system.backing_directory / "data/volumes/store.0"
    offset_bytes, page_number = find_first_record(writer, path.read_bytes())
    old_page = writer.get_expected_page(page_number)

    def is_overwritten():
        with path.open("rb") as file:
            file.seek(offset_bytes)
            return file.read(PAGE_SIZE_BYTES) != old_page

    with Handle(server.socket_path) as handle:
        rule = file_system.add_rule("read", "*/store.0", action, STUCK_DURATION_MS)
        request.addfinalizer(rule.remove)
        batch = handle.submit_request(Operation.READ, [page_number])
        rule.wait_until_fired()
        if change == "truncation":
            for page_count in page_number, STORE_PAGE_COUNT:
                server.execute_command("VOLUME.RESIZE", "main", page_count * PAGE_SIZE_BYTES)
        if change == "write":
            writer.write_pages([page_number])
        for page_numbers in split_batches(set(range(STORE_PAGE_COUNT)) - {page_number}):
            writer.write_pages(page_numbers)
        writer.write_until(is_overwritten)
        rule.remove()
        writer.write_batch()  # The read usually ends meanwhile, so that no poll finds it overdue.
        assert wait_until(lambda: handle.poll_completions(100_000)) == {0: Code.OK}
        page = ZERO_PAGE if change == "truncation" else writer.get_expected_page(page_number)
        assert batch.buffers[0].raw in (old_page, page)
        assert handle.read_page(page_number) == page
    assert server.execute_command("GET", make_key(page_number)) == page
