"""Builds and runs the C program in consumer/, which knows pagepool only as a dependency."""

import shutil
import subprocess
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parent / "consumer"


def run_command(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    assert result.returncode == 0, f"{arguments} failed\n{result.stdout}{result.stderr}"
    return result


def build_consumer(directory, *cmake_options):
    """Returns the path of the program."""
    shutil.copytree(SOURCE_DIRECTORY, directory / "source")
    run_command("cmake", "-GNinja", "-Ssource", "-Bbuild", *cmake_options, cwd=directory)
    run_command("cmake", "--build", directory / "build")
    return directory / "build/consumer"


def run_consumer_through_resizes(program, server):
    final_generation = server.get_status()["generation"] + 2
    command = [program, server.socket_path, str(final_generation)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as consumer:
        try:
            assert consumer.stdout.readline() == "ready\n"
            server.resize_pool("192MiB")
            server.resize_pool("64MiB")
            assert consumer.wait(60) == 0
            assert int(consumer.stdout.read()) == 64 << 20
        finally:
            consumer.kill()
