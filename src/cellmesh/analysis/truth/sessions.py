"""Each node's sessions, and the wall clock that it read at each boot."""

from collections import defaultdict
from typing import NamedTuple

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import SECOND_US

MIN_SET_WALL_CLOCK_S = 1_577_836_800  # 2020-01-01 UTC. An unset clock starts at 1970.


class Session(NamedTuple):
    started_us: int
    epoch: int
    is_raised: bool  # Not the first of its boot: the node had heard of another session.
    # The boot's wall clock, extrapolated to true time 0. None if the clock was not set.
    clock_origin_s: float | None


def index_sessions(history: History) -> defaultdict[int, dict[int, Session]]:
    """Return the sessions by node and session id. Without a reading, a clock counts as correct."""
    sessions: defaultdict[int, dict[int, Session]] = defaultdict(dict)
    origin_s: float | None = None
    is_raised = False
    for event in history.iterate_events(
        EventType.BOOT, EventType.WALL_CLOCK_READ, EventType.SESSION_STARTED
    ):
        if event.type is EventType.BOOT:
            origin_s, is_raised = MIN_SET_WALL_CLOCK_S, False
        elif event.type is EventType.WALL_CLOCK_READ:
            is_set = event.wall_clock_s >= MIN_SET_WALL_CLOCK_S
            origin_s = event.wall_clock_s - event.time_us / SECOND_US if is_set else None
        else:
            session = Session(event.time_us, event.epoch, is_raised, origin_s)
            sessions[event.node].setdefault(event.session_id, session)
            is_raised = True
    return sessions


def find_session(sessions: dict[int, Session], time_us: int) -> Session | None:
    """Return the last of one node's `sessions` that started by `time_us`."""
    return next((each for each in reversed(sessions.values()) if each.started_us <= time_us), None)
