"""The ranges in which a node is known to lack records.

Among many relays, the next summary of a range is minutes away, and a request is answered only in
part. So there a radio keeps a difference until it has as many records as the relay had, until later
summaries match, or until its requests stay unanswered. See journal/repair-in-dense-meshes.md.
"""

from typing import NamedTuple

from cellmesh.protocol.sync.index import RecordIndex, compute_digest

MAX_MATCH_COUNT = 2  # Of later summaries. One relay may lack the same records.
MAX_SHORT_RECORD_COUNT = 12  # The filter of a range with more needs a window, or a split.

KeyRange = tuple[int, int]  # The start, and the end, which is excluded.


class Difference(NamedTuple):
    start: int
    end: int
    digest: int  # Of this node's records in the range, when they last changed.
    request_count: int = 0  # Since that change.
    expected_count: int = 0  # Of records. With fewer, a change does not resolve the difference.
    match_count: int = 0

    def overlaps_range(self, start: int, end: int) -> bool:
        return self.start < end and self.end > start


def list_unresolved_differences(
    index: RecordIndex, topic: int, differences: list[Difference]
) -> list[Difference]:
    """A range that has changed is being repaired, at this node's request or at another's."""
    unresolved = []
    for each in differences:
        entries = index.list_entries(topic, each.start, each.end)
        if (digest := compute_digest(entries)) == each.digest:
            unresolved.append(each)
        elif len(entries) < each.expected_count:
            unresolved.append(each._replace(digest=digest, request_count=0))
    return unresolved


def merge_differences(
    index: RecordIndex,
    topic: int,
    known: list[Difference],
    found: list[Difference],
    matches: list[KeyRange],
) -> list[Difference]:
    """Return `known`, updated by a summary that differs in `found` and agrees in `matches`."""

    def count_records(differences: list[Difference]) -> int:
        return sum(len(index.list_entries(topic, each.start, each.end)) for each in differences)

    compared = [*matches, *(each[:2] for each in found)]
    kept, needless = [], set()
    for old in list_unresolved_differences(index, topic, known):
        overlaps = [each for each in found if each.overlaps_range(old.start, old.end)]
        sizes = (max(0, min(end, old.end) - max(start, old.start)) for start, end in compared)
        if count_records(overlaps) > max(count_records([old]), MAX_SHORT_RECORD_COUNT):
            needless.update(overlaps)  # They would have to be narrowed again.
            kept.append(old)
        elif sum(sizes) < old.end - old.start:
            kept.append(old)
        elif not overlaps and old.match_count + 1 < MAX_MATCH_COUNT:
            kept.append(old._replace(match_count=old.match_count + 1))
    return kept + [each for each in found if each not in needless]


def sort_differences(differences: list[Difference]) -> list[Difference]:
    """Return `differences`, newest first."""
    return sorted(differences, reverse=True)
