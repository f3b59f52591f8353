"""Damages a server's files, and brings a server back from a fault of its disk."""

from harness.wait import wait_until


def flip_bit(path, offset_bytes):
    with path.open("r+b") as file:
        file.seek(offset_bytes)
        [byte] = file.read(1)
        file.seek(offset_bytes)
        file.write(bytes([byte ^ 4]))


def restart_with_empty_pool(server):
    server.stop()
    (server.data_directory / "hot_pages").unlink(missing_ok=True)
    server.start()


def wait_for_checkpoint(load):
    connection = load.connect()

    def try_checkpoint():
        reply = connection.execute_command("POOL.CHECKPOINT", expected_errors=("IOERR",))
        return not isinstance(reply, Exception)

    wait_until(try_checkpoint, "a successful checkpoint")


def restart_after_power_loss(server, file_system):
    server.kill()
    file_system.restore_power()
    server.start()


def cut_power_and_restart(load, file_system, seed):
    with load.expect_outage(allows_io_errors=True):
        file_system.cut_power(seed)
        restart_after_power_loss(load.server, file_system)
