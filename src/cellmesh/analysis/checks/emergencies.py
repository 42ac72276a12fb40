"""Each call for help is a write of its own, and an acknowledged one can be shown elsewhere."""

from cellmesh.analysis.history.reading import Event
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.violations import ViolationKind, ViolationLog


def check_emergencies(run: Run, log: ViolationLog) -> None:
    if not run.history.has_client_reads:  # Earlier releases merged calls with equal texts.
        return
    versions, events = run.versions, run.history.events
    rows = run.history.find_events(EventType.CELL_WRITTEN, EventType.CELL_ACKNOWLEDGED)
    written_values: set[tuple[int, int | str]] = set()
    for event in run.history.read_events(rows[versions.is_call[events["version_id"][rows]]]):
        key = (event.node, versions.get_value(event.version_id))
        if event.type is EventType.CELL_WRITTEN:
            kind, is_wrong = ViolationKind.CALL_MERGED, key in written_values
            written_values.add(key)
        else:
            kind = ViolationKind.ACKNOWLEDGED_CALL_INVISIBLE
            is_wrong = not _can_be_shown(run, event)
        if is_wrong:
            detail = f"{event.type} names {versions.describe_version(event.version_id)}"
            log.add(event.time_us, kind, event.node, event.node, detail)


def _can_be_shown(run: Run, acknowledgement: Event) -> bool:
    """Return whether one other node had both a walk-in's identity and the acknowledged version."""
    time_us, version_id = acknowledgement.time_us, acknowledgement.version_id
    nodes = run.identities.list_other_holders(acknowledgement.node, time_us)
    return nodes is None or any(
        ((copies["version_id"] == version_id) & (copies["time_us"] <= time_us)).any()
        for copies in map(run.history.read_copies, nodes)
    )
