"""A path in the config file never silently names another directory than the user meant."""

import shutil

import pytest

from harness.server import ServerExitedError


@pytest.mark.parametrize(
    ("value", "expected_error"),
    [
        ("data ; the fast disk", "';' does not end a value"),
        ("data;", "';' does not end a value"),
        ("~/data", "'~' and variables are not expanded"),
        ("$HOME/data", "'~' and variables are not expanded"),
        ("\u201cdata\u201d", "typographic quotes"),
    ],
)
def test_ambiguous_value_must_be_quoted(create_server, tmp_path, value, expected_error):
    config_path = tmp_path / "config"
    server = create_server(config=config_path, data_dir=None, socket_path=tmp_path / "socket")
    config_path.write_text(f"data-dir = {value}\n")
    with pytest.raises(ServerExitedError, match=f"exit code 2: .*config:1: {expected_error}"):
        server.start(cwd=tmp_path)
    assert list(tmp_path.iterdir()) == [config_path]
    config_path.write_text(f'data-dir = "{value}"\n')
    server.start(cwd=tmp_path).stop()
    assert (tmp_path / value / "manifest").exists()
    shutil.rmtree(tmp_path / value)
