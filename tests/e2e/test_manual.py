"""The manual's examples run, its links resolve, and its names are those of the programs."""

import os
import re
import subprocess
import sys
import tempfile
import urllib.request

import pytest

from harness.binaries import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_cli
from harness.server_log import get_logged_port

PAGES = {
    path.stem: path
    for path in [REPOSITORY_DIRECTORY / "README.md", *REPOSITORY_DIRECTORY.glob("docs/*.md")]
}
# Their commands install packages, which tests/host does, or run test suites and benchmarks.
PAGES_WITH_LONG_EXAMPLES = {"installation", "testing", "simulation", "benchmarking", "performance"}
OTHER_OPTIONS = {"--bench-flags", "--initial-cluster-token", "--server-flags", "--prefix", "--wrap"}
START_SERVER = """
pagepool serve --data-dir /srv/pagepool/data --init --volume main=8MiB --pool-size 128MiB &
until redis-cli -p 7480 PING; do sleep 0.1; done
"""
STOP_SERVER = "kill $!; wait $!"
# What the text around an example tells the reader to have done, by a part of that example.
PRECONDITIONS = {
    "import redis": START_SERVER,
    "pagepool history": START_SERVER,
    "pagepool backup": START_SERVER,
    "pagepool restore": f"{STOP_SERVER}; rm -r /srv/pagepool/data",
    "pagepool volume adopt": """mkdir -p /srv/pagepool/import
        head -c 16384 /dev/urandom > /srv/pagepool/import/orders.heap""",
    "pagepool fleet soak": "tail -1 pagepool-fleet/hosts.txt > hosts.txt",
}
# These keep the examples small, and on this machine.
REPLACEMENTS = {
    r"(?m)^\./(run|test) .*": "",
    r"(/srv/pagepool|/var/lib/pagepool|/mnt/backups|/var/tmp)\b": r"root\1",
    r"--init\b|pagepool restore": r"\g<0> --wal-size 64MiB",
    r"--preset small-host --duration 1h": "--data-size 16MiB --duration 1s",
    r"resize 2GiB": "resize 256MiB",
    r"--if-generation \d+": "--if-generation 2",
    r"pagepool resize --cancel": r"\g<0> || test $? = 3",  # The resize may have ended.
    r"\bdb1\b": "localhost",
    r"\bpython3\b": sys.executable,
    r"\bredis-cli\b": "redis-cli -e",  # An error reply then fails the script.
    r"\bredis-benchmark\b": "redis-benchmark -n 1000",
}


def list_code_blocks(page_name):
    return re.findall(r"^ *```(\w+)\n(.*?)^ *```", PAGES[page_name].read_text(), re.M | re.S)


def build_script(page_name):
    """Returns the page's examples in order. Its Python blocks are one program."""
    blocks = list_code_blocks(page_name)
    python_blocks = [text for language, text in blocks if language == "python"]
    commands = [
        "ip link set lo up",
        "mkdir -p /srv/pagepool /var/lib/pagepool /mnt/backups /var/tmp",
    ]
    for language, text in blocks:
        if language == "c":
            text = f"cat > counter.c <<'END'\n{text}END"
        elif python_blocks[:1] == [text]:
            text = f"python3 - <<'END'\n{''.join(python_blocks)}END"
        elif language != "sh":
            continue
        commands += [setup for part, setup in PRECONDITIONS.items() if part in text] + [text]
    script = "\n".join(commands)
    for pattern, replacement in REPLACEMENTS.items():
        script = re.sub(pattern, replacement, script)
    return script


@pytest.mark.parametrize(
    "page_name",
    [
        name
        for name in sorted(PAGES.keys() - PAGES_WITH_LONG_EXAMPLES)
        if {"sh", "python"} & dict(list_code_blocks(name)).keys()
    ],
)
def test_examples_run(page_name):
    # The namespaces provide the default ports, and end every server with the script.
    command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    command += ["bash", "-exc", build_script(page_name)]
    environment = os.environ | {"PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"}
    with tempfile.TemporaryDirectory() as directory:
        os.symlink(BUILD_DIRECTORY, f"{directory}/build")
        for name in ("include", "tools"):
            os.symlink(REPOSITORY_DIRECTORY / name, f"{directory}/{name}")
        subprocess.run(
            command,
            cwd=directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            check=True,
            timeout=120,
        )


def test_links_name_existing_files_and_headings():
    def list_anchors(path):
        headings = re.findall(r"^#+ (.+)", path.read_text(), re.M)
        return [re.sub(r"[^\w -]", "", heading).replace(" ", "-").lower() for heading in headings]

    broken_links = []
    for path in {*PAGES.values(), *REPOSITORY_DIRECTORY.glob("*.md")}:
        for name, anchor in re.findall(r"\]\(([^)#:]*)#?([^):]*)\)", path.read_text()):
            target = path.parent / name if name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.name}: {name}#{anchor}")
    assert broken_links == []


def find_options(text):
    return set(re.findall(r"(?<![\w-])--[a-z][a-z-]+", text))


def read_help_texts(*subcommands):
    text = run_cli(*subcommands, "--help").stdout
    names = re.findall(r"^ {2}([a-z-]+)", text.partition("Subcommands:")[2], re.M)
    return text + "".join(read_help_texts(*subcommands, name) for name in names)


def test_documented_options_exist():
    known_options = find_options(read_help_texts()) | OTHER_OPTIONS
    patterns = "benchmarks/**/*.py", "benchmarks/tpcb/main.cc", "test", "tests/conftest.py"
    for pattern in (*patterns, "tools/check_history.sh"):
        for path in REPOSITORY_DIRECTORY.glob(pattern):
            known_options |= find_options(path.read_text())
    text = "".join(path.read_text() for path in PAGES.values())
    assert (
        find_options(re.sub(r"(cmake|dpkg|systemctl|pkg-config) .*", "", text)) - known_options
        == set()
    )


def test_every_server_option_status_field_command_and_metric_is_documented(start_server):
    def assert_documented(page_name, names):
        assert set(names) - set(re.findall(r"[\w.-]*\w", PAGES[page_name].read_text())) == set()

    server = start_server(metrics_listen="127.0.0.1:0")
    assert_documented("configuration", find_options(read_help_texts("serve")) - {"--help"})
    assert_documented("status", server.get_status())
    command = ["redis-cli", "-s", server.socket_path, "COMMAND", "LIST"]
    assert_documented("commands", subprocess.check_output(command, text=True).split())
    url = f"http://127.0.0.1:{get_logged_port(server, 'metrics')}/metrics"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        assert_documented(
            "monitoring", re.findall(r"TYPE pagepool_(\w+)", response.read().decode())
        )
