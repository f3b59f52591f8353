"""The pages of each adopted file have a version that no other page has had."""

import pytest
import redis

from harness.binaries import run_cli
from harness.pages import make_page, read_write_ids, write_pages


def test_version_of_an_adopted_page_matches_no_other_volume(server, tmp_path):
    write_pages(server.connect(), [0], write_id=9)
    server.kill()
    for write_id, name in enumerate(["first", "second"], start=1):
        (tmp_path / name).write_bytes(make_page(0, write_id))
        run_cli("volume", "adopt", name, tmp_path / name, "--data-dir", server.data_directory)
    client = server.start().connect()
    _, version = client.execute_command("PAGE.GET", "first:0")
    client.execute_command("VOLUME.RENAME", "first", "previous")
    client.execute_command("VOLUME.RENAME", "second", "first")
    with pytest.raises(redis.ResponseError, match="CONFLICT"):
        client.execute_command("PAGE.SET", "first:0", make_page(0, 3), "IFVERSION", version)
    client.execute_command("PAGE.SET", "previous:0", make_page(0, 4), "IFVERSION", version)
    server.restart(kill=True)
    client = server.connect()
    assert client.mget("first:0", "previous:0") == [make_page(0, 2), make_page(0, 4)]
    assert read_write_ids(client, [0]) == [9]
