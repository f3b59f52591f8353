"""The expected contents of all volumes: a dictionary from each name to its pages' write_ids."""

import copy
import json

from harness.pages import PAGE_SIZE_BYTES, read_write_ids, write_pages


def execute_operation(client, operation):
    match operation:
        case ("WRITE", name, page_numbers, write_id):
            write_pages(client, page_numbers, write_id, name)
        case ("CREATE" | "RESIZE" as verb, name, page_count):
            client.execute_command(f"VOLUME.{verb}", name, page_count * PAGE_SIZE_BYTES)
        case ("CHECKPOINT",):
            client.execute_command("POOL.CHECKPOINT")
        case (verb, *names):
            client.execute_command(f"VOLUME.{verb}", *names)


def apply_operation(volumes, operation):
    """Returns the volumes after `operation`."""
    volumes = copy.deepcopy(volumes)
    match operation:
        case ("WRITE", name, page_numbers, write_id):
            for page_number in page_numbers:
                volumes[name][page_number] = write_id
        case ("CREATE" | "RESIZE", name, page_count):
            volumes[name] = (volumes.get(name, []) + [0] * page_count)[:page_count]
        case ("RENAME", name, new_name):
            volumes[new_name] = volumes.pop(name)
        case ("DELETE", name):
            del volumes[name]
    return volumes


def run_operations(client, volumes, operations):
    """Returns the expected volumes after `operations`."""
    for operation in operations:
        execute_operation(client, operation)
        volumes = apply_operation(volumes, operation)
    return volumes


def read_volumes(client):
    return {
        volume["name"]: read_write_ids(client, range(volume["page_count"]), volume["name"])
        for volume in json.loads(client.execute_command("VOLUME.LIST"))
    }
