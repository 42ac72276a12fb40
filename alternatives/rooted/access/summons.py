"""Chooses the owners that report in the open slot, for any repeater to forward at once.

A summons needs no poll and wastes no slot, so it suits lone owners and those that may be absent.
"""

from itertools import chain, zip_longest

from alternatives.rooted.access.reporters import Candidate, Reporter

MAX_PRESENT_COUNT = 4
MAX_ABSENT_COUNT = 3


def choose_summoned(
    known: list[Candidate], unknown: list[Reporter], is_small: bool
) -> list[Reporter]:
    late = [
        each
        for each in known
        if each.is_expiring or (each.needs_summons and each.reporter.invited_us is None)
    ]
    late.sort(key=lambda each: (not each.is_expiring, -each.evidence_age_us))
    reporters = list(filter(None, chain(*zip_longest((each.reporter for each in late), unknown))))
    present = [each for each in reporters if not each.is_absent]
    absent = sorted((each for each in reporters if each.is_absent), key=lambda each: each.retry_us)
    if is_small:
        return present[:1] + absent[:1]
    return present[:MAX_PRESENT_COUNT] + absent[:MAX_ABSENT_COUNT]
