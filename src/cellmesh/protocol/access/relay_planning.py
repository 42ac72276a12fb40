"""Chooses the repeaters that relay each block at the same time, from the positions in the log.

The model is nominal: every repeater and radio has the same antenna, and power falls with the
fourth power of distance. A wrong prediction only costs repairs.
"""

import numpy as np
from numpy.typing import NDArray

NOMINAL_RANGE_M = 7_500  # Where a repeater's mean power meets a radio's sensitivity.
SEQUENCER_GAIN = 2.0  # The sequencer is elected for its reach.
CAPTURE_RATIO = 4.0
# Logistic approximations of log-normal shadowing and fading, as exponents of the power ratio.
RANGE_EXPONENT = 1.1
CAPTURE_EXPONENT = 0.8
DELIVERY_PROBABILITY = 0.95
FIRST_CHOICE_COUNT = 6
MAX_RELAY_COUNT = 4
MIN_GAIN_SHARE = 0.04  # Of the readers still missing; a relay that gains less is not listed.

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


def plan_relays(
    sequencer_m: tuple[float, float],
    candidates_m: dict[int, tuple[float, float]],
    gains: dict[int, float],
    readers_m: list[tuple[float, float]],
    pass_count: int,
) -> list[tuple[int, ...]]:
    """Return disjoint sets of relays; each covers what the sequencer and the sets before miss."""
    addresses = list(candidates_m)
    sources = np.array([*candidates_m.values(), sequencer_m])
    distances_m = np.linalg.norm(sources[:, None] - np.array(readers_m), axis=2)
    powers = (NOMINAL_RANGE_M / np.maximum(distances_m, 50)) ** 4
    powers *= np.array([*(gains[address] for address in addresses), SEQUENCER_GAIN])[:, None]
    missing = 1 - _predict_reception(powers[-1], powers[-1])
    powers, is_free = powers[:-1], np.ones(len(addresses), dtype=np.bool_)
    passes: list[tuple[int, ...]] = []
    while len(passes) < pass_count and (relays := _choose_pass(powers, missing, is_free)):
        passes.append(tuple(addresses[index] for index in relays))
        is_free[relays] = False
        missing *= 1 - _predict_reception(powers[relays].max(axis=0), powers[relays].sum(axis=0))
    return passes
