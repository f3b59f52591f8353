"""File systems on loop devices."""

import contextlib
import subprocess


@contextlib.contextmanager
def mount_image(image_path, size, mount_path, file_system_type="ext4", options=()):
    mount_path.mkdir()
    subprocess.run(["truncate", "--size", size, image_path], check=True)
    subprocess.run([f"mkfs.{file_system_type}", "-q", *options, image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_path], check=True)
        image_path.unlink()
