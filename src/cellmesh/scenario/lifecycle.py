"""The state machine that decides whether a sequence of events is valid for one node."""

from dataclasses import dataclass
from enum import StrEnum

from cellmesh.scenario.model import SHUTDOWN_TIMEOUT_S, Action, to_microseconds


class NodeState(StrEnum):
    RUNNING = "running"
    PAUSED = "paused"
    STOPPING = f"shutting down, which takes up to {SHUTDOWN_TIMEOUT_S} s"
    STOPPED = "stopped"


# Action -> {valid state: next state}. Other actions are valid in every state and keep it.
TRANSITIONS = {
    Action.CRASH: dict.fromkeys(
        (NodeState.RUNNING, NodeState.PAUSED, NodeState.STOPPING), NodeState.STOPPED
    ),
    Action.SHUTDOWN: {NodeState.RUNNING: NodeState.STOPPING},
    Action.START: {NodeState.STOPPED: NodeState.RUNNING},
    Action.PAUSE: {NodeState.RUNNING: NodeState.PAUSED},
    Action.RESUME: {NodeState.PAUSED: NodeState.RUNNING},
    Action.WIPE: {NodeState.STOPPED: NodeState.STOPPED},
    Action.RESTORE: {NodeState.STOPPED: NodeState.STOPPED},
}


class InvalidTransitionError(ValueError):
    pass


@dataclass(slots=True)
class NodeLifecycle:
    state: NodeState
    has_snapshot: bool = False
    shutdown_end_us: int = 0

    def apply_action(self, time_s: float, action: Action) -> None:
        """Advance the state. Calls are in time order."""
        if self.state is NodeState.STOPPING and to_microseconds(time_s) >= self.shutdown_end_us:
            self.state = NodeState.STOPPED
        if action is Action.RESTORE and not self.has_snapshot:
            raise InvalidTransitionError("the node has no earlier snapshot")
        if action in TRANSITIONS:
            if self.state not in TRANSITIONS[action]:
                raise InvalidTransitionError(f"the node is {self.state}")
            self.state = TRANSITIONS[action][self.state]
        if action is Action.SHUTDOWN:
            self.shutdown_end_us = to_microseconds(time_s + SHUTDOWN_TIMEOUT_S)
        self.has_snapshot |= action is Action.SNAPSHOT
