"""Promise 5, first half: silent owners are gone everywhere, and running ones are not."""

import math
from collections.abc import Iterator
from typing import get_args

from audit.checks import Finding
from audit.checks.cells import AGE_TOLERANCE_S
from audit.checks.deliveries import DELIVERY_TIMEOUT_S
from audit.checks.index import RecordIndex, is_present, list_cells
from audit.record import Read, Source
from cellmesh.client.model import NodeView

GONE_TIMEOUT_S = 900
SHUTDOWN_NOTICE_S = 120
_GONE_TOLERANCE_S = 30
_MIN_PRESENCE_S = 480  # An owner present for so long had many chances to be heard.


def check_stopped_owners(index: RecordIndex) -> Iterator[Finding]:
    """A reader may be catching up only until it has itself counted the silence or got a notice."""
    outages = {
        node: index.list_outages(node, ["kill", "stop"], ["start"]) for node in index.node_names
    }
    for reader in index.node_names:
        absences = index.list_absences(reader)
        connect_times_s = {each.connection: each.start_s for each in index.connects[reader]}
        findings: dict[tuple[str, str, float], Finding] = {}
        for read, views in index.iterate_polls(reader):
            recorded_owners = {view.name for view in read.views}
            for owner, view in views.items():
                for first, last in outages[owner]:
                    silence_s = read.start_s - first.end_s
                    if silence_s < 0 or (last and last.start_s < read.end_s):
                        continue
                    kinds = []
                    connect_s = connect_times_s[read.connection]
                    since_s = first.end_s if view.state == "alive" else max(first.end_s, connect_s)
                    if (
                        view.state != "gone"
                        and read.start_s - since_s > GONE_TIMEOUT_S + _GONE_TOLERANCE_S
                    ):
                        kinds.append("late_gone")
                    if (
                        view.state != "gone"
                        and since_s == first.end_s
                        and first.action == "stop"
                        and silence_s > SHUTDOWN_NOTICE_S
                        and is_present(absences, first.start_s - 120, first.end_s + 120)
                    ):
                        kinds.append("late_shutdown_notice")
                    age_s = view.last_heard_s if owner in recorded_owners else None
                    if age_s is not None and age_s + AGE_TOLERANCE_S < silence_s:
                        kinds.append("last_heard_understated")
                    for kind in kinds:
                        detail = (
                            f"{owner} is {view.state} with last_heard_s={age_s}, "
                            f"{silence_s:.0f} s after its {first.action}"
                        )
                        finding = Finding(kind, read.start_s, reader, detail)
                        findings.setdefault((kind, owner, first.end_s), finding)
        yield from findings.values()


def check_gone_reports(index: RecordIndex) -> Iterator[Finding]:
    absences = {node: index.list_absences(node) for node in index.node_names}
    for reader in index.node_names:
        reported_owners: set[str] = set()
        for read, views in index.iterate_polls(reader):
            for view in read.views:
                if view.state != "alive" and list_cells(view):
                    detail = f"{view.name} is {view.state}"
                    yield Finding("unreadable_cell_shown", read.start_s, reader, detail)
            start_s = read.start_s - _MIN_PRESENCE_S
            if not is_present(absences[reader], start_s, read.end_s):
                continue
            for owner, view in views.items():
                if view.state != "gone" or owner in reported_owners:
                    continue
                if is_present(absences[owner], start_s, read.end_s):
                    reported_owners.add(owner)
                    yield Finding("false_gone", read.start_s, reader, owner)


def check_restored_gone_states(index: RecordIndex) -> Iterator[Finding]:
    """A reader that restarts with its disk still knows that a stopped owner is gone.

    Evidence from a later boot of the owner withdraws the report, also after that boot has ended.
    """
    for reader in index.node_names:
        gone_times_s: dict[str, float] = {}
        heard_times_s: dict[str, float] = {}  # The evidence of each gone report, or infinity.
        for read in index.reads.get((reader, "poll"), ()):
            for view in read.views:
                gone_s = gone_times_s.pop(view.name, None)
                heard_s = heard_times_s.pop(view.name, math.inf)
                if view.state == "gone":
                    gone_times_s[view.name] = read.start_s
                    if view.last_heard_s is not None:  # A report restored at a boot has none.
                        heard_s = read.end_s - view.last_heard_s
                    heard_times_s[view.name] = heard_s
                elif (
                    gone_s is not None
                    and view.state == "catching_up"
                    and not index.has_lost_disk(reader, gone_s, read.end_s)
                    and _is_stopped(index, view.name, gone_s, read.end_s)
                    and not _has_evidence_of_later_boot(index, read, view, heard_s)
                ):
                    yield Finding("gone_forgotten", read.start_s, reader, view.name)


