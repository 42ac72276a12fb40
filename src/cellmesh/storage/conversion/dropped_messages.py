"""Rebuilds the last messages to each recipient, which the conversion of 0.4.0 and 0.5.0 dropped.

The sender's list of sent messages still has their ids and texts, and a body follows from those.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from cellmesh.protocol.core.outbox import CHAIN_KEY, Chain
from cellmesh.protocol.core.recipients import get_channel_code
from cellmesh.protocol.core.records import CONVERTED_STAMP_OFFSET, Message
from cellmesh.protocol.core.store import MESSAGE_KEY_PREFIX, RETAINED_KEY_PREFIX
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.protocol.values import RING_SIZE, MessageId
from cellmesh.protocol.wire.bodies import MessageBodies
from cellmesh.storage.conversion.mail import format_key
from cellmesh.storage.conversion.old_records import OldRecords


class SentText(NamedTuple):
    message_id: MessageId
    recipient: str
    text: str
    is_delivered: bool


def rebuild_dropped_messages(
    records: Mapping[str, bytes], sent_texts: Iterable[SentText], provisioning: Provisioning
) -> dict[str, Message]:
    """Return the missing retained messages, by key. `sent_texts` ends with the newest."""
    old, network, address = OldRecords(records), provisioning.network, provisioning.member.address
    ring = old.list_values(f"{MESSAGE_KEY_PREFIX}{address}/", Message)
    if len(ring) < RING_SIZE:
        return {}
    held = ring + old.list_values(f"{RETAINED_KEY_PREFIX}{address}/", Message)
    chain_id = old.get_value(CHAIN_KEY, Chain, Chain(ring[0].chain_id)).chain_id
    members = {member.name: member for member in network.roster.values()}
    bodies, messages = MessageBodies(provisioning.private_key), []
    for message_id, name, text, is_delivered in {x.recipient: x for x in sent_texts}.values():
        if name.startswith("#"):
            recipient, public_key = get_channel_code(network, name), None
        elif name in members and not is_delivered:
            recipient, public_key = members[name].address, members[name].public_key
        else:
            continue
        if all(each.recipient != recipient for each in held):
            _, session_id, number = message_id
            links = ((session_id, number - 1),) if number > 1 else ()
            body = bodies.seal_text(message_id, text, public_key)
            # The lowest stamp, so that any surviving copy supersedes this one.
            stamp = -CONVERTED_STAMP_OFFSET
            messages.append(Message(*message_id, stamp, chain_id, recipient, 0, links, body))
    return {format_key(RETAINED_KEY_PREFIX, each): each for each in messages}
