"""The turns that a relay has sent and received. Its peers learn of their losses from its report."""

from collections import deque

from cellmesh.protocol.core.records import Key
from cellmesh.protocol.sync.limited.queue import LimitedQueue
from cellmesh.protocol.wire.frames import TurnReport

MAX_HEARD_COUNT = 8
MAX_SENT_COUNT = 16  # About 25 minutes, for a peer that returns.


class TurnLog:
    def __init__(self) -> None:
        self._heard_turns: deque[int] = deque(maxlen=MAX_HEARD_COUNT)  # Those with records.
        # With the keys of its records, and the peers that have reported on it.
        self._sent_turns: deque[tuple[int, list[Key], set[int]]] = deque(maxlen=MAX_SENT_COUNT)
        self._last_turns: dict[int, int] = {}  # By sender: its last with records.

    def note_heard_turn(
        self, sender: int, turn: int, report: TurnReport, has_records: bool
    ) -> bool:
        """Return whether this node has missed the previous turn of `sender` with records."""
        is_missed = (
            report.previous_age and self._last_turns.get(sender) != turn - report.previous_age
        )
        self._last_turns[sender] = turn if has_records else turn - report.previous_age
        if has_records:
            self._heard_turns.append(turn)
        return bool(is_missed)

    def note_sent_turn(self, turn: int, keys: list[Key]) -> None:
        self._sent_turns.append((turn, keys, set()))

    def list_last_keys(self) -> list[Key]:
        return self._sent_turns[-1][1] if self._sent_turns else []

    def build_report(self, turn: int) -> TurnReport:
        """Each heard turn is in two reports, because the first may be lost."""
        sent = [each[0] for each in self._sent_turns]
        first_turn = sent[-2] if len(sent) > 1 else -1
        heard = sorted({each for each in self._heard_turns if first_turn < each < turn})
        ages = tuple(turn - each for each in reversed(heard))
        last_turn = max((each[0] for each in self._sent_turns if each[1]), default=turn)
        return TurnReport(turn - last_turn, ages)

    def apply_report(self, queue: LimitedQueue, peer: int, turn: int, report: TurnReport) -> None:
        ages = report.heard_ages
        for sent_turn, keys, peers in self._sent_turns:
            is_unknown = len(ages) == MAX_HEARD_COUNT and turn - sent_turn > ages[-1]
            for key in () if peer in peers or is_unknown else keys:
                if turn - sent_turn in ages:
                    queue.note_holder(key, peer)
                else:
                    queue.note_peer_loss(key, peer)
            peers.add(peer)
