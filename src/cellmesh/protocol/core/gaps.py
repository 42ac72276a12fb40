"""Which missing messages a reader asks for, and when it stops waiting for one.

A message that a whole ring follows is given up at once. No reader can prove that nobody holds any
other, so that needs a timeout, which runs only while no holder is in prospect.
"""

from collections.abc import Mapping
from itertools import chain
from typing import NamedTuple

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.core.directory import Directory
from cellmesh.protocol.core.inbox import Hole, Inbox
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US, Presence
from cellmesh.protocol.core.records import LOSS, Link, Message
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.values import RING_SIZE

REVIEW_INTERVAL_US = 10 * SECOND_US
MAX_BACKLOG_TIMEOUT_COUNT = 3
IDENTITY_NUMBERS = (0,)  # No message has it. It requests a walk-in sender's name and key.


class MissingMessages(NamedTuple):
    sender: int
    numbers: tuple[int, ...]  # Ascending, not empty, and at most a ring.
    session_id: int | None  # Needed only if a lost disk has given other messages the same numbers.

    def includes_link(self, link: Link) -> bool:
        return link[1] in self.numbers and self.session_id in (None, link[0])

    def select_messages(self, ring: Mapping[Link, Message]) -> list[Message]:
        """Return the requested messages of `ring`, lowest first."""
        named = [each for each in ring.values() if each.session_id == self.session_id]
        first = min(named, key=lambda each: each.number, default=None)
        if first is not None and not self._includes_earlier_sessions(ring, first):
            first = None
        selected = (
            each
            for each in ring.values()
            if self.includes_link(each.link)
            or (
                first is not None
                and each.number in self.numbers
                and each.number < first.number
                and each.chain_id == first.chain_id
                and each.stamp >= 0
            )
        )
        return sorted(selected, key=lambda each: each.rank)

    def _includes_earlier_sessions(self, ring: Mapping[Link, Message], first: Message) -> bool:
        """The requester cannot know where the session of `first`, the lowest held one, starts.

        It may have the lower numbers already, and as answers they would go first each time. So it
        gets them only if its request starts just above one, or if `first` does not link to them.
        """
        if _has_sibling(ring, (first.session_id, self.numbers[-1]), first):
            return False
        is_session_start = not first.skip_count and first.session_id not in dict(first.links)
        previous_link = (first.session_id, self.numbers[0] - 1)
        return not is_session_start or _has_sibling(ring, previous_link, first)


def _has_sibling(ring: Mapping[Link, Message], link: Link, member: Message) -> bool:
    """Return whether a restore has given the number of `link` twice in the chain of `member`."""
    return any(
        each.number == link[1] and each.session_id != link[0] and each.chain_id == member.chain_id
        for each in ring.values()
    )


