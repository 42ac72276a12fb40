"""Conversion of rings, receipts, the states of sent messages, and what a reader has delivered."""

from collections import defaultdict
from collections.abc import Container, Sequence
from typing import Any

from cellmesh.protocol.core.inbox import CURSOR_KEY_PREFIX, MAX_CURSOR_LIST_SIZE, Cursor, Gap
from cellmesh.protocol.core.node_state import PENDING_RECEIPTS_KEY
from cellmesh.protocol.core.outbox import CHAIN_KEY, SENT_KEY_PREFIX, Chain, SentMessage
from cellmesh.protocol.core.owner import OWN_KEY_PREFIX
from cellmesh.protocol.core.recipients import map_recipient_names
from cellmesh.protocol.core.records import (
    CONVERTED_STAMP_OFFSET,
    LOSS,
    MEMBER,
    Cell,
    Link,
    Message,
    Receipt,
)
from cellmesh.protocol.core.store import (
    CELL_KEY_PREFIX,
    MESSAGE_KEY_PREFIX,
    RECEIPT_KEY_PREFIX,
    RETAINED_KEY_PREFIX,
)
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.provisioning import NodeKind, Provisioning
from cellmesh.protocol.values import RING_SIZE, MessageId
from cellmesh.storage.conversion.cells import create_own_cell
from cellmesh.storage.conversion.old_records import OldRecords, RecipientLink, SenderState
from cellmesh.storage.conversion.ring import RingConverter, read_rings


def convert_mail(
    old: OldRecords, version: int, inbox_ids: Sequence[MessageId], provisioning: Provisioning
) -> dict[str, Any]:
    member, values = provisioning.member, dict[str, Any]()
    recipients = map_recipient_names(provisioning.network, member)
    delivered_links = defaultdict[int, dict[Link, None]](dict)  # By sender, oldest first.
    for message_id in inbox_ids:
        delivered_links[message_id.sender][message_id[1:]] = None
    receipt_ids = {key for _, key in old.list_values("entries/receipt/", tuple[int, MessageId])}
    pending_receipts = []
    for sender, old_ring in read_rings(old).items():
        ring, delivered = RingConverter(old_ring, sender == member.address), delivered_links[sender]
        states = _read_sent_states(old, version, ring) if sender == member.address else {}
        messages = [
            each
            for index, each in enumerate(ring.messages, -len(ring.messages))
            if index >= -RING_SIZE
            or states.get(each.link) is WriteState.PENDING
            or (
                sender != member.address
                and each.recipient in recipients
                and each.link not in delivered
            )
        ]
        values |= {format_key(MESSAGE_KEY_PREFIX, each): each for each in messages}
        retained = _list_retained_messages(ring.messages, messages)
        values |= {format_key(RETAINED_KEY_PREFIX, each): each for each in retained}
        receipts = [_create_receipt(ring, each) for each in ring.messages if each.id in receipt_ids]
        # Other holders of a receipt drop it if they lack the message, which names the recipient.
        own_receipts = _list_own_receipts(ring, delivered, member.address)[-RING_SIZE:]
        pending_receipts += own_receipts
        held_receipts = {each.key: each for each in (*receipts, *own_receipts)}
        kept_receipts = sorted(held_receipts.values(), key=lambda each: each.rank)[-RING_SIZE:]
        values |= {format_key(RECEIPT_KEY_PREFIX, each): each for each in kept_receipts}
        if sender == member.address:
            states |= {each[1:3]: WriteState.DELIVERED for each in receipts if each[1:3] in states}
            values |= _convert_outbox(ring, messages, states)
        else:
            if public_key := max((each.public_key for each in old_ring.messages), default=b""):
                values[f"{CELL_KEY_PREFIX}{sender}/{MEMBER}"] = _create_identity(sender, public_key)
            is_repeater = member.kind is NodeKind.REPEATER
            cursor = _create_cursor(ring, old_ring.state, list(delivered), is_repeater)
            values[f"{CURSOR_KEY_PREFIX}{sender}"] = cursor
    return values | {PENDING_RECEIPTS_KEY: pending_receipts}


def format_key(prefix: str, record: Message | Receipt) -> str:
    return f"{prefix}{record.owner}/{record.session_id}/{record.number}"


def _create_identity(address: int, public_key: bytes) -> Cell:
    """It makes a walk-in's direct messages readable. The walk-in's own identity outranks it."""
    identity = (f"address-{address}", NodeKind.HANDHELD.value, (), public_key)
    return Cell(address, MEMBER, -CONVERTED_STAMP_OFFSET - 1, identity)


