"""Keeps owners alive while their rows are too slow for that.

A beat is an empty frame. Many share a slot, and the repeaters that hear them add the addresses to
their next frames. It needs no poll of its own, so it costs about a third of a row. Earlier beats
avoid more false gone reports after a cut, but displace rows (journal/liveness.md).
"""

import math

from alternatives.rooted.access.reporters import Candidate
from alternatives.rooted.cells.replica import GONE_TIMEOUT_US
from alternatives.rooted.context import SECOND_US

BEAT_AGE_US = 420 * SECOND_US  # Of the evidence of an owner that is asked for a beat.
RETRY_US = 90 * SECOND_US
# An owner of this age has lost two beats, probably to stronger ones. One a round gets a whole slot.
SOLITARY_AGE_US = BEAT_AGE_US + 2 * RETRY_US
LANES_PER_ROOT_REPEATER_COUNT = 0.8
MIN_DISTANCE_M = 1500  # Between the owners of one slot.
MAX_SLOT_COUNT = 10
SPREAD_ROUNDS = 3


def choose_beats(known: list[Candidate], repeater_count: int, now_us: int) -> list[list[int]]:
    """Return the owners of each slot. A slot must be full, or have an owner that cannot wait."""
    due = [
        each
        for each in known
        if BEAT_AGE_US < each.evidence_age_us < GONE_TIMEOUT_US
        and each.reporter.beat_us + RETRY_US < now_us
        and each.reporter.invited_us is None
        and not each.needs_summons
    ]
    due.sort(key=lambda each: -each.evidence_age_us)
    lane_count = max(1, round(LANES_PER_ROOT_REPEATER_COUNT * math.sqrt(repeater_count)))
    slots: list[list[int]] = []
    max_count = min(MAX_SLOT_COUNT, 2 + len(due) // (SPREAD_ROUNDS * lane_count))
    if due and due[0].evidence_age_us > SOLITARY_AGE_US:
        reporter = due.pop(0).reporter
        reporter.beat_us = now_us
        slots.append([reporter.address])
    while due and len(slots) < max_count:
        chosen: list[Candidate] = []
        for each in due:
            if len(chosen) < lane_count and not any(_is_near(each, other) for other in chosen):
                chosen.append(each)
        if len(chosen) < lane_count and chosen[0].evidence_age_us < BEAT_AGE_US + RETRY_US // 2:
            break
        for each in chosen:
            due.remove(each)
            each.reporter.beat_us = now_us
        slots.append([each.reporter.address for each in chosen])
    return slots


def _is_near(first: Candidate, second: Candidate) -> bool:
    return bool(
        first.point and second.point and math.dist(first.point, second.point) < MIN_DISTANCE_M
    )
