"""Boots Debian in QEMU and runs the tests of this directory in it. Arguments go to pytest."""

import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.binaries import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from host.guest_image import create_file_system_image, get_image_directory
from installation.consumer_project import run_command

PREVIOUS_RELEASE_COMMIT = "7664fb7"
CONSOLE_LOG_PATH = REPOSITORY_DIRECTORY / ".tools/guest-console.log"
GUEST_TIMEOUT_S = 3600
NUMA_NODE_COUNT = 2
NUMA_NODE_MIB = 1024


def build_package(build_directory, package_path):
    with tempfile.TemporaryDirectory() as name:
        run_command("cpack", "-B", name, cwd=build_directory)
        (path,) = Path(name).glob("pagepool_*.deb")
        shutil.move(path, package_path)


def get_previous_package():
    """Returns the package of the previous release, which the first call builds."""
    package_path = REPOSITORY_DIRECTORY / f".tools/pagepool-{PREVIOUS_RELEASE_COMMIT}.deb"
    if not package_path.exists():
        print(f"Building {package_path}", flush=True)
        with tempfile.TemporaryDirectory() as name:
            run_command("git", "clone", "--shared", "--no-checkout", REPOSITORY_DIRECTORY, name)
            run_command("git", "checkout", PREVIOUS_RELEASE_COMMIT, cwd=name)
            run_command("cmake", "-GNinja", "-Bbuild", cwd=name)
            run_command("cmake", "--build", "build", cwd=name)
            build_package(Path(name) / "build", package_path)
    return package_path


def create_test_disk(directory, pytest_arguments):
    """The guest mounts this disk at /mnt and runs its run.sh."""
    root = directory / "test-disk"
    for name in ("include", "tests"):
        shutil.copytree(REPOSITORY_DIRECTORY / name, root / name)
    shutil.copy(REPOSITORY_DIRECTORY / "pyproject.toml", root)
    shutil.copy(get_previous_package(), root / "previous.deb")
    if package_path := os.environ.get("PAGEPOOL_PACKAGE"):
        shutil.copy(package_path, root / "current.deb")
    else:
        build_package(BUILD_DIRECTORY, root / "current.deb")
    (root / "build").mkdir()
    (root / "build/pagepool").symlink_to("/usr/bin/pagepool")
    (root / "build/libpagepool.so").symlink_to("/usr/lib/libpagepool.so")
    options = ["-v", "--color=no", "--durations=5", "--override-ini=testpaths=tests/host"]
    (root / "run.sh").write_text(
        "echo -1000 >/proc/self/oom_score_adj\n"  # An OOM kill must fail only its own test.
        f"cd /mnt && python3 -m pytest {shlex.join(options + pytest_arguments)} >/dev/ttyS1 2>&1\n"
        "echo $? >/dev/ttyS2\n"
    )
    create_file_system_image(root, directory / "test.img", "256M")


def build_qemu_command(image_directory, directory):
    kernel_options = [
        "root=/dev/vda rw console=ttyS0 panic=-1 pagepool.test_guest",
        "mitigations=off",  # Page table isolation flushes the emulated TLB at each system call.
        'systemd.run="mount /dev/vdb /mnt" systemd.run="sh /mnt/run.sh"',
    ]
    command = [
        *["qemu-system-x86_64", "-nodefaults", "-no-reboot", "-display", "none"],
        # The package uses SSE 4.2. Emulating AVX would make the guest slower.
        *["-accel", "tcg", "-cpu", "Westmere"],
        *["-smp", f"sockets={NUMA_NODE_COUNT}", "-m", NUMA_NODE_COUNT * NUMA_NODE_MIB],
        *["-kernel", image_directory / "vmlinuz", "-initrd", image_directory / "initrd.img"],
        *["-append", " ".join(kernel_options)],
        *["-serial", f"file:{CONSOLE_LOG_PATH}", "-serial", "stdio"],
        *["-serial", f"file:{directory / 'exit_code'}"],
    ]
    for node in range(NUMA_NODE_COUNT):
        command += ["-object", f"memory-backend-ram,id=memory{node},size={NUMA_NODE_MIB}M"]
        command += ["-numa", f"node,cpus={node},memdev=memory{node}"]
    for path in (image_directory / "root.img", directory / "test.img", directory / "data.img"):
        escaped_path = str(path).replace(",", ",,")
        command += ["-drive", f"file={escaped_path},if=virtio,format=raw,snapshot=on"]
    return list(map(str, command))


def main():
    image_directory = get_image_directory()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        create_test_disk(directory, sys.argv[1:])
        (directory / "empty").mkdir()
        create_file_system_image(directory / "empty", directory / "data.img", "8G")
        command = build_qemu_command(image_directory, directory)
        subprocess.run(command, stdin=subprocess.DEVNULL, timeout=GUEST_TIMEOUT_S, check=True)
        exit_code = (directory / "exit_code").read_text().strip()
    if exit_code != "0":
        sys.exit(f"pytest in the guest: exit_code={exit_code or None}; see {CONSOLE_LOG_PATH}")


if __name__ == "__main__":
    main()
