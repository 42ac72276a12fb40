"""A relay's estimate of how close its readers are to reporting each owner as gone.

A risk grows exponentially with the age of the readers' evidence. Evidence in a turn, sent or
overheard, lowers it for the share of the readers that the turn is taken to reach. A reader behind a
ridge hears none of the overheard turns, so the relay's own turns must also suffice by themselves.
"""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellmesh.protocol.context import PORTABLE_DECIMALS
from cellmesh.protocol.core.rows import TICK_US
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, Item, LivenessSet, Rows

# journal/bug-false-gone.md and journal/price-of-liveness.md have the measurements behind these.
UNIT_RISK_AGE_STEPS = 6  # With older evidence, a reader that is cut off soon reports falsely.
MAX_AGE_STEPS = 12  # Also stands for no evidence.
# The audiences. On a single path, evidence has many hops to go, so its risk rises early.
SINGLE_PATH, PARALLEL_PATHS = range(2)
DOUBLING_STEPS = np.array([[1.5], [1.0]])
MISS_SHARE = 0.63  # Of the weakest readers, in one turn.
HEARTBEAT_GAIN = 1.4  # From this risk, an owner gets a heartbeat row of its own.
UNHEARD_RISK = 0.5  # Of an owner without evidence, whose first row will go out as a new fix.
# Evidence of this age in the relay's own turns is renewed. If that turn is lost, two more follow
# before the timeout. journal/bug-false-gone-on-hills.md has the measurements.
SENT_AGE_STEPS = 7


def _compute_risks(ages_steps: ArrayLike) -> NDArray[np.float64]:
    """Return the risks by audience."""
    excess_steps = np.asarray(ages_steps, np.float64) - UNIT_RISK_AGE_STEPS
    risks: NDArray[np.float64] = np.exp2(excess_steps / DOUBLING_STEPS).round(PORTABLE_DECIMALS)
    return risks


def _compute_turn_steps(items: Iterable[Item]) -> NDArray[np.float64]:
    """Return, by address, the step of the newest evidence in `items`, or minus infinity."""
    steps = np.full(MAX_NODE_COUNT, -np.inf)
    step_items: Any = steps.data  # One item costs less through a memoryview.
    for item in items:
        if isinstance(item, LivenessSet):
            steps[item.span.start : item.span.stop] = item.step
            for address, lag in item.exceptions:
                step_items[address] -= lag or math.inf
        elif isinstance(item, Rows):
            for row in item.rows:
                if (step := row.tick * TICK_US / LIVENESS_STEP_US) > step_items[row.address]:
                    step_items[row.address] = step
    return steps


class ExpiryRisks:
    def __init__(self) -> None:
        # By audience and address. Timeouts start at a boot.
        self._risks = _compute_risks(np.ones(MAX_NODE_COUNT))
        self._step = -1  # Of the mesh clock, at which `_risks` hold.
        self._sent_steps = np.full(MAX_NODE_COUNT, self._step - 1.0)  # Newest in the own turns.

    def note_turn(self, items: Iterable[Item], exposure: float, mesh_us: int) -> None:
        self._lower_risks(_compute_turn_steps(items), exposure, mesh_us)

    def note_sent_items(self, items: Iterable[Item], mesh_us: int) -> None:
        self._lower_risks(steps := _compute_turn_steps(items), 1, mesh_us)
        np.maximum(self._sent_steps, steps, out=self._sent_steps)

    def note_unheard_owners(self, addresses: NDArray[np.intp]) -> None:
        """Otherwise each radio that is switched on would call for a round of sets."""
        self._risks[PARALLEL_PATHS, addresses] = UNHEARD_RISK
        self._sent_steps[addresses] = self._step  # No reader has a timeout to renew.

    def compute_gains(
        self, audience: int, steps: NDArray[np.int64], frame_step: int
    ) -> NDArray[np.float64]:
        """Return the risks that evidence of `steps` would remove. A step of -1 is no evidence."""
        self._advance_to(frame_step)
        risks = _compute_risks(np.minimum(frame_step - steps, MAX_AGE_STEPS))
        gains: NDArray[np.float64] = self._risks[audience, : len(steps)] - risks[audience]
        if audience == PARALLEL_PATHS:
            gains = np.maximum(gains, self._compute_sent_gains(steps, frame_step))
        return gains.clip(min=0)

    def _compute_sent_gains(self, steps: NDArray[np.int64], frame_step: int) -> NDArray[np.float64]:
        """Return the gains at a reader that receives all turns of this relay, and no others.

        They grow with the steps that are renewed, because an older set is due again sooner.
        """
        sent_steps = np.maximum(self._sent_steps[: len(steps)], frame_step - MAX_AGE_STEPS)
        excess_steps = np.ceil(frame_step - sent_steps) - SENT_AGE_STEPS
        risks = np.where(excess_steps < 0, 0, np.exp2(excess_steps))
        gains: NDArray[np.float64] = risks * (steps - sent_steps) / SENT_AGE_STEPS
        return gains

    def _lower_risks(self, steps: NDArray[np.float64], exposure: float, mesh_us: int) -> None:
        self._advance_to(mesh_us // LIVENESS_STEP_US)
        addresses = np.flatnonzero(steps > self._step - MAX_AGE_STEPS)
        gains = self._risks[:, addresses] - _compute_risks(self._step - steps[addresses])
        self._risks[:, addresses] -= np.maximum(0, gains) * (1 - MISS_SHARE**exposure)

    def _advance_to(self, step: int) -> None:
        if step > self._step:
            step_count = step - self._step
            # A larger difference is the first call, or a jump of the clock.
            if step_count > MAX_AGE_STEPS:
                self._sent_steps += step_count
                step_count = 0
            factor = 2 ** (step_count / DOUBLING_STEPS)
            max_risk = _compute_risks(MAX_AGE_STEPS)
            self._risks, self._step = np.minimum(self._risks * factor, max_risk), step