def _list_retained_messages(messages: list[Message], kept: list[Message]) -> list[Message]:
    """Return those of `messages`, which ascend, that are the last to a recipient and not `kept`."""
    last_messages = {(each.recipient, each.chain_id): each for each in messages}
    return [each for each in last_messages.values() if each not in kept]


def _create_receipt(ring: RingConverter, message: Message) -> Receipt:
    stamp = ring.compute_max_stamp(message.link)
    return Receipt(*message[:3], stamp, message.number, message.recipient)


def _list_own_receipts(
    ring: RingConverter, delivered_links: Container[Link], address: int
) -> list[Receipt]:
    """Return one receipt for each run of direct messages of which the inbox provably has all."""
    receipts: list[Receipt] = []
    run_end: Link | None = None
    for each in ring.messages:
        is_delivered = each.link in delivered_links
        previous = each.number - 1 - each.skip_count * is_delivered
        is_continued = run_end and run_end[0] == each.session_id and run_end[1] >= previous
        if each.recipient != address:
            run_end = each.link if is_continued else None
        elif is_delivered:
            first_number = receipts.pop().number if is_continued else each.number
            receipts.append(_create_receipt(ring, each)._replace(number=first_number))
            run_end = each.link
        else:
            run_end = None
    return receipts


def _read_sent_states(old: OldRecords, version: int, ring: RingConverter) -> dict[Link, WriteState]:
    """Return the states of the messages that were sent from this disk, oldest first."""
    if version > 1:
        outbox = sorted(old.list_values("outbox/", tuple[int, RecipientLink, WriteState]))
        return {link[1:]: state for _, link, state in outbox}
    states = old.map_values("sent/", WriteState)
    return {
        each.link: states.get(f"{each.session_id}/{each.number}", WriteState.ACKNOWLEDGED)
        for each in ring.messages
    }


def _convert_outbox(
    ring: RingConverter, messages: list[Message], states: dict[Link, WriteState]
) -> dict[str, Any]:
    held_links = {each.link for each in messages}
    values: dict[str, Any] = {
        f"{SENT_KEY_PREFIX}{link[0]}/{link[1]}": SentMessage(link, state)
        for link, state in states.items()
        if link in held_links
    }
    if messages:
        last_sent = next((link for link in reversed(states) if link in held_links), None)
        highest = messages[-1].link
        session_id, number = last_sent or highest
        last_recovered = None if highest in states else highest
        values[CHAIN_KEY] = Chain(ring.chain_ids[session_id], last_sent, last_recovered, number)
        # Old links can name evicted messages, for which no reader should await this node.
        values[f"{OWN_KEY_PREFIX}{LOSS}"] = create_own_cell(messages[-1].stamp, None)
    return values


def _create_cursor(
    ring: RingConverter, state: SenderState, delivered_links: list[Link], is_repeater: bool
) -> Cursor:
    """All that precedes the old cursors is a gap, so a message is late unless the inbox has it."""
    passed_links = [link for link in state.cursors.items() if link[1]]  # Oldest first.
    cursor = Cursor(dict(passed_links[-MAX_CURSOR_LIST_SIZE:]))
    if not (state.has_reset or state.is_reset_due):
        # Cursors omit the messages to others, which later messages name again.
        passed_ids = set(delivered_links)
        links = (link for each in ring.messages if each.link in passed_ids for link in each.links)
        for session_id, number in links:
            cursor.passed_numbers[session_id] = max(
                number, cursor.passed_numbers.get(session_id, 0)
            )
    max_stamps = dict(
        sorted((ring.chain_ids[link[0]], ring.compute_max_stamp(link)) for link in passed_links)
    )
    for chain_id, max_stamp in max_stamps.items():
        cursor.gaps.append(Gap(chain_id, 0, max(ring.last_numbers.values()), max_stamp))
    if passed_links:
        last_id = state.last_session and state.last_session.session_id
        cursor.tip = next((link for link in passed_links if link[0] == last_id), passed_links[-1])
        cursor.chain_id = ring.chain_ids[cursor.tip[0]]
        cursor.tip_stamp = ring.compute_max_stamp(cursor.tip)
    # No notice is repeated, and no repeater makes the readers repeat theirs.
    session_ids = sorted(ring.ranks, key=ring.ranks.__getitem__)[-MAX_CURSOR_LIST_SIZE:]
    if session_ids and (state.has_reset or state.is_reset_due or is_repeater):
        cursor.reset_sessions, cursor.is_reset_due = session_ids, state.is_reset_due
    return cursor
