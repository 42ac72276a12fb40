"""Whether the repair of messages is so far behind that an unanswered search proves nothing.

A gap notice rests on silence. In a congested mesh a holder is silent too, so searches and their
timeouts wait. That costs time only. See journal/missing-messages.md.
"""

from alternatives.rooted.cells.replica import GONE_TIMEOUT_US
from alternatives.rooted.context import DISTANT_PAST_US, SECOND_US
from alternatives.rooted.mail.missing import MissingEntry
from alternatives.rooted.replication.intake import Intake
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import MAX_COST

# The longer repair has been heard, the longer the pause that shows its end.
PAUSE_SHARE = 0.25
MAX_PAUSE_S = 45
MAX_DEFERRAL_S = 900  # Repair may never pause, and a range may be missing for good.
MAX_LAGGING_SENDER_COUNT = 3
# Several owners that fall silent together are probably behind a congested or broken link.
SILENCE_US = 150 * SECOND_US
SILENCE_PER_MEMBER_US = 3 * SECOND_US
MAX_SILENCE_US = 800 * SECOND_US
MIN_SILENT_COUNT = 2
MIN_SILENT_SHARE = 0.1
DELAY_PER_COST_S = 4  # A path cost is about twice the expected transmission count.
FREE_COST = 10  # The timeouts allow for a path of this cost.


class RepairLag:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._intake = intake
        self._reviewed_us = 0
        self._busy_since_us = 0
        self._busy_until_us = DISTANT_PAST_US

    def review_repair(self, now_us: int) -> None:
        heard_us = self._intake.backfill_heard_us
        if heard_us >= self._reviewed_us:
            max_pause_us = self._state.context.scale_delay_us(MAX_PAUSE_S)
            if heard_us > self._busy_until_us + max_pause_us // 3:
                self._busy_since_us = heard_us
            pause_us = int(PAUSE_SHARE * (heard_us - self._busy_since_us))
            self._busy_until_us = heard_us + min(pause_us, max_pause_us)
        self._reviewed_us = now_us

    def is_repair_active(self, missing: MissingEntry, now_us: int) -> bool:
        """Return whether neighbours are still exchanging entries, which may include `missing`."""
        return now_us < self._busy_until_us and missing.since_us > self._get_horizon_us(now_us)

    def is_search_inconclusive(self, sender: int, now_us: int) -> bool:
        """Return whether a holder of an entry of `sender` may be unable to answer."""
        return self._is_behind(now_us) or self._has_silent_group(sender, now_us)

    def get_path_delay_us(self) -> int:
        """Return the further time that an answer may take over the worst known path."""
        routes = (each.route for each in self._state.neighbours.table.values())
        cost = max((each.cost for each in routes if each and each.cost < MAX_COST), default=0)
        return self._state.context.scale_delay_us(DELAY_PER_COST_S * max(0, cost - FREE_COST))

    def _has_silent_group(self, sender: int, now_us: int) -> bool:
        replica = self._state.replica
        owner_count = len(replica.known_records)
        silence_us = min(SILENCE_US + SILENCE_PER_MEMBER_US * owner_count, MAX_SILENCE_US)
        silent_count = sum(
            silence_us < now_us - replica.heard_us[row.address] < GONE_TIMEOUT_US
            for record in replica.known_records
            if (row := record.row).address != sender and not row.is_ended
        )
        return silent_count >= max(MIN_SILENT_COUNT, MIN_SILENT_SHARE * owner_count)

    def _is_behind(self, now_us: int) -> bool:
        """Return whether this node lacks recent entries of many senders, and none is lost."""
        horizon_us = self._get_horizon_us(now_us)
        senders = {
            missing.id.sender
            for missing in self._state.inbox.missing_entries.values()
            if missing.since_us > horizon_us and not missing.is_lost
        }
        return len(senders) > MAX_LAGGING_SENDER_COUNT

    def _get_horizon_us(self, now_us: int) -> int:
        return now_us - self._state.context.scale_delay_us(MAX_DEFERRAL_S)
