"""Takes a volume through every volume operation and checks its state after each."""

import itertools
import json

import redis

from harness.pages import PAGE_SIZE_BYTES, make_key, make_page, parse_write_id

_volume_numbers = itertools.count()


def run_volume_cycle(connection):
    """A command that a crash interrupts must be applied completely or not at all."""
    volume_number = next(_volume_numbers)
    name = f"cycle{volume_number}"
    new_name = f"{name}_renamed"
    pages = make_key(0, name), make_page(0, 7), make_key(2, name), make_page(2, 7)
    previous_state = {}
    for command, expected_state in [
        (("VOLUME.CREATE", name, 3 * PAGE_SIZE_BYTES), {name: [0, 0, 0]}),
        (("MSET", *pages), {name: [7, 0, 7]}),
        (("VOLUME.RESIZE", name, 2 * PAGE_SIZE_BYTES), {name: [7, 0]}),
        (("VOLUME.RESIZE", name, 4 * PAGE_SIZE_BYTES), {name: [7, 0, 0, 0]}),
        (("VOLUME.RENAME", name, new_name), {new_name: [7, 0, 0, 0]}),
        # Every second volume gets into the catalog; the others exist only in the log.
        (("POOL.CHECKPOINT" if volume_number % 2 else "PING",), {new_name: [7, 0, 0, 0]}),
        (("VOLUME.DELETE", new_name), {}),
    ]:
        reply = connection.execute_command(*command)
        while (state := _read_state(connection, (name, new_name))) is None:
            pass
        if isinstance(reply, redis.ConnectionError) and state == previous_state:
            return
        assert state == expected_state, f"{command[0]} replied {reply!r} and left {state}"
        previous_state = state


def _read_state(connection, names):
    """Returns the write_ids of each existing volume of `names`, or None after a disconnect."""
    volumes = connection.execute_command("VOLUME.LIST")
    if isinstance(volumes, redis.ConnectionError):
        return None
    state = {}
    for volume in json.loads(volumes):
        if volume["name"] in names:
            pages = connection.execute_command("PAGE.SCAN", volume["name"], 0, volume["page_count"])
            if isinstance(pages, redis.ConnectionError):
                return None
            state[volume["name"]] = list(itertools.starmap(parse_write_id, enumerate(pages)))
    return state
