"""A repeater's evidence that many radios have missed the same broadcasts.

The root then sends their content again, once, which is cheaper than a reply to each radio.
"""

from statistics import median_low

from alternatives.rooted.wire.frames import Interval, Request, Topic

MIN_REQUESTER_COUNT = 2  # A repeater hears few of the requests around it.
MEMORY_ROUNDS = 3
MAX_SPREAD_ROUNDS = 1.5  # Between the starts of two absences that count as one outage.
SILENCE_ROUNDS = 4  # After the root has answered. Radios that missed that ask their neighbours.


class Outage:
    def __init__(self) -> None:
        self._absences_us: dict[int, tuple[int, int]] = {}  # By radio: request and start.
        self._answered_us: int | None = None

    def note_request(self, request: Request, sender: int, now_us: int) -> None:
        for interval in request.intervals:
            if interval.topic is Topic.ROWS or request.server == sender:
                self._absences_us[sender] = (now_us, now_us - interval.start_age_us)

    def note_answer(self, now_us: int) -> None:
        self._absences_us, self._answered_us = {}, now_us

    def build_request(self, root: int, period_us: int, now_us: int) -> Request | None:
        """Return None unless enough recent requests name the same absence."""
        since_us = now_us - MEMORY_ROUNDS * period_us
        starts_us = [start_us for at_us, start_us in self._absences_us.values() if at_us > since_us]
        if not starts_us or (
            self._answered_us is not None
            and now_us - self._answered_us < SILENCE_ROUNDS * period_us
        ):
            return None
        middle_us = median_low(starts_us)
        starts_us = [us for us in starts_us if abs(us - middle_us) < MAX_SPREAD_ROUNDS * period_us]
        if len(starts_us) < MIN_REQUESTER_COUNT:
            return None
        age_us = now_us - min(starts_us)
        return Request(root, intervals=tuple(Interval(topic, age_us) for topic in Topic))