def _has_evidence_of_later_boot(
    index: RecordIndex, read: Read, view: NodeView, since_s: float
) -> bool:
    return view.last_heard_s is not None and any(
        fault.action == "start" and since_s < fault.start_s <= read.end_s - view.last_heard_s
        for fault in index.faults[view.name]
    )


def check_ended_sessions(index: RecordIndex) -> Iterator[Finding]:
    """A reader that has reported a clean stop shows the owner again only after its next start.

    Evidence from a later boot withdraws the report, also after that boot has ended.
    """
    for reader in index.node_names:
        notice_times_s: dict[str, float] = {}
        heard_times_s: dict[str, float] = {}  # The evidence of each of those reports.
        for read in index.reads.get((reader, "subscription"), ()):
            for view in read.views:
                age_s = view.last_heard_s
                if view.state == "gone" and age_s is not None and age_s < SHUTDOWN_NOTICE_S:
                    notice_times_s[view.name] = read.end_s
                    heard_times_s[view.name] = read.end_s - age_s
                elif (
                    view.state == "alive"
                    and (notice_s := notice_times_s.pop(view.name, None)) is not None
                    and not index.has_lost_disk(reader, notice_s, read.end_s)
                    and _is_stopped(index, view.name, notice_s, read.end_s)
                    and not _has_evidence_of_later_boot(index, read, view, heard_times_s[view.name])
                ):
                    yield Finding("ended_session_shown", read.end_s, reader, view.name)


def check_last_writes(index: RecordIndex) -> Iterator[Finding]:
    """A subscriber sees a cleanly stopped owner's last status before it sees the owner gone.

    Otherwise the gone report says that a write is missing, and that status arrives within
    `DELIVERY_TIMEOUT_S` of the last fault of either node.
    A reader that is partitioned from the owner since before that write can only time it out.
    """
    for reader in index.node_names:
        shown_statuses: set[str] = set()
        announced: dict[tuple[str, str], float] = {}  # Times, by owner and missing status.
        for read in index.reads.get((reader, "subscription"), ()):
            for view in read.views:
                if view.status:
                    shown_statuses.add(view.status.value)
                if view.state != "gone":
                    continue
                for first, last in index.list_outages(view.name, ["stop"], ["start"]):
                    end_s = min(first.end_s + SHUTDOWN_NOTICE_S, last.start_s if last else math.inf)
                    writes = [
                        write
                        for write in index.writes[view.name, "status"]
                        if write.result and read.start_s < write.start_s < first.start_s
                    ]
                    if not (writes and first.start_s < read.end_s < end_s):
                        continue
                    if (status := writes[-1].value) in shown_statuses:
                        continue
                    key = view.name, status
                    if view.is_last_write_missing:
                        announced.setdefault(key, read.end_s)
                    elif not (
                        (key in announced and _holds_status(index, view, status))
                        or _is_timeout_in_partition(index, read, view, writes[-1].start_s)
                    ):
                        detail = f"{view.name} is gone without {status!r}"
                        yield Finding("last_write_not_shown", read.end_s, reader, detail)
        for (owner, status), time_s in announced.items():
            arrival_times_s = (
                read.end_s
                for source in get_args(Source)
                for read in index.reads.get((reader, source), ())
                for view in read.views
                if view.name == owner and _holds_status(index, view, status)
            )
            faults = (*index.faults[reader], *index.faults[owner])
            arrived_s = min(arrival_times_s, default=math.inf)
            since_s = max([time_s, *(each.end_s for each in faults if each.end_s < arrived_s)])
            kind = "last_write_announced_missing"
            if arrived_s > since_s + DELIVERY_TIMEOUT_S:
                kind = "last_write_overdue" if arrived_s < math.inf else "last_write_never_arrived"
            yield Finding(kind, time_s, reader, f"{owner}: {status!r}")


def _is_timeout_in_partition(
    index: RecordIndex, read: Read, view: NodeView, since_s: float
) -> bool:
    """Return whether `view` reports a timeout at a reader partitioned from it since `since_s`."""
    return (view.last_heard_s or 0) >= GONE_TIMEOUT_S and any(
        view.name not in first.nodes
        and first.end_s < since_s
        and (last is None or read.end_s < last.start_s)
        for first, last in index.list_outages(read.node, ["partition"], ["heal"])
    )


def _holds_status(index: RecordIndex, view: NodeView, status: str) -> bool:
    """Return whether `view` has `status` or a later one, readable or in `last_known`."""
    values = [write.value for write in index.writes[view.name, "status"]]
    cell = view.status or (view.last_known.status if view.last_known else None)
    return cell is not None and cell.value in values[values.index(status) :]


def _is_stopped(index: RecordIndex, node: str, start_s: float, end_s: float) -> bool:
    return any(
        first.start_s <= start_s and (last is None or end_s <= last.start_s)
        for first, last in index.list_outages(node, ["kill", "stop"], ["start"])
    )
