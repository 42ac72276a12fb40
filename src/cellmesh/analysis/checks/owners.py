"""Promises 1 and 2 at the owner of a latest-value cell: what it stores and acknowledges."""

from dataclasses import dataclass, field
from itertools import groupby, pairwise
from operator import attrgetter

import numpy as np

from cellmesh.analysis.checks.lost_disk import classify_displacement
from cellmesh.analysis.history.reading import NULL, Event
from cellmesh.analysis.history.schema import IDENTITY, POSITION, EventType
from cellmesh.analysis.intervals import Integers
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT, decode_positions
from cellmesh.analysis.violations import ViolationKind, ViolationLog
from cellmesh.scenario.geometry import compute_distance_m

POSITION_ROUNDING_M = 0.02  # The history rounds a fix to 1e-7 degrees, about 1 cm, on each axis.
_LOST = ViolationKind.ACKNOWLEDGED_WRITE_LOST


def check_owners(run: Run, first_held_us: Integers, log: ViolationLog) -> None:
    """`first_held_us[rank]` is when a node other than the owner first held that version."""
    _check_sessions(run, log)
    _check_stored_versions(run, log)
    _check_writes(run, log)
    _check_disks(run, first_held_us, log)


def _check_sessions(run: Run, log: ViolationLog) -> None:
    starts = run.history.iterate_events(EventType.SESSION_STARTED)
    for previous, event in pairwise(starts):
        if (
            previous.node == event.node
            and event.epoch <= previous.epoch
            and not run.disks.has_lost_disk(event.node, previous.time_us, event.time_us)
        ):
            detail = f"opens epoch={event.epoch} after epoch={previous.epoch} on the same disk"
            log.add(event.time_us, ViolationKind.EPOCH_NOT_RAISED, event.node, event.node, detail)


def _check_stored_versions(run: Run, log: ViolationLog) -> None:
    versions, history = run.versions, run.history

    def report_rank(kind: ViolationKind, rank: int, cause: str) -> None:
        owner = versions.cells[rank] // KIND_COUNT
        detail = f"stores {versions.describe_rank(rank)}, {cause}"
        log.add(versions.stored_us[rank], kind, owner, owner, detail)

    has_predecessor = ~versions.is_missing[1:] & ~versions.is_missing[:-1]
    is_reused = (np.diff(versions.session_orders) == 0) & (np.diff(versions.sequences) == 0)
    for rank in np.flatnonzero(has_predecessor & is_reused).tolist():
        report_rank(ViolationKind.VERSION_REUSED, rank + 1, "which names two values")
    for rank in np.flatnonzero(
        has_predecessor & ~is_reused & (np.diff(versions.stored_us) < 0)
    ).tolist():
        cause = f"after {versions.describe_rank(rank + 1)}"
        report_rank(ViolationKind.VERSION_REGRESSION, rank, cause)

    is_republished = versions.origin_version_ids != NULL
    for rank in np.flatnonzero(is_republished).tolist():
        origin_id = versions.origin_version_ids[rank]
        is_equal = versions.get_value(origin_id) == versions.get_value(versions.version_ids[rank])
        if versions.write_ranks[rank] == rank or not is_equal:
            cause = (
                f"whose origin {versions.describe_version(origin_id)} is not an earlier version "
                "with the same value"
            )
            report_rank(ViolationKind.UNWRITTEN_VALUE, rank, cause)
    # A node writes its first identity without a client.
    is_explained = versions.is_missing | is_republished | (versions.cells % KIND_COUNT == IDENTITY)
    written_ids = history.events["version_id"][history.find_events(EventType.CELL_WRITTEN)]
    for rank in np.flatnonzero(
        ~is_explained & ~np.isin(versions.version_ids, written_ids)
    ).tolist():
        # A node that raises its epoch stores its current value again, without an origin.
        previous_id, version_id = versions.version_ids[rank - 1 : rank + 1]
        if previous_id == NULL or versions.get_value(previous_id) != versions.get_value(version_id):
            report_rank(ViolationKind.UNWRITTEN_VALUE, rank, "which no client wrote")


def _check_writes(run: Run, log: ViolationLog) -> None:
    """A write returns the current version, which holds the written value."""
    versions, history = run.versions, run.history
    rows = history.find_events(EventType.CELL_WRITTEN)
    nodes, times_us, version_ids, values, texts = (
        history.events[name][rows] for name in ("node", "time_us", "version_id", "value", "text")
    )

    def report_write(kind: ViolationKind, index: int, cause: str) -> None:
        detail = f"a write returns {versions.describe_version(version_ids[index])}, {cause}"
        log.add(times_us[index], kind, nodes[index], nodes[index], detail)

    ranks = versions.ranks[version_ids]
    is_current = (versions.stored_us[ranks] <= times_us) & (
        times_us <= versions.superseded_us[ranks]
    )
    for index in np.flatnonzero((ranks == NULL) | ~is_current).tolist():
        report_write(ViolationKind.WRITE_NOT_STORED, index, "which is not the stored version")
    stored_values = history.versions["value"][version_ids]
    is_position = history.versions["kind"][version_ids] == POSITION
    is_changed = (stored_values != values) | (history.versions["text"][version_ids] != texts)
    for index in np.flatnonzero(is_changed & ~is_position).tolist():
        report_write(ViolationKind.WRITE_NOT_STORED, index, "which holds another value")

    tolerance_m = history.scenario.settings.workload.position_tolerance_m
    indexes = np.flatnonzero(is_changed & is_position)
    fixes, stored_positions = (
        np.stack(decode_positions(column[indexes]), axis=1).tolist()
        for column in (values, stored_values)
    )
    distances_m = np.fromiter(map(compute_distance_m, fixes, stored_positions), float)
    is_distant = distances_m > tolerance_m + POSITION_ROUNDING_M
    for index, distance_m in zip(indexes[is_distant], distances_m[is_distant], strict=True):
        cause = f"{distance_m:.2f} m from the fix; position_tolerance_m={tolerance_m:g}"
        report_write(ViolationKind.POSITION_OUT_OF_TOLERANCE, index, cause)


