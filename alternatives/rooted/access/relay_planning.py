"""Chooses the repeaters that relay a broadcast at the same time, from the owners' positions.

The model is nominal: every repeater and radio has the same antenna, and power falls with the
fourth power of distance. A wrong prediction only costs repairs.
"""

from random import Random

import numpy as np
from numpy.typing import NDArray

from alternatives.rooted.wire.header_codec import MAX_PASS_COUNT
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

NOMINAL_RANGE_M = 7_500  # Where a repeater's mean power meets a radio's sensitivity.
ROOT_GAIN = 2.0  # The root is elected for its reach.
CAPTURE_RATIO = 4.0
# Logistic approximations of log-normal shadowing and fading, as exponents of the power ratio.
RANGE_EXPONENT = 1.1
CAPTURE_EXPONENT = 0.8
DELIVERY_PROBABILITY = 0.95
FIRST_CHOICE_COUNT = 6
MAX_RELAY_COUNT = 4
MIN_GAIN_SHARE = 0.04  # Of the readers still missing; a relay that gains less is not listed.
DEFICIT_SMOOTHING = 0.35
DEFICIT_WEIGHT = 20
REST_PROBABILITY = 0.35
RECIPIENT_WEIGHT = 150


Powers = NDArray[np.float64]  # Mean power over sensitivity, by transmitter and reader.


def _predict_reception(strongest: Powers, total: Powers) -> Powers:
    ratio = strongest / np.maximum(total - strongest, 1e-9)
    capture = 1 / (1 + (CAPTURE_RATIO / ratio) ** CAPTURE_EXPONENT)
    reverse_capture = 1 / (1 + (CAPTURE_RATIO * ratio) ** CAPTURE_EXPONENT)
    in_range = 1 / (1 + strongest**-RANGE_EXPONENT)
    return DELIVERY_PROBABILITY * in_range * np.minimum(capture + reverse_capture, 1)


def _score_receptions(receptions: Powers, missing: Powers) -> NDArray[np.int64]:
    """Return integers, so that the choice does not depend on a platform's rounding."""
    return np.array(np.rint(16 * (receptions * missing).sum(axis=-1)), dtype=np.int64)


def _choose_pass(powers: Powers, missing: Powers, is_free: NDArray[np.bool_]) -> list[int]:
    single_scores = _score_receptions(_predict_reception(powers, powers), missing) * is_free
    min_gain = 16 * MIN_GAIN_SHARE * missing.sum()
    best_score, best_relays = 0, []
    for first in np.argsort(-single_scores, kind="stable")[:FIRST_CHOICE_COUNT].tolist():
        relays, score = [first], int(single_scores[first])
        while len(relays) < MAX_RELAY_COUNT:
            strongest = np.maximum(powers[relays].max(axis=0), powers)
            receptions = _predict_reception(strongest, powers[relays].sum(axis=0) + powers)
            scores = _score_receptions(receptions, missing) * is_free
            scores[relays] = 0
            if scores.max() < score + min_gain:
                break
            relays.append(int(scores.argmax()))
            score = int(scores.max())
        if is_free[first] and score > best_score:
            best_score, best_relays = score, relays
    return best_relays


class RelayPlanner:
    """Favours the readers that recent rounds served worst, and rests each relay between turns.

    The rotation also evens out the links that the nominal model gets wrong.
    """

    def __init__(self, rng: Random) -> None:
        self._rng = rng
        self._deficits = np.zeros(MAX_NODE_COUNT)
        self._resting: set[int] = set()

    def choose_relays(
        self,
        root_m: NDArray[np.float64],
        candidates: list[int],
        readers: list[int],
        readers_m: NDArray[np.float64],
        recipients: list[int],
    ) -> tuple[tuple[int, ...], ...]:
        """Return the relays of each pass. `candidates` are among `readers`, at `readers_m`."""
        sources_m = np.vstack([readers_m[[readers.index(each) for each in candidates]], root_m])
        squares_m2 = ((sources_m[:, None] - readers_m) ** 2).sum(axis=2)
        powers = (NOMINAL_RANGE_M**2 / np.maximum(squares_m2, 50**2)) ** 2
        root_powers, powers = ROOT_GAIN * powers[-1], powers[:-1]
        missing = 1 - _predict_reception(root_powers, root_powers)
        is_free = np.array([each not in self._resting for each in candidates])
        is_free |= not is_free.any()
        passes: list[tuple[int, ...]] = []
        bonuses = np.isin(readers, recipients) * RECIPIENT_WEIGHT / max(1, len(recipients)) ** 0.5
        while len(passes) < MAX_PASS_COUNT and is_free.any():
            weights = missing * (
                1 + DEFICIT_WEIGHT * self._deficits[readers] + bonuses * len(passes)
            )
            indexes = _choose_pass(powers, weights, is_free) or [int(is_free.argmax())]
            chosen = powers[indexes]
            missing *= 1 - _predict_reception(chosen.max(axis=0), chosen.sum(axis=0))
            is_free[indexes] = False
            passes.append(tuple(candidates[index] for index in indexes))
        self._deficits[readers] += DEFICIT_SMOOTHING * (missing - self._deficits[readers])
        if len(candidates) > 2 * MAX_RELAY_COUNT:
            used = {*self._resting, *passes[0]}
            self._resting = {each for each in sorted(used) if self._rng.random() < REST_PROBABILITY}
            self._resting = self._resting if len(self._resting) < len(candidates) / 3 else set()
        return tuple(passes)
