"""Checks the sequential client of a volume against a model."""

from typing import NamedTuple

from history_check.record import Outcome


class _Volume(NamedTuple):
    name: str
    write_ids: tuple
    volume_id: int | None = None  # None until a listing has shown it.


def _apply_change(volume, request):
    details = request.details
    if details["command"] == "VOLUME.CREATE":
        return _Volume(details["name"], (0,) * details["page_count"])
    if details["command"] == "VOLUME.DELETE":
        return None
    if details["command"] == "VOLUME.RENAME":
        return volume._replace(name=details["name"])
    if details["command"] == "VOLUME.RESIZE":
        page_count = details["page_count"]
        return volume._replace(write_ids=(volume.write_ids + (0,) * page_count)[:page_count])
    write_ids = list(volume.write_ids)
    for page_number in details["pages"]:
        write_ids[page_number] = request.request_id
    return volume._replace(write_ids=tuple(write_ids))


def _match_listing(candidates, rows, used_ids):
    if not rows:
        return candidates & {None}
    name, page_count, volume_id = (rows[0][key] for key in ("name", "page_count", "id"))
    matches = {
        volume._replace(volume_id=volume_id)
        for volume in candidates - {None}
        if (len(rows), volume.name, len(volume.write_ids)) == (1, name, page_count)
        and volume.volume_id == (volume_id if volume_id in used_ids else None)
    }
    used_ids.add(volume_id)
    return matches


def check_volumes(requests):
    """`candidates` has the states that the record permits; None is a missing volume. The client
    fences and observes the volume before each change, so at most one change is undecided."""
    candidates, used_ids = {None}, set()
    for request in requests:
        previous_candidates = candidates
        if request.operation == "change_volume" and request.outcome != Outcome.REJECTED:
            changed = {_apply_change(volume, request) for volume in candidates}
            candidates = changed if request.outcome == Outcome.OK else changed | candidates
        elif request.operation == "list_volumes" and request.outcome == Outcome.OK:
            candidates = _match_listing(candidates, request.details["rows"], used_ids)
        elif request.operation == "scan_volume" and request.outcome == Outcome.OK:
            write_ids = tuple(request.details["write_ids"])
            candidates = {volume for volume in candidates if volume.write_ids == write_ids}
        if not candidates:
            yield f"volumes: {request} matches none of {previous_candidates}"
            return
