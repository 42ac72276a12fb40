"""The state that the scenario and the drills intend for each node, across agent connections."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from cellmesh.scenario.model import Action

Command = tuple[Action, list[int], float | None]


class NodeTargets:
    def __init__(self) -> None:
        self.enabled_nodes: set[int] = set()  # Those that an agent starts when it connects.
        self.failed_nodes: set[int] = set()  # Those that died, and wait for a `start`.
        self._paused_nodes: set[int] = set()
        self._unset_clock_nodes: set[int] = set()
        self._clock_steps_s = defaultdict[int, float](float)  # The sum of each node's steps.

    def record_action(
        self, action: Action, nodes: Sequence[int], value: float | None
    ) -> list[Command]:
        """Return the commands for the agents, in which a clock step is the sum of all steps."""
        match action:
            case Action.START:
                self.enabled_nodes.update(nodes)
                self.failed_nodes.difference_update(nodes)
            case Action.CRASH | Action.SHUTDOWN:
                self.enabled_nodes.difference_update(nodes)
                self._paused_nodes.difference_update(nodes)
            case Action.PAUSE:
                self._paused_nodes |= self.enabled_nodes.intersection(nodes) - self.failed_nodes
            case Action.RESUME:
                self._paused_nodes.difference_update(nodes)
            case Action.CLOCK_UNSET:
                self._unset_clock_nodes.update(nodes)
            case Action.CLOCK_STEP:
                for node in nodes:
                    self._clock_steps_s[node] += value or 0
                return list(self._iterate_clock_steps(nodes))
        return [(action, list(nodes), value)]

    def record_failure(self, node: int) -> None:
        self.failed_nodes.add(node)
        self._paused_nodes.discard(node)

    def list_commands(self, nodes: Iterable[int]) -> list[Command]:
        """Return the commands that bring `nodes` from any state to the intended one."""
        selected_nodes = set(nodes)
        nodes_by_action = {
            Action.CLOCK_UNSET: selected_nodes & self._unset_clock_nodes,
            Action.CRASH: selected_nodes - self.enabled_nodes,
            Action.START: (selected_nodes & self.enabled_nodes) - self.failed_nodes,
            Action.PAUSE: selected_nodes & self._paused_nodes,
            Action.RESUME: selected_nodes - self._paused_nodes,
        }
        return [
            *self._iterate_clock_steps(selected_nodes & self._clock_steps_s.keys()),
            *((action, sorted(targets), None) for action, targets in nodes_by_action.items()),
        ]

    def _iterate_clock_steps(self, nodes: Iterable[int]) -> Iterator[Command]:
        return ((Action.CLOCK_STEP, [node], self._clock_steps_s[node]) for node in nodes)
