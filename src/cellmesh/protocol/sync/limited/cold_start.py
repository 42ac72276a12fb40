"""Which sets may use the whole balance of a deep mesh's repeater just after its boot.

If each repeater passes on each new owner, evidence crosses one hop for each frame that accrues.
A wave that finds airtime at every hop is ten times as fast, and collects the owners on its way.
The first and the last repeater of the roster start one each. Other sets leave them the airtime.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

WAVE_REPEATER_COUNT = 6  # A gain for so many also shows a wave.
WAVE_GAIN_STEPS = 3


class ColdStart:
    def __init__(self, repeaters: Sequence[int]) -> None:
        self._repeaters = list(repeaters)
        self._sent_steps: NDArray[np.int64] | None = None  # By index in `repeaters`.
        self._heard_steps: dict[int, NDArray[np.int64]] = {}  # The same, by relay.

    def note_sent_steps(self, steps: NDArray[np.int64]) -> None:
        self._sent_steps = steps[self._repeaters]

    def note_relay_steps(self, relay: int, steps: NDArray[np.int64]) -> None:
        self._heard_steps[relay] = steps[self._repeaters]

    def is_minor(self, steps: NDArray[np.int64], peers: set[int], now_us: int) -> bool:
        """Return whether sets of `steps` neither continue a wave nor repeat one for `peers`."""
        if self._sent_steps is None or now_us > GONE_TIMEOUT_US:
            return False
        steps = np.pad(steps, (0, MAX_NODE_COUNT - len(steps)), constant_values=-1)[self._repeaters]
        known = (
            self._sent_steps,
            *(self._heard_steps[x] for x in peers & self._heard_steps.keys()),
        )
        gains = (steps >= each + WAVE_GAIN_STEPS for each in known)
        return not any(x[0] or x[-1] or x.sum() >= WAVE_REPEATER_COUNT for x in gains)
