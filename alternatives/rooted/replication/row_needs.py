"""The owners of whom a reader in rounds lacks the session, or the base of a short record."""

from alternatives.rooted.cells.records import Record
from alternatives.rooted.context import DISTANT_PAST_US
from alternatives.rooted.replication.intake import Intake
from alternatives.rooted.replication.state import NodeState

SCAN_INTERVAL_ROUNDS = 4
# With more complete records the mesh is starting, and the root lacks rows of owners that it heard.
MAX_COMPLETE_SHARE = 0.35
SHARE_SMOOTHING = 0.15
PROMPT_REQUEST_COUNT = 2  # Each further request halves the weight of an owner.
# A reader that lacks one in so many members asks in every round. Others ask less often, so that
# one reply serves several needs.
MEMBERS_PER_URGENT_ROW = 32
MIN_URGENCY = 0.08
WALK_IN_WEIGHT = 4  # Without its row, a walk-in has no name and no key.


class RowNeeds:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._intake = intake
        self._request_counts: dict[int, int] = {}  # By address.
        self._absent_addresses: set[int] = set()  # Of the last scan.
        self._complete_share = 1.0  # Of the records in recent broadcasts.
        self._round_count = state.context.address  # The offset spreads the nodes' scans.

    def note_broadcast(self, records: tuple[Record, ...]) -> None:
        """Take merged records. No neighbour has a better base than a complete one among them."""
        if records:
            share = sum(each.session is not None for each in records) / len(records)
            self._complete_share += SHARE_SMOOTHING * (share - self._complete_share)
        if unresolved_us := self._intake.unresolved_us:
            addresses = {each.address for each in records if each.address in unresolved_us}
            addresses -= {each.address for each in records if each.session is not None}
            for address in sorted(addresses):
                count = self._request_counts.get(address, 0)
                self._request_counts[address] = min(count, PROMPT_REQUEST_COUNT)

    def begin_round(self, now_us: int) -> None:
        """A record that was only overheard on its way to the root is no reason to ask."""
        unresolved_us = self._intake.unresolved_us
        counts = {key: count for key, count in self._request_counts.items() if key in unresolved_us}
        self._round_count += 1
        if self._round_count % SCAN_INTERVAL_ROUNDS == 0:
            absent_addresses = self._find_absent_owners()
            # The row of an owner that is absent for the first time may be on its way.
            counts = dict.fromkeys(sorted(absent_addresses & self._absent_addresses), 0) | counts
            self._absent_addresses = absent_addresses
        self._request_counts = counts
        self._intake.unresolved_us = {key: unresolved_us.get(key, now_us) for key in counts}

    def list_addresses(self) -> list[int]:
        """Return those that were asked for least often first, and of these the walk-ins."""
        counts, unresolved_us = self._request_counts, self._intake.unresolved_us
        roster = self._state.context.network.roster
        return sorted(
            (each for each in counts if each in unresolved_us),
            key=lambda each: (counts[each] // PROMPT_REQUEST_COUNT, each in roster, counts[each]),
        )

    def list_shared_addresses(self) -> list[int]:
        """Return those that the neighbours seem to lack too. A restarted node cannot tell."""
        addresses = self.list_addresses()
        if 2 * len(addresses) > len(self._state.replica.known_records):
            return []
        return [each for each in addresses if self._request_counts[each] >= PROMPT_REQUEST_COUNT]

    def get_urgency(self) -> float:
        """Return the probability of a request in this round."""
        roster = self._state.context.network.roster
        weights = [
            0.5 ** max(0, self._request_counts[address] - PROMPT_REQUEST_COUNT)
            * (1 if address in roster else WALK_IN_WEIGHT)
            for address in self.list_addresses()
        ]
        share = sum(weights) * MEMBERS_PER_URGENT_ROW / len(roster)
        return max(share, MIN_URGENCY * max(weights, default=0))

    def note_request(self, addresses: tuple[int, ...]) -> None:
        for address in addresses:
            if address in self._request_counts:
                self._request_counts[address] += 1

    def _find_absent_owners(self) -> set[int]:
        """Return the owners without a row that are known to run. A child may not know."""
        state, replica = self._state, self._state.replica
        parent, roster = state.router.parent, state.context.network.roster
        is_child = parent is not None and not (parent.is_repeater or state.can_collect)
        if self._complete_share > MAX_COMPLETE_SHARE and not is_child:
            return set()
        return {
            address
            for address, heard_us in enumerate(replica.heard_us)
            if replica.records[address] is None
            and (heard_us != DISTANT_PAST_US or (is_child and address in roster))
            and address != state.context.address
        }
