"""Each documented way to depend on libpagepool gives a program that works through resizes."""

import os
import shlex
import shutil

import pytest

from harness.binaries import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from installation.consumer_project import (
    SOURCE_DIRECTORY,
    build_consumer,
    run_command,
    run_consumer_through_resizes,
)


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    """An installation that was moved afterwards, so that an absolute path in it would fail."""
    directory = tmp_path_factory.mktemp("install")
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "original")
    return (directory / "original").rename(directory / "moved")


@pytest.fixture
def installed_server(prefix, create_server):
    server = create_server()
    server.binary = prefix / "bin/pagepool"
    return server.start()


def test_find_package(prefix, installed_server, tmp_path):
    program = build_consumer(tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_consumer_through_resizes(program, installed_server)


def test_pkg_config(prefix, installed_server, tmp_path):
    environment = os.environ | {"PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")}
    flags = run_command("pkg-config", "--cflags", "--libs", "pagepool", env=environment).stdout
    program = tmp_path / "consumer"
    source_path = SOURCE_DIRECTORY / "consumer.c"
    run_command("cc", source_path, "-o", program, *shlex.split(flags), f"-Wl,-rpath,{prefix}/lib")
    run_consumer_through_resizes(program, installed_server)


def test_installed_sqlite_extension(prefix, installed_server, tmp_path):
    script = f"""
.load {prefix}/lib/pagepool_sqlite
.open file:example?vfs=pagepool&socket={installed_server.socket_path}
CREATE TABLE numbers AS SELECT 42 AS value;
SELECT value FROM numbers;
"""
    assert run_command("sqlite3", "-bail", input=script, cwd=tmp_path).stdout == "42\n"
    assert b'"sqlite.example"' in installed_server.execute_command("VOLUME.LIST")


@pytest.mark.timeout(900)  # It compiles the library.
def test_fetch_content_builds_only_the_library(server, tmp_path):
    # A new repository includes uncommitted changes, and works in a checkout without history.
    repository = tmp_path / "repository"
    ignore = shutil.ignore_patterns(".*", "build", "build-*", "tests")
    shutil.copytree(REPOSITORY_DIRECTORY, repository, ignore=ignore)
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@example.com"]
    run_command(*git, "init", "--initial-branch=main")
    run_command(*git, "add", ".")
    run_command(*git, "commit", "--no-gpg-sign", "--message=Snapshot")

    program = build_consumer(
        tmp_path,
        f"-DPAGEPOOL_URL={repository.as_uri()}",
        *[f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in ("Boost", "OpenSSL", "GTest")],
    )

    included_files = run_command("ninja", "-C", program.parent, "-t", "deps").stdout
    assert "/fmt/" in included_files
    for server_dependency in ("/boost/", "/openssl/", "/CLI/", "/nlohmann/", "/sqlite3"):
        assert server_dependency not in included_files
    run_consumer_through_resizes(program, server)
