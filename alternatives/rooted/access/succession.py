"""When the root of rounds hands over to a repeater that hears the others better."""

from alternatives.rooted.context import SECOND_US
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import MAX_SCORE
from alternatives.rooted.wire.header_codec import list_roster_repeaters

SURE_MARGIN_DB = 20  # A poll with more margin is no more reliable.
RADIO_WEIGHT = 0.15  # Of the share of the roster that a repeater has heard lately.
MIN_MARGIN_DB = 7  # Of a successor, at the root.
HANDOVER_LEAD = 6
LATER_HANDOVER_LEAD = 14
STRAINED_HANDOVER_LEAD = 35  # A handover loses the visits in progress.
SCORE_TIMEOUT_US = 500 * SECOND_US
MIN_TENURE_US = 150 * SECOND_US
LATER_TENURE_US = 500 * SECOND_US


def compute_reach(state: NodeState, now_us: int) -> int:
    """Return this repeater's score in rounds. Weak links to other repeaters lower it most."""
    table, network = state.neighbours.table, state.context.network
    repeaters = list_roster_repeaters(network)
    link_share = sum(
        1 - (1 - min(max(table[each].margin_db, 0) / SURE_MARGIN_DB, 1)) ** 2
        for each in repeaters
        if each in table and now_us - table[each].heard_us < SCORE_TIMEOUT_US
    ) / max(1, len(repeaters) - 1)
    radio_share = min(1, 4 * len(table) / len(network.roster))
    return int(MAX_SCORE * min(1, (1 - RADIO_WEIGHT) * link_share + RADIO_WEIGHT * radio_share))


class Succession:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._scores: dict[int, tuple[int, int]] = {}  # With the time at which each was heard.
        self.has_followed = False  # If not, it was elected before the links were known.

    def note_score(self, sender: int, score: int, now_us: int) -> None:
        self._scores[sender] = (score, now_us)

    def choose_successor(self, is_strained: bool, now_us: int) -> int | None:
        state = self._state
        if now_us - state.router.root_since_us < (
            LATER_TENURE_US if self.has_followed else MIN_TENURE_US
        ):
            return None
        table = state.neighbours.table
        score, address = max(
            (
                (score, address)
                for address, (score, heard_us) in self._scores.items()
                if now_us - heard_us < MIN_TENURE_US
                and address in table
                and table[address].margin_db >= MIN_MARGIN_DB
            ),
            default=(0, 0),
        )
        lead = HANDOVER_LEAD
        if self.has_followed or now_us - state.router.root_since_us > LATER_TENURE_US:
            lead = STRAINED_HANDOVER_LEAD if is_strained else LATER_HANDOVER_LEAD
        if score <= compute_reach(state, now_us) + lead:
            return None
        self._scores.clear()
        return address
