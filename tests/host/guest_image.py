"""Builds the Debian image that run_guest.py boots."""

import hashlib
import platform
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.binaries import REPOSITORY_DIRECTORY

CACHE_DIRECTORY = REPOSITORY_DIRECTORY / ".tools/guest-image"
# The guest has no network, so the list includes the libraries on which the package depends.
GUEST_PACKAGES = [
    "dbus",
    "initramfs-tools",
    "libaio1",
    "libfmt9",
    "libisal2",
    "libsqlite3-0",
    "libssl3",
    "liburing2",
    "linux-image-cloud-amd64",
    "numactl",
    "procps",
    "python3-psutil",
    "python3-pytest",
    "python3-pytest-timeout",
    "python3-redis",
    "systemd-sysv",
    "udev",
    "zstd",
]


def list_apt_source_files():
    patterns = ("sources.list", "sources.list.d/*.list", "sources.list.d/*.sources")
    return [path for pattern in patterns for path in sorted(Path("/etc/apt").glob(pattern))]


def create_file_system_image(source_directory, image_path, size):
    command = ["mke2fs", "-q", "-t", "ext4", "-d", source_directory, image_path, size]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def build_image(output_directory):
    root = output_directory / "root"
    suite = platform.freedesktop_os_release()["VERSION_CODENAME"]
    options = ["--quiet", "--variant=apt", f"--include={','.join(GUEST_PACKAGES)}"]
    # In its own mount namespace, an interrupted run leaves nothing mounted below `root`.
    command = ["unshare", "--mount", "mmdebstrap", *options, suite, root, *list_apt_source_files()]
    subprocess.run(command, check=True)
    for name in ("vmlinuz", "initrd.img"):
        shutil.copy(root / name, output_directory)
    create_file_system_image(root, output_directory / "root.img", "8G")
    shutil.rmtree(root)


def get_image_directory():
    """Returns a directory with vmlinuz, initrd.img and root.img, which the first call builds."""
    directory = CACHE_DIRECTORY / hashlib.sha256(repr(GUEST_PACKAGES).encode()).hexdigest()[:16]
    if not directory.exists():
        print(f"Building the guest image in {directory}", flush=True)
        shutil.rmtree(CACHE_DIRECTORY, ignore_errors=True)
        CACHE_DIRECTORY.mkdir(parents=True)
        incomplete_directory = Path(tempfile.mkdtemp(dir=CACHE_DIRECTORY))
        build_image(incomplete_directory)
        incomplete_directory.rename(directory)
    return directory
