"""The history holds what a client sees when it polls `list_owners`."""

from dataclasses import replace

import numpy as np
import pytest

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.truth.versions import VersionIndex, get_cells
from cellmesh.analysis.truth.views import ReaderView, ResetIndex
from cellmesh.node.host import HostState
from cellmesh.protocol.interface import OwnerState
from cellmesh.scenario.model import Action, Event
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.history_builder import create_close_scenario

READER = 0
POLL_PERIOD_US = 5_000_000
ENDED_SESSION_EVENTS = (Event(200, Action.CRASH, (3,)), Event(400, Action.SHUTDOWN, (4,)))
# Node 2 is unheard since the reader's first boot, and node 3 since its second.
CATCHING_UP_EVENTS = (
    Event(0, Action.PARTITION, (2,)),
    *ENDED_SESSION_EVENTS,
    Event(1401, Action.CRASH, (READER,)),
    Event(1411, Action.START, (READER,)),
    Event(1500, Action.START, (4,)),
    Event(2400, Action.HEAL),
)


class RecordedViews:
    def __init__(self, history):
        self._versions = VersionIndex(history)
        columns = history.versions
        self._labels = list(zip(columns["epoch"], columns["sequence"], strict=True))
        self._view = ReaderView(
            READER, history.read_copies(READER), self._versions, ResetIndex(history)
        )
        events = history.iterate_events(
            EventType.OWNER_GONE, EventType.GONE_WITHDRAWN, EventType.BOOT
        )
        self._events = [event for event in events if event.node == READER]

    def get_view(self, owner, time_us):
        """Return (is_gone, the (epoch, sequence) of each readable kind)."""
        view, versions = self._view, self._versions
        last_event = [
            event
            for event in self._events
            if event.time_us <= time_us and (event.type is EventType.BOOT or event.owner == owner)
        ][-1]
        is_gone = last_event.type is EventType.OWNER_GONE and not view.has_shown_owner(
            owner, last_event.time_us, time_us + 1
        )
        ranks = view.ranks[view.find_rows(get_cells(owner, view.kinds), np.array(time_us))]
        return is_gone, {
            kind: self._labels[versions.version_ids[rank]]
            for kind, rank in enumerate(ranks)
            if not versions.is_missing[rank]
        }


@pytest.mark.parametrize(
    "events",
    [
        pytest.param(ENDED_SESSION_EVENTS, id="gone from alive"),
        pytest.param(CATCHING_UP_EVENTS, id="gone from catching up"),
    ],
)
def test_history_agrees_with_polled_views(tmp_path, events):
    scenario = replace(create_close_scenario(5, duration_s=2600), events=events)
    mesh = Simulation(RunSetup(scenario), tmp_path)
    polls = []
    for time_us in range(0, 2_600_000_000, POLL_PERIOD_US):
        mesh.advance_to(time_us)
        if mesh.get_state(READER) is HostState.RUNNING:
            polls += [(time_us, view) for view in mesh.list_owners(READER)[1:]]
    mesh.finish()
    assert {view.state for _, view in polls} == set(OwnerState)
    recorded = RecordedViews(History(tmp_path))
    for time_us, view in polls:
        cells = {kind: (cell.copy.epoch, cell.copy.sequence) for kind, cell in view.cells.items()}
        # A poll during a disk sync precedes the record of that change.
        expected = [
            recorded.get_view(view.member.address, time_us + lag_us) for lag_us in (-1, 10_000)
        ]
        assert (view.state is OwnerState.GONE, cells) in expected, (time_us, view)
