"""The repeaters' turns on terrain, which every repeater derives alike from the measured links.

A repeater's weight grows with the square of its share of the paths from each zone to the readers of
each other zone, so a bridge has a high one. The plan is a local maximum of the sum of weight x
log(turns received). Each repeater has a turn, and a further one wherever that gains more than its
partners lose. See journal/measured-links.md.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.access.link_model import LinkModel
from cellmesh.protocol.context import PORTABLE_DECIMALS

MAX_TURN_COUNT = 4  # In a lap, for one repeater,
MIN_TURN_PERIOD = 4  # and at most one turn in so many, which is within a repeater's duty cycle.
HOP_COUNT = 2  # Between repeaters, in the longest path that counts.
HOP_WEIGHT = 0.1  # A path counts so much for each hop.
MIN_WEIGHT = 0.3  # A repeater that is on few paths may be the only one that some readers hear.
WEIGHT_UPDATE_COUNT = 4  # Each is followed by `PASS_COUNT` passes over the repeaters.
PASS_COUNT = 2
INITIAL_RATE = 0.7  # The share of its receptions that a usual partner leaves to a sender.
MIN_RATE = 0.03  # So that a link which the plan jams keeps a weight.

Floats = NDArray[np.float64]


class TurnPlan(NamedTuple):
    turns: tuple[tuple[int, ...], ...]  # By colour: the zones of its senders.
    shares: Floats  # By sender and receiver; see `LinkModel`.


@lru_cache(maxsize=8)
def plan_turns(model: LinkModel, colour_count: int) -> TurnPlan:
    zones = range(zone_count := len(model.levels))
    is_sending = np.zeros((colour_count, zone_count), bool)
    sole_shares = model.sole_shares * model.is_sender[:, None]
    link_rates = INITIAL_RATE * sole_shares
    if not model.is_sender.any():
        return TurnPlan(((),) * colour_count, sole_shares)
    for _ in range(WEIGHT_UPDATE_COUNT):
        gradient = _compute_gradient(link_rates)
        values, weights = gradient * sole_shares, (gradient * link_rates).sum(1)
        weights = MIN_WEIGHT + (weights / weights.mean()) ** 2
        survivals = np.ones((zone_count, zone_count))  # By interferer and sender.
        senders = sorted(np.flatnonzero(model.is_sender).tolist(), key=lambda each: -weights[each])
        for sender in senders:
            remaining_values = model.compute_survivals(sender, zones) * values[sender]
            survivals[:, sender] = remaining_values.sum(1) / values[sender].sum()
        np.fill_diagonal(survivals, 1)
        for sender in senders * PASS_COUNT:
            _choose_turns(sender, is_sending, survivals, weights)
        turns = tuple(tuple(np.flatnonzero(each).tolist()) for each in is_sending)
        shares = model.compute_shares(turns)
        link_rates = shares * is_sending.sum(0)[:, None] + MIN_RATE * sole_shares
    return TurnPlan(turns, shares)


def _choose_turns(
    sender: int, is_sending: NDArray[np.bool_], survivals: Floats, weights: Floats
) -> None:
    """Replace the turns of `sender` in `is_sending`, which is by colour and zone."""
    is_sending[:, sender] = False
    for count in range(min(MAX_TURN_COUNT, len(is_sending) // MIN_TURN_PERIOD)):
        turn_rates = np.array([survivals[each].prod(0) for each in is_sending])
        rates = (turn_rates * is_sending).sum(0) + MIN_RATE
        changes = turn_rates * is_sending * (survivals[sender] - 1)
        changes[:, sender] = turn_rates[:, sender]
        gains = (np.log1p(changes / rates) * weights).sum(1).round(PORTABLE_DECIMALS)
        gains[is_sending[:, sender]] = -np.inf
        if count and gains.max() <= 0:
            return
        is_sending[gains.argmax(), sender] = True


def _compute_gradient(link_rates: Floats) -> Floats:
    """Return that of the sum, over origin and reader zones, of log(weighted number of paths).

    `link_rates` has the turns that are received in a lap, by sender and receiver.
    """
    reader_rates, repeater_rates = np.hsplit(link_rates, 2)
    hop_rates = HOP_WEIGHT * repeater_rates
    paths = [np.eye(len(link_rates))]  # By hop count, origin and last repeater.
    for _ in range(HOP_COUNT):
        paths.append(_multiply_matrices(paths[-1], hop_rates))
    all_paths = np.sum(paths, 0)
    reader_paths = _multiply_matrices(all_paths, reader_rates)
    inverses = (reader_paths > 0) / np.where(reader_paths > 0, reader_paths, 1)
    suffixes = last_hops = _multiply_matrices(inverses, reader_rates.T)
    hop_gradient = np.zeros_like(hop_rates)
    for prefixes in reversed(paths[:-1]):
        hop_gradient += _multiply_matrices(prefixes.T, suffixes)
        suffixes = last_hops + _multiply_matrices(suffixes, hop_rates.T)
    return np.hstack([_multiply_matrices(all_paths.T, inverses), HOP_WEIGHT * hop_gradient])


def _multiply_matrices(left: Floats, right: Floats) -> Floats:
    """The order of BLAS's sums depends on the processor, and all repeaters must get one plan."""
    return np.array([(row[:, None] * right).sum(0) for row in left])
