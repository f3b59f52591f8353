"""The Debian package, installed by dpkg into an empty root directory."""

import ctypes
import json
import os
import re
import shlex
import shutil

import pytest

from harness.binaries import BUILD_DIRECTORY, run_cli
from harness.server import ServerExitedError
from installation.consumer_project import run_command

CONFIG_PATH = "etc/pagepool/pagepool.conf"
UNIT_PATH = "usr/lib/systemd/system/pagepool.service"


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "-B", directory, cwd=BUILD_DIRECTORY)
    (path,) = directory.glob("pagepool_*.deb")
    return path


def run_dpkg(root, *arguments):
    options = [f"--root={root}", f"--log={root}/dpkg.log", "--path-include=*"]
    # The dependencies and the tools of the maintainer scripts are outside `root`.
    options.append("--force-depends,script-chrootless,bad-path")
    run_command("fakeroot", "dpkg", *options, *arguments)


@pytest.fixture
def root(package, tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    for name in ("var/lib/dpkg", "var/lib/pagepool", "run/pagepool", "srv/pagepool"):
        (root / name).mkdir(parents=True)
    run_dpkg(root, "--install", package)
    yield root
    shutil.rmtree(root)


def create_service(root, create_server):
    """Returns a small server with the unit's options and config file, relocated into `root`."""
    config = root / CONFIG_PATH
    config.write_text(config.read_text().replace("= /", f"= {root}/"))
    unit = (root / UNIT_PATH).read_text().replace("\\\n", "")
    for name, value in re.findall(r"^Environment=(\w+)=(.*)", unit, re.MULTILINE):
        unit = unit.replace(f"${{{name}}}", value)
    program, subcommand, *arguments = shlex.split(re.search(r"ExecStart=(.*)", unit)[1])
    assert subcommand == "serve"
    options = {
        flag.removeprefix("--").replace("-", "_"): root / value.lstrip("/")
        for flag, value in zip(arguments[::2], arguments[1::2], strict=True)
    }
    server = create_server(**options | {"socket_group": os.getgid()}, data_dir=None, init=False)
    server.binary = root / "usr/bin" / program
    return server


def test_service_serves_verified_load_through_resizes(root, create_server):
    server = create_service(root, create_server)
    server.options["init"] = True
    server.start().stop()
    server.options["init"] = False
    server.start()

    load = "--data-size 96MiB --large-pool 128MiB --resizes 2 --resize-interval 0.5s --warmup 0.5s"
    command = [server.binary, "bench", "--server", server.socket_path, *load.split()]
    report = json.loads(run_command(*command, "--control=0", "--json", cwd=root).stdout)

    assert report["passed"]
    assert server.get_status()["generation"] >= 3
    server.stop()


def test_service_sends_its_library_to_a_process_with_another_layout(root, create_server):
    server = create_service(root, create_server)
    server.options["init"] = True
    server.start()
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "other-layout/libpagepool.so"))
    handle = ctypes.c_void_p()
    assert library.pagepool_attach(bytes(server.socket_path), ctypes.byref(handle)) == 0
    library.pagepool_detach(handle)
    server.stop()


def test_service_refuses_an_empty_or_outdated_disk(root, create_server):
    server = create_service(root, create_server)
    with pytest.raises(ServerExitedError, match="--init"):
        server.start()
    server.options["init"] = True
    server.start().stop()
    server.options["init"] = False
    data_directory = root / "srv/pagepool/data"
    run_command("cp", "--archive", data_directory, root / "snapshot")
    server.start().stop()
    shutil.rmtree(data_directory)
    (root / "snapshot").rename(data_directory)
    server.log_path.write_text("")
    with pytest.raises(ServerExitedError, match="witness"):
        server.start()


def test_installation_creates_the_user_and_declares_libraries(root, package):
    assert re.search("^pagepool:.*nologin$", (root / "etc/passwd").read_text(), re.MULTILINE)
    assert "liburing2" in run_command("dpkg-deb", "--field", package, "Depends").stdout


def test_upgrade_keeps_the_config_and_purge_keeps_the_data(root, package):
    kept_paths = [root / "srv/pagepool/data", root / "var/lib/pagepool/witness"]
    for path in [root / CONFIG_PATH, *kept_paths]:
        path.write_text("edited")
    run_dpkg(root, "--install", package)
    assert (root / CONFIG_PATH).read_text() == "edited"

    run_dpkg(root, "--purge", "pagepool")
    assert not (root / "usr").exists()
    assert not (root / CONFIG_PATH).exists()
    assert [path.read_text() for path in kept_paths] == ["edited", "edited"]


def test_systemd_accepts_the_unit(root):
    (root / UNIT_PATH).with_name("sysinit.target").write_text("[Unit]\n")
    result = run_command(
        "systemd-analyze", "verify", f"--root={root}", "--man=no", "pagepool.service"
    )
    assert result.stdout + result.stderr == ""


def test_example_config_has_only_options_of_serve(root):
    keys = re.findall(r"^#?([a-z-]+) = ", (root / CONFIG_PATH).read_text(), re.MULTILINE)
    assert "data-dir" in keys
    assert set(keys) <= set(re.findall(r"--([a-z-]+)", run_cli("serve", "--help").stdout))


def test_man_page_renders_and_has_every_subcommand(root):
    path = root / "usr/share/man/man1/pagepool.1"
    result = run_command("groff", "-man", "-ww", "-Tascii", "-P-cbou", path)
    assert result.stderr == ""
    help_text = run_cli("--help").stdout.split("Subcommands:")[1]
    section = result.stdout.split("SUBCOMMANDS")[1].split("EXIT STATUS")[0]
    subcommands = re.findall(r"^ {2}([a-z-]+)", help_text, re.MULTILINE)
    assert "serve" in subcommands
    assert re.findall(r"^ {7}([a-z-]+)", section, re.MULTILINE) == subcommands
