"""Admission control for the requests of radios, which destroy the reports whose slots they share.

Where many relays hear a radio, the radio itself hears too few of the other radios to judge their
load. So the relays measure it, and say in their turns when it is too high.
"""

import random

MAX_REQUEST_SHARE = 0.08  # Of the frames that a relay receives in report slots.
SHARE_SMOOTHING = 0.04  # A relay of a large mesh receives about 25 such frames in a minute.
PROBABILITY_FACTOR = 0.95  # For each turn, so the probability halves in about a lap.
MIN_PROBABILITY = 0.02
MAIL_FACTOR = 3  # Requests for messages are admitted this much more often than others.


class RequestAdmission:
    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._request_share = 0.0
        self._probability = 1.0
        self._draw: float | None = None  # One for each cycle.

    def note_report(self, is_request: bool) -> None:
        self._request_share += SHARE_SMOOTHING * (is_request - self._request_share)

    def is_congested(self) -> bool:
        return self._request_share > MAX_REQUEST_SHARE

    def note_turn(self, is_congested: bool) -> None:
        """The probability settles where half of the turns report congestion."""
        factor = PROBABILITY_FACTOR if is_congested else 1 / PROBABILITY_FACTOR
        self._probability = min(max(self._probability * factor, MIN_PROBABILITY), 1)

    def start_cycle(self) -> None:
        self._draw = None

    def is_admitted(self, is_mail: bool) -> bool:
        if (probability := self._probability * (MAIL_FACTOR if is_mail else 1)) >= 1:
            return True
        if self._draw is None:
            self._draw = self._rng.random()
        return self._draw < probability
