"""A medium that also tells why each node did not receive a frame."""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from cellmesh.channel.draws import Floats
from cellmesh.channel.medium import _NEVER_US, Frame, Medium, _Signal
from cellmesh.scenario.model import Scenario


class ReceptionOutcome(IntEnum):
    """Of several causes of a failure, the last one applies."""

    RECEIVED = 0
    LOSS = 1  # The draw against `loss_probability`.
    COLLISION = 2  # Below the capture ratio, or the receiver was locked on another frame.
    TRANSMITTING = 3
    WEAK = 4  # Below sensitivity, fading included.
    BLOCKED = 5  # By a partition or a blocked link.
    OFF = 6  # Stopped or paused.


@dataclass(slots=True)
class Explanation:
    """Each array is indexed by receiver. `outcomes` stays None if the frame is cut off."""

    power_mw: Floats
    interference_mw: Floats  # Of the strongest overlapping frame.
    interferers: NDArray[np.int64]  # Its sender.
    outcomes: NDArray[np.int64] | None = None


class ExplainingMedium(Medium):
    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        self._explanations: dict[Frame, Explanation] = {}
        self._listening_since_us = np.full(len(scenario.nodes), _NEVER_US)

    def explain_frame(self, frame: Frame) -> Explanation:
        """Call after `start_transmission`. The result is filled in when the frame ends."""
        node_count = len(self._names)
        explanation = Explanation(
            np.zeros(node_count), np.zeros(node_count), np.full(node_count, -1)
        )
        self._explanations[frame] = explanation
        return explanation

    def set_listening(self, now_us: int, node: int, is_listening: bool) -> None:
        super().set_listening(now_us, node, is_listening)
        since_us = min(now_us, self._listening_since_us[node]) if is_listening else _NEVER_US
        self._listening_since_us[node] = since_us

    def _remove_signal(self, signal: _Signal, end_us: int) -> None:
        super()._remove_signal(signal, end_us)
        for other in self._on_air:
            self._record_interference(signal, other)
            self._record_interference(other, signal)

    def _record_interference(self, signal: _Signal, interferer: _Signal) -> None:
        if explanation := self._explanations.get(signal.frame):
            is_stronger = interferer.power_mw > explanation.interference_mw
            explanation.interference_mw[is_stronger] = interferer.power_mw[is_stronger]
            explanation.interferers[is_stronger] = interferer.frame.sender

    def _end_signal(self, signal: _Signal) -> None:
        super()._end_signal(signal)
        frame = signal.frame
        if not (explanation := self._explanations.get(frame)):
            return
        outcomes = np.full(len(self._names), ReceptionOutcome.COLLISION)
        outcomes[self._find_capturing_receivers(signal)] = ReceptionOutcome.LOSS
        outcomes[self._receiving_since_us > frame.start_us] = ReceptionOutcome.TRANSMITTING
        outcomes[signal.power_mw < self._sensitivity_mw] = ReceptionOutcome.WEAK
        outcomes[signal.power_mw == 0] = ReceptionOutcome.BLOCKED
        outcomes[self._listening_since_us > frame.start_us] = ReceptionOutcome.OFF
        outcomes[self.end_transmission(frame).receivers] = ReceptionOutcome.RECEIVED
        explanation.power_mw, explanation.outcomes = signal.power_mw, outcomes
