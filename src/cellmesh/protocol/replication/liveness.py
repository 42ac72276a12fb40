"""Evidence of life without rows, for meshes whose rows are too slow to keep their owners alive.

A repeater reports the owners that it has heard itself. The root broadcasts the ranges of addresses
that were heard lately, and an owner that is left out sends more often.
"""

from collections.abc import Iterable
from itertools import groupby

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import Liveness, Role

# A smaller age would leave out more owners, and so need more ranges.
BROADCAST_AGE_US = 540 * SECOND_US
REPORT_GAIN_US = 120 * SECOND_US  # Evidence is worth a report if it is this much newer.
OVERDUE_US = (
    70 * SECOND_US
)  # The evidence of an owner that is omitted for this long skips the poll.
MAX_SPAN_COUNT = 44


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
        self._omitted_us: dict[int, int] = {}  # Since when, by address.
        self._gathered_us: dict[int, int] = {}  # Evidence that the root probably has.
        self.unreported_addresses: set[int] = set()  # First-hand evidence that it lacks.
        self.omitted_since_us = NEVER_US  # Since when the root's ranges leave this node out.
        self.overdue_addresses: set[int] = (
            set()
        )  # Those of `unreported_addresses` that the root omits.
        self.omitted_count = 0  # An estimate for the whole mesh.

    def note_frame(self, frame: Frame, sent_us: int, now_us: int) -> None:
        state, content, role = self._state, frame.content, frame.header.role
        if content.liveness is not None:
            self._merge_liveness(content.liveness, role, sent_us, now_us)
        if not state.can_collect or state.schedule is None or state.router.is_root:
            return
        if role is Role.OFFER:
            if sent_us - self._gathered_us.get(frame.sender, DISTANT_PAST_US) > REPORT_GAIN_US:
                self.unreported_addresses.add(frame.sender)
            if frame.sender in self._omitted_us:
                self._report_omitted(frame.sender, now_us)
            for span in () if content.liveness is None else content.liveness.spans:
                self.unreported_addresses.update(span)
        elif role.is_downlink or role is Role.GATHER:
            addresses = [record.address for record in content.records]
            if role is Role.GATHER and content.liveness is not None:
                addresses += (address for span in content.liveness.spans for address in span)
            self.note_gathered(addresses)

    def note_gathered(self, addresses: Iterable[int]) -> None:
        for address in addresses:
            self._gathered_us[address] = self._state.replica.heard_us[address]
            self.unreported_addresses.discard(address)
            self.overdue_addresses.discard(address)

    def list_unreported_addresses(self) -> list[int]:
        """Return those with the oldest evidence at the root first."""
        return sorted(
            sorted(self.unreported_addresses),
            key=lambda each: (
                each not in self.overdue_addresses,
                self._gathered_us.get(each, DISTANT_PAST_US),
            ),
        )

    def describe_evidence(self, addresses: list[int], now_us: int) -> Liveness:
        age_us = now_us - min(self._state.replica.heard_us[address] for address in addresses)
        return Liveness(age_us, group_addresses(sorted(addresses)))

    def describe_mesh(self, now_us: int) -> Liveness:
        """Return the next part of the addresses. It overlaps the part before by one range."""
        heard_us = self._state.replica.heard_us
        spans = group_addresses(
            address
            for address in range(self._next_address, MAX_NODE_COUNT)
            if now_us - heard_us[address] <= BROADCAST_AGE_US or address == self._address
        )
        self._next_address = spans[MAX_SPAN_COUNT - 1].start if len(spans) > MAX_SPAN_COUNT else 0
        return Liveness(BROADCAST_AGE_US, spans[:MAX_SPAN_COUNT])

    def _merge_liveness(self, liveness: Liveness, role: Role, sent_us: int, now_us: int) -> None:
        replica, evidence_us, spans = self._state.replica, sent_us - liveness.age_us, liveness.spans
        heard_us = replica.heard_us
        for span in spans:
            for address in span:
                if heard_us[address] < evidence_us and address != self._address:
                    replica.note_evidence(address, evidence_us, now_us)
        if not (role.is_downlink and spans):
            return
        member_count = len(self._state.context.network.roster)
        is_last = len(spans) < MAX_SPAN_COUNT
        end = max(spans[-1].stop, member_count) if is_last else spans[-1].stop
        if spans[0].start <= self._address and (is_last or self._address < end):
            is_listed = any(self._address in span for span in spans)
            self.omitted_since_us = NEVER_US if is_listed else min(self.omitted_since_us, now_us)
        if self._state.can_collect:
            self._note_omissions(range(spans[0].start, end), spans, evidence_us, now_us)
        omitted_share = 1 - sum(map(len, spans)) / max(1, end - spans[0].start)
        self.omitted_count += round((omitted_share * member_count - self.omitted_count) / 3)

    def _note_omissions(
        self, part: range, spans: tuple[range, ...], evidence_us: int, now_us: int
    ) -> None:
        """Report again an owner that the root omits although this node has heard it since."""
        omitted = set(part).difference(*spans)
        self._omitted_us = {
            address: since_us
            for address, since_us in self._omitted_us.items()
            if address in omitted or address not in part
        }
        table = self._state.neighbours.table
        for address in sorted(omitted):
            self._omitted_us.setdefault(address, now_us)
            if address in table and table[address].heard_us > evidence_us + REPORT_GAIN_US:
                self._report_omitted(address, now_us)
        self.overdue_addresses &= self._omitted_us.keys()

    def _report_omitted(self, address: int, now_us: int) -> None:
        self.unreported_addresses.add(address)
        if now_us - self._omitted_us[address] >= OVERDUE_US:
            self.overdue_addresses.add(address)
