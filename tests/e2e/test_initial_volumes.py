"""--volume does not undo the volume operations of clients."""

import pytest
import redis

from harness.restarts import restart_in_place
from library.binding import make_page
from library.scenario import restore_server

RESTART_METHODS = {
    "restart": restart_in_place,
    "stop": lambda server: server.restart(),
    "crash": lambda server: server.restart(kill=True),
}


@pytest.fixture
def server(start_server, tmp_path):
    (tmp_path / "config").write_text("volume = main=1MiB\n")
    return start_server(volume=None, config=tmp_path / "config", wal_size="33MiB", workers=1)


def check_volume_is_missing(server, name):
    with pytest.raises(redis.ResponseError, match=name):
        server.execute_command("GET", f"{name}:0")


@pytest.mark.parametrize("method", RESTART_METHODS)
def test_renamed_volume_is_not_created_again(server, method):
    server.execute_command("SET", "main:0", make_page(0, 1))
    server.execute_command("VOLUME.RENAME", "main", "renamed")
    for _ in range(2):
        RESTART_METHODS[method](server)
        check_volume_is_missing(server, "main")
    server.execute_command("VOLUME.RENAME", "renamed", "main")
    assert server.execute_command("GET", "main:0") == make_page(0, 1)


def test_restart_without_the_recorded_ids_does_not_create_a_renamed_volume(server):
    server.execute_command("VOLUME.RENAME", "main", "renamed")
    (server.data_directory / "initial_volumes").unlink(missing_ok=True)  # As in release 0.4.0.
    for method in ("restart", "restart", "stop"):
        RESTART_METHODS[method](server)
        check_volume_is_missing(server, "main")


def test_restart_creates_an_added_volume_and_only_a_start_creates_a_deleted_one(server):
    server.execute_command("VOLUME.DELETE", "main")
    server.options["config"].write_text("volume = main=1MiB\nvolume = added=1MiB\n")
    restart_in_place(server)
    check_volume_is_missing(server, "main")
    assert not any(server.execute_command("GET", "added:0"))
    server.restart()
    assert not any(server.execute_command("GET", "main:0"))


def test_restored_instance_does_not_create_a_renamed_volume(server, tmp_path):
    server.execute_command("VOLUME.RENAME", "main", "renamed")
    server.run_cli("backup", tmp_path / "backup")
    restore_server(server, tmp_path / "backup")
    check_volume_is_missing(server, "main")


def test_restart_without_the_recorded_ids_adds_a_volume_beside_a_resized_one(server):
    server.execute_command("VOLUME.RESIZE", "main", "2MiB")
    (server.data_directory / "initial_volumes").unlink()
    server.options["config"].write_text("volume = main=1MiB\nvolume = added=1MiB\n")
    restart_in_place(server)
    assert not any(server.execute_command("GET", "added:0"))


@pytest.mark.parametrize("method", ["stop", "crash"])
@pytest.mark.parametrize("added_option", ["", "volume = renamed=1MiB\n"])
def test_start_without_the_recorded_ids_does_not_create_a_renamed_volume(
    server, method, added_option
):
    server.execute_command("SET", "main:0", make_page(0, 1))
    server.execute_command("VOLUME.RENAME", "main", "renamed")
    (server.data_directory / "initial_volumes").unlink()  # As in release 0.4.0.
    server.options["config"].write_text(f"volume = main=1MiB\n{added_option}")
    for _ in range(2):
        RESTART_METHODS[method](server)
        assert len(server.execute_json_command("VOLUME.LIST")) == 1
        check_volume_is_missing(server, "main")
    assert server.execute_command("GET", "renamed:0") == make_page(0, 1)
    assert "--volume does not create 'main'" in server.read_log()


@pytest.mark.parametrize("is_resized", [False, True])
def test_start_without_the_recorded_ids_does_not_create_a_volume_that_replaced_another(
    server, is_resized
):
    server.options["config"].write_text("volume = main=1MiB\nvolume = staging=2MiB\n")
    server.restart()
    if is_resized:
        server.execute_command("VOLUME.RESIZE", "staging", "3MiB")
    server.execute_command("VOLUME.DELETE", "main")
    server.execute_command("VOLUME.RENAME", "staging", "main")
    (server.data_directory / "initial_volumes").unlink()
    server.restart()
    check_volume_is_missing(server, "staging")


def test_start_without_the_recorded_ids_creates_a_deleted_and_an_added_volume(server):
    server.execute_command("VOLUME.CREATE", "unchanged", "1MiB")
    server.execute_command("VOLUME.DELETE", "main")
    (server.data_directory / "initial_volumes").unlink()
    server.options["config"].write_text("volume = main=1MiB\nvolume = added=1MiB\n")
    server.restart()
    for name in "main", "added":
        assert not any(server.execute_command("GET", f"{name}:0"))
