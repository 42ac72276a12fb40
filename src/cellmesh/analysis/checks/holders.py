"""Promise 2 at a holder: its copy of an acknowledged version is on its disk, not only in memory."""

from itertools import pairwise

import numpy as np

from cellmesh.analysis.history.reading import Columns
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView
from cellmesh.analysis.violations import ViolationKind, ViolationLog


class HeldCopyChecker:
    """The copies at the time of a boot are those that the node has loaded from its disk."""

    def __init__(self, run: Run) -> None:
        self._run = run
        history, events = run.history, run.history.events
        self._is_acknowledged = np.zeros(len(history.versions["owner"]), bool)
        rows = history.find_events(EventType.CELL_ACKNOWLEDGED)
        self._is_acknowledged[events["version_id"][rows]] = history.has_client_reads
        self._is_on_roster = np.array([node.on_roster for node in history.scenario.nodes])
        self._revoked_us = run.roster.list_revocation_times_us()
        rows = history.find_events(EventType.WALL_CLOCK_READ)  # The store has opened.
        self._boot_nodes, self._boots_us = events["node"][rows], events["time_us"][rows]

    def check_reader(self, view: ReaderView, copies: Columns, log: ViolationLog) -> None:
        run, reader = self._run, view.reader
        boots_us = self._boots_us[self._boot_nodes == reader].tolist()
        for previous_us, boot_us in pairwise(boots_us):
            if run.disks.has_lost_disk(reader, previous_us, boot_us):
                continue
            start, middle, end = copies["time_us"].searchsorted([previous_us, boot_us, boot_us + 1])
            rows = start + np.flatnonzero(view.is_stored_copy[start:end])
            ranks = run.versions.first_ranks[copies["version_id"][rows]]
            cells, is_loaded = run.versions.cells[ranks], rows >= middle
            # The last copy of each cell before the boot.
            indexes = np.flatnonzero(~is_loaded)[::-1]
            indexes = indexes[np.unique(cells[indexes], return_index=True)[1]]
            owners = cells[indexes] // KIND_COUNT
            is_lost = (
                self._is_acknowledged[copies["version_id"][rows[indexes]]]
                & ~np.isin(ranks[indexes], ranks[is_loaded])
                # A walk-in is listed only once its identity has arrived.
                & (self._is_on_roster[owners] | copies["is_shown"][rows[indexes]])
                & (self._revoked_us[owners] > boot_us)
                & (owners != reader)
            )
            for rank in ranks[indexes[is_lost]].tolist():
                detail = f"held {run.versions.describe_rank(rank)}, and boots without it"
                owner = run.versions.cells[rank] // KIND_COUNT
                log.add(boot_us, ViolationKind.HELD_COPY_LOST, reader, owner, detail)
