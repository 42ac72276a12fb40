"""Replays a history's frames and faults on the channel model, to explain selected frames."""

from collections.abc import Callable, Iterator
from functools import partial
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.history.reading import Action, History
from cellmesh.analysis.intervals import Integers
from cellmesh.analysis.truth.lifecycle import Lifecycle
from cellmesh.channel.explanation import ExplainingMedium, Explanation, ReceptionOutcome
from cellmesh.channel.medium import Frame


class TracedFrame(NamedTuple):
    frame_id: int
    frame: Frame
    size_bytes: int
    explanation: Explanation
    recorded_receivers: Integers
    rejecting_receivers: Integers  # Their radios received it, but their nodes did not accept it.

    @property
    def is_reproduced(self) -> bool:
        """False if the scenario or the channel model has changed since the run."""
        receivers = np.flatnonzero(self.explanation.outcomes == ReceptionOutcome.RECEIVED)
        return np.array_equal(receivers, self.recorded_receivers)


def explain_frames(history: History, frame_ids: Integers) -> list[TracedFrame]:
    """Return those of the frames that went on the air, in the order of their starts."""
    return _ChannelReplay(history, frame_ids).replay_frames()


class _ChannelReplay:
    def __init__(self, history: History, frame_ids: Integers) -> None:
        self._history = history
        self._medium = ExplainingMedium(history.scenario)
        self._is_traced = np.isin(history.frames["frame_id"], frame_ids)
        self._frames_by_row: dict[int, Frame] = {}
        self._traced_frames: list[TracedFrame] = []

    def replay_frames(self) -> list[TracedFrame]:
        """A receiver's lock depends on all earlier frames, so the replay starts at time 0."""
        end_us = int(self._history.frames["end_us"][self._is_traced].max(initial=0))
        for time_us, apply_operation in sorted(self._list_operations(), key=itemgetter(0)):
            if time_us > end_us:
                break
            apply_operation(int(time_us))
        self._medium.advance_to(end_us)
        return self._traced_frames

    def _list_operations(self) -> Iterator[tuple[int, Callable[[int], None]]]:
        history, medium = self._history, self._medium
        for action in history.actions:
            yield action.time_us, partial(self._apply_action, action)
        listening = Lifecycle(history).listening
        for times_us, is_listening in ((listening.ends_us, False), (listening.starts_us, True)):
            for node, time_us in zip(listening.keys, times_us, strict=True):
                yield time_us, partial(medium.set_listening, node=node, is_listening=is_listening)
        starts_us, ends_us = history.frames["start_us"], history.frames["end_us"]
        # An injected frame, and one cut off before its first symbol, has no duration.
        for row in np.flatnonzero(starts_us < ends_us).tolist():
            yield starts_us[row] - medium.timing.turnaround_us, partial(self._start_frame, row)
            airtime_us = medium.timing.airtime_us[len(history.frames["payload"][row])]
            if ends_us[row] - starts_us[row] < airtime_us:
                yield ends_us[row], partial(self._abort_frame, row)

    def _apply_action(self, action: Action, time_us: int) -> None:
        match action.action:
            case "partition":
                self._medium.partition_nodes(time_us, action.nodes)
            case "heal":
                self._medium.heal_nodes(time_us, action.nodes)
            case "loss":
                self._medium.set_loss_probability(time_us, float(action.value))
            case "block_link" | "unblock_link":
                sender, receiver = action.nodes
                self._medium.set_link_blocked(
                    time_us, sender, receiver, action.action == "block_link"
                )

    def _start_frame(self, row: int, time_us: int) -> None:
        frames, receptions = self._history.frames, self._history.receptions
        size_bytes = len(frames["payload"][row])
        frame = self._frames_by_row[row] = self._medium.start_transmission(
            time_us, int(frames["sender"][row]), size_bytes, float(frames["tx_power_dbm"][row])
        )
        if self._is_traced[row]:
            frame_id = int(frames["frame_id"][row])
            rows = slice(*receptions["frame_id"].searchsorted([frame_id, frame_id + 1]))
            receivers = receptions["receiver"][rows]
            rejecting = receivers[~receptions["is_accepted"][rows]]
            explanation = self._medium.explain_frame(frame)
            self._traced_frames.append(
                TracedFrame(frame_id, frame, size_bytes, explanation, receivers, rejecting)
            )

    def _abort_frame(self, row: int, time_us: int) -> None:
        self._medium.abort_transmission(time_us, self._frames_by_row[row])
