"""Evidence of life without rows, for the readers that missed an owner's rows.

The root broadcasts the ranges of addresses that were heard lately. An owner that is left out
reports without an invitation.
"""

from collections.abc import Iterable
from itertools import chain, groupby, pairwise

from alternatives.rooted.context import SECOND_US
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Liveness, Role
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

# A smaller age would leave out more owners, and so need more ranges.
BROADCAST_AGE_US = 660 * SECOND_US
MAX_OFFERED_AGE_US = 360 * SECOND_US  # Of the evidence that a repeater offers for an omitted owner.
MAX_SPAN_COUNT = 60
RECENT_AGES_US = tuple(age_s * SECOND_US for age_s in range(240, 630, 30))
MAX_RECENT_SPAN_COUNT = 20


def group_addresses(addresses: Iterable[int]) -> tuple[range, ...]:
    """Return ascending `addresses` as ranges."""
    groups = groupby(enumerate(addresses), lambda pair: pair[1] - pair[0])
    runs = ([address for _, address in group] for _, group in groups)
    return tuple(range(run[0], run[-1] + 1) for run in runs)


class LivenessTracker:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._address = state.context.address
        self._next_address = 0
        self.is_omitted = False  # The root's ranges leave this node out.
        self.omitted_addresses: list[int] = []  # Of others, that this repeater has heard lately.

    def note_frame(self, frame: Frame, sent_us: int, now_us: int) -> None:
        if frame.content.liveness is not None:
            self._merge_liveness(frame.content.liveness, frame.header.role, sent_us, now_us)
        if self.is_omitted and frame.header.role.is_downlink:  # Until its row is broadcast.
            self.is_omitted = all(each.address != self._address for each in frame.content.records)

    def describe_evidence(self, addresses: list[int], now_us: int) -> Liveness:
        age_us = now_us - min(self._state.replica.heard_us[address] for address in addresses)
        return Liveness(age_us, group_addresses(sorted(addresses)))

    def describe_recent_mesh(self, now_us: int) -> Liveness | None:
        """Return the youngest evidence that takes few ranges. It lasts a weak reader longer."""
        for age_us in RECENT_AGES_US:
            spans = self._list_spans(0, age_us, now_us)
            if len(spans) <= MAX_RECENT_SPAN_COUNT:
                return Liveness(age_us, spans)
        return None

    def _list_spans(self, first_address: int, age_us: int, now_us: int) -> tuple[range, ...]:
        heard_us = self._state.replica.heard_us
        return group_addresses(
            address
            for address in range(first_address, MAX_NODE_COUNT)
            if now_us - heard_us[address] <= age_us or address == self._address
        )

    def describe_mesh(self, now_us: int) -> Liveness:
        """Return the next part of the addresses. It overlaps the part before by one range."""
        spans = self._list_spans(self._next_address, BROADCAST_AGE_US, now_us)
        self._next_address = spans[MAX_SPAN_COUNT - 1].start if len(spans) > MAX_SPAN_COUNT else 0
        return Liveness(BROADCAST_AGE_US, spans[:MAX_SPAN_COUNT])

    def _find_omitted_owners(self, spans: tuple[range, ...], is_last: bool, now_us: int) -> None:
        gaps = [range(first.stop, second.start) for first, second in pairwise(spans)]
        gaps += [range(spans[-1].stop, MAX_NODE_COUNT)] * is_last
        heard_us, since_us = self._state.replica.heard_us, now_us - MAX_OFFERED_AGE_US
        self.omitted_addresses = [each for each in chain(*gaps) if heard_us[each] > since_us]

    def _merge_liveness(self, liveness: Liveness, role: Role, sent_us: int, now_us: int) -> None:
        replica, evidence_us, spans = self._state.replica, sent_us - liveness.age_us, liveness.spans
        heard_us = replica.heard_us
        for span in spans:
            for address in span:
                if heard_us[address] < evidence_us and address != self._address:
                    replica.note_evidence(address, evidence_us, now_us)
        if not (role.is_downlink and spans) or liveness.age_us < BROADCAST_AGE_US:
            return
        is_last = len(spans) < MAX_SPAN_COUNT
        if self._state.can_collect:
            self._find_omitted_owners(spans, is_last, now_us)
        if spans[0].start <= self._address and (is_last or self._address < spans[-1].stop):
            self.is_omitted = not any(self._address in span for span in spans)