@dataclass(slots=True)
class _Disk:
    """One disk of an owner, in ranks."""

    records: dict[str, int] = field(default_factory=dict)
    acknowledged: dict[int, int] = field(default_factory=dict)  # The newest, by cell.

    def copy(self) -> "_Disk":
        return _Disk(dict(self.records), dict(self.acknowledged))


def _check_disks(run: Run, first_held_us: Integers, log: ViolationLog) -> None:
    checker = _DiskChecker(run, first_held_us, log)
    events = run.history.iterate_events(
        EventType.CELL_STORED,
        EventType.CELL_SYNCED,
        EventType.CELL_EVICTED,
        EventType.CELL_ACKNOWLEDGED,
        EventType.CRASH,
        EventType.STOP,
        EventType.WIPE,
        EventType.SNAPSHOT,
        EventType.RESTORE,
    )
    for _, node_events in groupby(events, attrgetter("node")):
        checker.check_node(list(node_events))


class _DiskChecker:
    def __init__(self, run: Run, first_held_us: Integers, log: ViolationLog) -> None:
        self._run = run
        self._versions = run.versions
        self._log = log
        self._ranks: list[int] = run.versions.ranks.tolist()
        self._cells: list[int] = run.versions.cells.tolist()
        self._write_ranks: list[int] = run.versions.write_ranks.tolist()
        self._first_held_us: list[int] = first_held_us.tolist()

    def check_node(self, events: list[Event]) -> None:
        disk, snapshot = _Disk(), _Disk()
        synced_ranks: set[int] = set()
        for event in events:
            rank = NULL if event.version_id == NULL else self._ranks[event.version_id]
            match event.type:
                case EventType.CELL_SYNCED if rank != NULL:
                    disk.records[event.key] = rank
                    synced_ranks.add(rank)
                case EventType.CELL_SYNCED | EventType.CELL_EVICTED:
                    disk.records.pop(event.key, None)
                case EventType.CELL_STORED if rank != NULL:
                    acknowledged_rank = disk.acknowledged.get(self._cells[rank], rank)
                    if self._write_ranks[rank] < self._write_ranks[acknowledged_rank]:
                        kind = classify_displacement(self._run, _LOST, rank, acknowledged_rank)
                        cause = f"is replaced by the older {self._versions.describe_rank(rank)}"
                        self._report_loss(disk, event.time_us, kind, acknowledged_rank, cause)
                case EventType.CELL_ACKNOWLEDGED:
                    self._check_acknowledgement(event, rank, synced_ranks)
                    if rank in synced_ranks:
                        cell = self._cells[rank]
                        disk.acknowledged[cell] = max(rank, disk.acknowledged.get(cell, rank))
                case EventType.CRASH | EventType.STOP:
                    self._check_durability(disk, event.time_us)
                case EventType.SNAPSHOT:
                    snapshot = disk.copy()
                case EventType.WIPE | EventType.RESTORE:
                    disk = _Disk() if event.type is EventType.WIPE else snapshot.copy()
                    synced_ranks = set(disk.records.values())
        self._check_durability(disk, self._run.history.end_us)

    def _check_acknowledgement(self, event: Event, rank: int, synced_ranks: set[int]) -> None:
        if rank not in synced_ranks:
            kind = ViolationKind.ACK_WITHOUT_OWNER_COPY
        elif self._first_held_us[rank] > event.time_us:
            kind = ViolationKind.ACK_WITHOUT_SECOND_HOLDER
        else:
            return
        detail = f"acknowledges {self._versions.describe_version(event.version_id)}"
        self._log.add(event.time_us, kind, event.node, event.node, detail)

    def _check_durability(self, disk: _Disk, time_us: int) -> None:
        for cell, rank in list(disk.acknowledged.items()):
            if not any(
                self._cells[other] == cell and self._write_ranks[other] >= self._write_ranks[rank]
                for other in disk.records.values()
            ):
                self._report_loss(
                    disk, time_us, _LOST, rank, "is not on the disk, nor a later write"
                )

    def _report_loss(
        self, disk: _Disk, time_us: int, kind: ViolationKind, rank: int, cause: str
    ) -> None:
        del disk.acknowledged[self._cells[rank]]
        owner = self._cells[rank] // KIND_COUNT
        detail = f"the acknowledged {self._versions.describe_rank(rank)} {cause}"
        self._log.add(time_us, kind, owner, owner, detail)
