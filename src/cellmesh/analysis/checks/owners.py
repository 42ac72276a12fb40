"""Promises 1 and 2 at the owner of a latest-value cell: what it stores and acknowledges."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby
from operator import attrgetter

import numpy as np

from cellmesh.analysis.checks.epochs import check_owner_epochs
from cellmesh.analysis.checks.lost_disk import is_earlier_write_winner
from cellmesh.analysis.history.reading import NULL, Event
from cellmesh.analysis.history.schema import IDENTITY, PLACE_KINDS, POSITION, EventType
from cellmesh.analysis.intervals import Integers
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT, decode_positions
from cellmesh.analysis.violations import ViolationKind, ViolationLog
from cellmesh.scenario.geometry import compute_distance_m

POSITION_ROUNDING_M = 0.02  # The history rounds a fix to 1e-7 degrees, about 1 cm, on each axis.
_LOST = ViolationKind.ACKNOWLEDGED_WRITE_LOST


def check_owners(run: Run, first_held_us: Integers, log: ViolationLog) -> None:
    """`first_held_us[rank]` is when a node other than the owner first held that version."""
    check_owner_epochs(run, log)
    _check_stored_versions(run, first_held_us, log)
    _check_writes(run, log)
    _check_disks(run, first_held_us, log)


def _iterate_reused_versions(run: Run) -> Iterator[tuple[int, str]]:
    """Yield (rank, cause) for each store under the fields of another value, or of a known write."""
    versions, columns = run.versions, run.history.versions
    ranks = np.sort(versions.first_ranks[versions.first_ranks != NULL])
    ids = versions.version_ids[ranks]
    keys = np.stack(
        [versions.cells[ranks], *(columns[n][ids] for n in ("epoch", "session_id", "sequence"))]
    )
    order = np.lexsort(keys)
    for rank in ranks[order[1:]][~np.diff(keys[:, order]).any(axis=0)].tolist():
        yield rank, "which names two values"
    for earlier_rank in np.flatnonzero(versions.next_ranks).tolist():
        rank = int(versions.next_ranks[earlier_rank])
        owner = int(versions.cells[rank]) // KIND_COUNT
        if (
            versions.origin_version_ids[rank] == NULL
            and rank > earlier_rank + 1
            and run.disks.is_inherited(owner, *versions.stored_us[[earlier_rank, rank]].tolist())
        ):
            yield rank, "which names an earlier write on the same disk"


def _check_stored_versions(run: Run, first_held_us: Integers, log: ViolationLog) -> None:
    versions, history = run.versions, run.history

    def report_rank(kind: ViolationKind, rank: int, cause: str) -> None:
        owner = versions.cells[rank] // KIND_COUNT
        detail = f"stores {versions.describe_rank(rank)}, {cause}"
        log.add(versions.stored_us[rank], kind, owner, owner, detail)

    for rank, cause in _iterate_reused_versions(run):
        report_rank(ViolationKind.VERSION_REUSED, rank, cause)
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
    moved_ranks: set[int] = set()
    # A node writes its first identity without a client.
    is_explained = versions.is_missing | is_republished | (versions.cells % KIND_COUNT == IDENTITY)
    written_ids = history.events["version_id"][history.find_events(EventType.CELL_WRITTEN)]
    for rank in np.flatnonzero(
        ~is_explained & ~np.isin(versions.version_ids, written_ids)
    ).tolist():
        # A node may store its current value again without an origin, as format 1 records it.
        previous_id, version_id = versions.version_ids[rank - 1 : rank + 1]
        value = versions.get_value(version_id)
        is_repeated = previous_id != NULL and versions.get_value(previous_id) == value
        if _is_moved_place(run, first_held_us, rank) or (value == "" and rank - 1 in moved_ranks):
            moved_ranks.add(rank)
        elif not is_repeated:
            report_rank(ViolationKind.UNWRITTEN_VALUE, rank, "which no client wrote")


def _is_moved_place(run: Run, first_held_us: Integers, rank: int) -> bool:
    """Return whether `rank` has a lost disk's place, of which no successor had left the owner."""
    versions, time_us = run.versions, int(run.versions.stored_us[rank])
    owner, kind = divmod(int(versions.cells[rank]), KIND_COUNT)
    value = versions.get_value(versions.version_ids[rank])
    if kind not in PLACE_KINDS or not value:
        return False
    cells = [owner * KIND_COUNT + each for each in PLACE_KINDS]
    ranks = np.flatnonzero(np.isin(versions.cells, cells) & (versions.stored_us < time_us)).tolist()

    def is_inherited(earlier: int, later_us: int) -> bool:
        return run.disks.is_inherited(owner, int(versions.stored_us[earlier]), later_us)

    def has_successor(earlier: int) -> bool:
        return any(
            versions.cells[later] == versions.cells[earlier]
            and versions.write_ranks[later] > earlier
            and first_held_us[later] < time_us
            and is_inherited(earlier, int(versions.stored_us[later]))
            for later in ranks
        )

    return any(
        versions.get_value(versions.version_ids[each]) == value
        and not (is_inherited(each, time_us) or has_successor(each))
        for each in ranks
    )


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

    ranks = versions.find_ranks(version_ids, times_us)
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
    stored: dict[int, int] = field(default_factory=dict)  # The last, by cell.

    def copy(self) -> "_Disk":
        return _Disk(dict(self.records), dict(self.acknowledged), dict(self.stored))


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
        events = run.history.events
        rows = np.flatnonzero(events["version_id"] != NULL)
        version_ids, times_us = events["version_id"][rows], events["time_us"][rows]
        self._ranks: dict[tuple[int, int], int] = dict(  # By (version id, time of an event).
            zip(
                zip(version_ids.tolist(), times_us.tolist(), strict=True),
                run.versions.find_ranks(version_ids, times_us).tolist(),
                strict=True,
            )
        )
        self._version_ids: list[int] = run.versions.version_ids.tolist()
        self._cells: list[int] = run.versions.cells.tolist()
        self._write_ranks: list[int] = run.versions.write_ranks.tolist()
        self._first_held_us: list[int] = first_held_us.tolist()

    def check_node(self, events: list[Event]) -> None:
        disk, snapshot = _Disk(), _Disk()
        synced_ids: set[int] = set()
        for event in events:
            rank = self._ranks.get((event.version_id, event.time_us), NULL)
            match event.type:
                case EventType.CELL_SYNCED if rank != NULL:
                    disk.records[event.key] = rank
                    synced_ids.add(event.version_id)
                case EventType.CELL_SYNCED | EventType.CELL_EVICTED:
                    disk.records.pop(event.key, None)
                case EventType.CELL_STORED if rank != NULL:
                    self._check_store(disk, rank, event.time_us)
                case EventType.CELL_ACKNOWLEDGED:
                    self._check_acknowledgement(event, rank, synced_ids)
                    if event.version_id in synced_ids:
                        cell = self._cells[rank]
                        disk.acknowledged[cell] = max(rank, disk.acknowledged.get(cell, rank))
                case EventType.CRASH | EventType.STOP:
                    self._check_durability(disk, event.time_us)
                case EventType.SNAPSHOT:
                    snapshot = disk.copy()
                case EventType.WIPE | EventType.RESTORE:
                    disk = _Disk() if event.type is EventType.WIPE else snapshot.copy()
                    synced_ids = {self._version_ids[each] for each in disk.records.values()}
        self._check_durability(disk, self._run.history.end_us)

    def _check_store(self, disk: _Disk, rank: int, time_us: int) -> None:
        """The owner must not replace a write by an earlier one, whether or not it has left."""
        cell = self._cells[rank]
        previous_rank, disk.stored[cell] = disk.stored.get(cell, rank), rank
        acknowledged_rank = disk.acknowledged.get(cell, rank)
        is_acknowledged = self._write_ranks[rank] < self._write_ranks[acknowledged_rank]
        displaced_rank = acknowledged_rank if is_acknowledged else previous_rank
        if self._write_ranks[rank] >= self._write_ranks[displaced_rank]:
            return
        kind = _LOST if is_acknowledged else ViolationKind.LATER_WRITE_DISPLACED
        if is_earlier_write_winner(self._run, rank, displaced_rank, time_us):
            kind = ViolationKind.UNORDERED_AFTER_DISK_LOSS
        cause = f"is replaced by the older {self._versions.describe_rank(rank)}"
        if is_acknowledged:
            self._report_loss(disk, time_us, kind, displaced_rank, cause)
        else:
            detail = f"the stored {self._versions.describe_rank(displaced_rank)} {cause}"
            self._log.add(time_us, kind, cell // KIND_COUNT, cell // KIND_COUNT, detail)

    def _check_acknowledgement(self, event: Event, rank: int, synced_ids: set[int]) -> None:
        if event.version_id not in synced_ids:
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