class GapPolicy:
    def __init__(
        self,
        store: RecordStore,
        directory: Directory,
        presence: Presence,
        inbox: Inbox,
        timeout_us: int,
    ) -> None:
        self.timeout_us = timeout_us
        self._store = store
        self._directory = directory
        self._presence = presence
        self._inbox = inbox
        self._awaited_us: dict[int, dict[Link, int]] = {}  # By sender and hole: since when.
        # The holes, with their senders, that a relay has lacked too since the last review.
        self._lacked_holes: set[tuple[int, Link]] = set()
        self._reviewed_us = self._fragment_us = 0
        self._rejoined_us = DISTANT_PAST_US  # When this node's last isolation ended.
        # By sender: when a frame last had an old message of it, which is a sign of repair.
        self._repaired_us: dict[int, int] = {}
        self._filled_us: dict[int, int] = {}  # The same for a message that was new to this reader.
        self._answered_us: dict[int, int] = {}  # The same for one of its own that filled a hole.
        self._supplied_us: dict[int, int] = {}  # By sender: when it last held an awaited message.
        # By sender: when another node was last heard for the first time in the wait.
        self._first_evidence_us: dict[int, int] = {}
        self._reviewed_heard_us: list[int] = []  # The evidence at the last review of a hole.
        self.next_review_us = NEVER_US

    def note_heard_message(self, message: Message, sent_us: int, is_new: bool, now_us: int) -> None:
        """A sender's answers go in order, so one that this reader has is no sign of a lower one."""
        sender = message.owner
        fills_hole = (
            is_new
            and sender in self._awaited_us
            and any(each.rank > message.rank for each in self._store.rings[sender].values())
        )
        # Others' messages come with each proof of the ring that this reader's requests prompt.
        if fills_hole and self._inbox.is_addressed(message):
            self._answered_us[sender] = now_us
        if fills_hole or sent_us < now_us - self.timeout_us:
            self._repaired_us[sender] = now_us
            if is_new:
                self._filled_us[sender] = now_us

    def note_fragment(self, created_us: int, now_us: int) -> None:
        """An old record that is still incomplete may be an awaited message."""
        if created_us < now_us - self.timeout_us:
            self._fragment_us = now_us

    def note_contact(self, previous_us: int, now_us: int) -> None:
        """Take an accepted frame. Since the last, at `previous_us`, requests may be unheard."""
        if self._awaited_us and now_us >= previous_us + self.timeout_us:
            self._rejoined_us = now_us

    def note_lacked_messages(self, missing: MissingMessages) -> None:
        ring = self._store.rings.get(missing.sender, {})
        for link in self._awaited_us.get(missing.sender, ()):
            has_body = link in ring and ring[link].body is not None
            if missing.numbers == IDENTITY_NUMBERS if has_body else missing.includes_link(link):
                self._lacked_holes.add((missing.sender, link))

    def list_missing_messages(self, sender: int, needs_all: bool) -> list[MissingMessages]:
        """Return what the messages for this reader wait for, or with `needs_all`, any message."""
        inbox, ring = self._inbox, self._store.rings.get(sender, {})
        if not (blocked := inbox.blocked_messages.get(sender)):
            return []
        max_number = max(each.number for each in blocked)
        links: set[Link] = set()
        holes = inbox.list_holes(list(filter(inbox.is_addressed, blocked)))
        if needs_all:
            holes += (each for each in inbox.list_holes(blocked) if not self._seems_evicted(each))
        for hole in dict.fromkeys(holes):
            is_missing = hole.link not in ring or hole.message.body is None
            if is_missing and not self._is_below_ring(hole):
                session_id, number = hole.link
                links.add(hole.link)
                min_number = max(max_number, number) - RING_SIZE + 1
                is_chain_unique = hole.message.stamp >= 0 and not (
                    hole.is_recovered or _has_sibling(ring, hole.link, hole.message)
                )
                starts = (
                    each.number + 1
                    for each in ring.values()
                    if each.number < number
                    and (
                        each.session_id == session_id
                        or (
                            is_chain_unique
                            and each.chain_id == hole.message.chain_id
                            and each.stamp >= 0
                        )
                    )
                )
                min_number = max(min_number, inbox.find_hole_start(hole))
                start = max([min_number, *starts])
                if not inbox.is_addressed(hole.message):  # It skips none, so the chain needs all.
                    lowest = min((n for s, n in ring if s == session_id), default=start)
                    start = min(start, max(min_number, lowest))
                links.update({(session_id, lower) for lower in range(start, number)} - ring.keys())
        held_numbers = {link[1] for link in ring.keys() - links}
        is_ambiguous = any(link[1] in held_numbers for link in links)
        groups: dict[int | None, set[int]] = {}
        for session_id, number in sorted(links):
            groups.setdefault(session_id if is_ambiguous else None, set()).add(number)
        # Two branches can exceed a ring. A hole that is never requested gets no gap notice either.
        awaited_numbers, requests = {hole.link[1] for hole in holes}, []
        for named_id, numbers in groups.items():
            kept = sorted(numbers, key=lambda each: (each in awaited_numbers, each))[-RING_SIZE:]
            requests.append(MissingMessages(sender, tuple(sorted(kept)), named_id))
        if self._directory.get_member(sender) is None and any(map(inbox.is_addressed, blocked)):
            requests.append(MissingMessages(sender, IDENTITY_NUMBERS, None))
        return requests

    def skip_expired_holes(self, sender: int, now_us: int) -> None:
        while (hole := self._find_first_hole(sender)) and self._is_below_ring(hole):
            self._inbox.skip_hole(hole, now_us)
        if hole and sender not in self._awaited_us:
            self.next_review_us = min(self.next_review_us, now_us)

    def resolve_message(self, message: Message, now_us: int) -> None:
        """Deliver `message`, which is about to be evicted, or give a gap notice for it."""
        inbox = self._inbox
        while inbox.is_addressed(message) and message in inbox.blocked_messages.get(
            message.owner, ()
        ):
            inbox.skip_hole(inbox.list_holes([message])[0], now_us)
        assert not inbox.can_deliver(message), f"message_id={message.id} is evicted undelivered"

    def review_holes(self, heard_us: int, now_us: int) -> None:
        """`heard_us` is the time of the last accepted frame."""
        if now_us > self._reviewed_us + self._presence.catch_up_us // 2:
            self._awaited_us.clear()  # This node was paused, and has asked nobody.
        self._reviewed_us, previous_us, self._awaited_us = now_us, self._awaited_us, {}
        inbox = self._inbox
        self._note_first_evidence(previous_us, now_us)
        for sender, blocked in list(inbox.blocked_messages.items()):
            since_us = previous_us.get(sender, {})
            holes = inbox.list_holes(list(filter(inbox.is_addressed, blocked)))
            since_us = {hole.link: since_us.get(hole.link, now_us) for hole in holes}
            while (hole := self._find_first_hole(sender)) and (
                self._is_below_ring(hole)
                or self._may_give_up(hole, since_us.get(hole.link, now_us), heard_us, now_us)
            ):
                inbox.skip_hole(hole, now_us)
            if hole:
                self._awaited_us[sender] = since_us
        self.next_review_us = now_us + REVIEW_INTERVAL_US if self._awaited_us else NEVER_US
        self._reviewed_heard_us = list(self._presence.heard_us) if self._awaited_us else []
        self._lacked_holes.clear()

    def _note_first_evidence(self, awaited_us: dict[int, dict[Link, int]], now_us: int) -> None:
        """A node that was unheard since a wait began may only now have got the request."""
        pairs = enumerate(zip(self._reviewed_heard_us, self._presence.heard_us, strict=False))
        renewals = [
            (address, old_us, new_us) for address, (old_us, new_us) in pairs if old_us < new_us
        ]
        for sender, holes_us in awaited_us.items():
            since_us = min(holes_us.values(), default=NEVER_US)
            if any(
                each != sender and old_us < since_us <= new_us for each, old_us, new_us in renewals
            ):
                self._first_evidence_us[sender] = now_us

    def _find_first_hole(self, sender: int) -> Hole | None:
        blocked = self._inbox.blocked_messages.get(sender, ())
        message = next(filter(self._inbox.is_addressed, blocked), None)
        return message and self._inbox.list_holes([message])[0]

    def _is_below_ring(self, hole: Hole) -> bool:
        """The missing message's own stamp is at most that of the one which links to it."""
        session_id, number = hole.link
        return self._store.is_below_ring(
            hole.message._replace(session_id=session_id, number=number, stamp=hole.max_stamp)
        )

    def _seems_evicted(self, hole: Hole) -> bool:
        """Return whether a whole ring is higher, or is full without a lower message of the session.

        After a lost disk no reader may ever have proof. This only ends requests on others' behalf.
        """
        ring, (session_id, number) = self._store.rings[hole.message.owner], hole.link
        return len(ring) >= RING_SIZE and (
            not any(link[0] == session_id and link[1] <= number for link in ring)
            or sum(each.rank > hole.message.rank for each in ring.values()) >= RING_SIZE
        )

    def _is_intact(self, hole: Hole) -> bool:
        """Return whether the sender's loss cell says that it holds the message.

        That ends once it has sent a ring since, although this reader may lack some of the headers.
        """
        loss, ring = (
            self._store.cells[LOSS][hole.message.owner],
            self._store.rings[hole.message.owner],
        )
        if loss is None or not 0 <= hole.message.stamp <= (loss.value or -1):
            return False
        numbers = [each.number for each in ring.values() if each.stamp > loss.stamp]
        return not numbers or max(numbers) - min(numbers) < RING_SIZE - 1

    def _may_give_up(self, hole: Hole, since_us: int, heard_us: int, now_us: int) -> bool:
        presence, sender = self._presence, hole.message.owner
        timeout_us, loss = self.timeout_us, self._store.cells[LOSS][sender]
        if now_us > max(since_us, heard_us) + GONE_TIMEOUT_US:
            return True  # No node is in range.
        is_sender_heard = presence.heard_us[sender] > now_us - min(
            2 * presence.catch_up_us, GONE_TIMEOUT_US
        )
        is_own_send = not hole.is_recovered and (loss is None or loss.stamp < hole.message.stamp)
        if is_sender_heard and is_own_send:
            self._supplied_us[sender] = now_us
            return False  # The sender holds it, or will say that it has lost a disk.
        # A sender withdraws a wrong claim only once it has recovered `hole.message`.
        if is_sender_heard and now_us < since_us + GONE_TIMEOUT_US and self._is_intact(hole):
            return False
        # The relays may have got it since an earlier request, and this reader missed the answer.
        is_lacked = (sender, hole.link) in self._lacked_holes
        if hole.link == hole.message.link and hole.message.body is not None:  # It has no text.
            has_identity = self._directory.get_member(sender) is not None
            return now_us > since_us + GONE_TIMEOUT_US and (has_identity or is_lacked)
        # In a large mesh some node is always in prospect, so the extension has a limit.
        delay_us = max(0, presence.catch_up_us - timeout_us)  # A node that returns has a backlog.
        returns = ((each, time_us + delay_us) for each, time_us in presence.returned_us.items())
        # A sender that is heard has reported the loss, and others' backlog may last for an hour.
        extended_us = max(since_us, self._supplied_us.get(sender, 0))
        backlog_us = MAX_BACKLOG_TIMEOUT_COUNT * timeout_us
        limit_us = extended_us + backlog_us if is_sender_heard else NEVER_US
        repairs = ((each, min(time_us, limit_us)) for each, time_us in self._repaired_us.items())
        signs = chain(returns, repairs)
        prospect_us = max((time_us for address, time_us in signs if address != sender), default=0)
        prospect_us = max(prospect_us, self._filled_us.get(sender, 0), self._fragment_us)
        prospect_us = max(prospect_us, self._rejoined_us + delay_us)
        # Half a timeout, so that the usual intervals between evidence extend no wait.
        prospect_us = max(prospect_us, self._first_evidence_us.get(sender, 0) - timeout_us // 2)
        prospect_us = min(prospect_us, extended_us + GONE_TIMEOUT_US)
        # The holder of another of the sender's messages probably has this one, behind a backlog.
        # That needs no limit, since each hole is filled once.
        answered_us = self._answered_us.get(sender, DISTANT_PAST_US)
        prospect_us = max(prospect_us, answered_us + backlog_us - timeout_us)
        is_in_contact = now_us < heard_us + timeout_us  # Else that relay is this node.
        return now_us > max(since_us, prospect_us) + timeout_us and is_lacked and is_in_contact
