"""A node takes only the administrator's roster changes, keeps them, and refuses revoked radios."""

from collections.abc import Iterator

import numpy as np

from cellmesh.analysis.history.reading import Event
from cellmesh.analysis.history.schema import CHANNELS_KEY, REVOCATION_KEY, EventType
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.violations import ViolationKind, ViolationLog, format_time


def check_roster(run: Run, log: ViolationLog) -> None:
    for node, changes in run.roster.changes.items():
        stamps: dict[tuple[int, int], int] = {}  # Of the entries, by subject and disk.
        revocations: dict[tuple[int, int], int] = {}  # When each was taken.
        for change, end_us in changes:
            time_us, subject = change.time_us, change.owner
            if not _is_signed(run, change):
                detail = f"{change.key} with channels={change.text!r}"
                log.add(time_us, ViolationKind.UNSIGNED_ROSTER_CHANGE, node, subject, detail)
            if change.key == REVOCATION_KEY:
                revocations.setdefault((subject, end_us), time_us)
                continue
            if change.value < (stamp := stamps.get((subject, end_us), 0)):
                detail = f"the roster entry with stamp={change.value} follows {stamp=}"
                log.add(time_us, ViolationKind.VERSION_REGRESSION, node, subject, detail)
            stamps[subject, end_us] = change.value
        for (subject, end_us), start_us in revocations.items():
            for time_us, item in _iterate_acceptances(run, node, subject):
                if start_us < time_us < end_us and node != subject:
                    detail = f"{item}, after its revocation at {format_time(start_us)}"
                    log.add(time_us, ViolationKind.REVOKED_RADIO_ACCEPTED, node, subject, detail)


def _is_signed(run: Run, change: Event) -> bool:
    requests = [
        each
        for each in run.roster.requests
        if each.owner == change.owner and each.time_us <= change.time_us
    ]
    if change.key == REVOCATION_KEY:
        return any(each.key == REVOCATION_KEY for each in requests)
    provisioned = " ".join(run.history.scenario.nodes[change.owner].channels)
    return any(
        change.text == (each.text if each.key == CHANNELS_KEY else provisioned)
        for each in requests
        if each.key != REVOCATION_KEY
    )


def _iterate_acceptances(run: Run, node: int, subject: int) -> Iterator[tuple[int, str]]:
    """Yield the time of each frame, message and cell of `subject` that `node` took or showed."""
    history = run.history
    frames, receptions = history.frames, history.receptions
    frame_ids = receptions["frame_id"][(receptions["receiver"] == node) & receptions["is_accepted"]]
    is_accepted = (frames["sender"] == subject) & np.isin(frames["frame_id"], frame_ids)
    for time_us in frames["end_us"][is_accepted].tolist():
        yield time_us, "a frame is accepted"
    events, rows = history.events, history.find_events(EventType.MESSAGE_DELIVERED)
    rows = rows[(events["node"][rows] == node) & (events["owner"][rows] == subject)]
    for time_us in events["time_us"][rows].tolist():
        yield time_us, "a message is delivered"
    copies = history.read_copies(node)
    cells = run.versions.cells[run.versions.find_ranks(copies["version_id"], copies["time_us"])]
    for time_us in copies["time_us"][
        copies["is_shown"] & (cells // KIND_COUNT == subject)
    ].tolist():
        yield time_us, "a cell is shown"
