"""The list by which a message tells its readers that evicted messages were for others.

A reader follows the links through the headers of other readers' messages, and cannot get one that
has left the ring. So a message that follows a long run of those lists the sender's last message to
each recipient that may share a reader with it, back to the last one to its own recipient. It omits
the recent ones, which the reader finds on its way.
"""

from collections.abc import Callable, Iterable

from cellmesh.protocol.core.recipients import is_direct
from cellmesh.protocol.core.records import MAX_LAST_MESSAGE_COUNT, LastMessages, Message
from cellmesh.protocol.values import RING_SIZE

MIN_LISTED_DISTANCE = RING_SIZE // 2  # In numbers. A reader has the other half to request headers.


def list_last_messages(
    message: Message,
    earlier: Iterable[Message],
    known_stamp: int,
    may_share_reader: Callable[[int, int], bool],
) -> LastMessages | None:
    """Return None if no reader needs the list, or if it would be incomplete or too long.

    `earlier` has the last message to each recipient, unless that is stamped below `known_stamp`.
    """
    max_number = message.number - MIN_LISTED_DISTANCE
    has_exact_link = is_direct(message.recipient) and message.session_id in dict(message.links)
    if max_number < 1 or has_exact_link or len(message.links) != 1:
        return None
    last: dict[int, Message] = {}
    for each in sorted(earlier, key=lambda each: each.rank, reverse=True):
        # A second link leads to a lost disk's messages, of which the sender may know only some.
        if each.stamp < known_stamp or each.chain_id != message.chain_id or each.links[1:]:
            return None
        last.setdefault(each.recipient, each)
        if each.recipient == message.recipient:
            if each.number > max_number or each.link in message.links:
                return None
            break
    else:
        if known_stamp:
            return None
    listed = tuple(
        (recipient, each.link)
        for recipient, each in last.items()
        if each.number <= max_number and may_share_reader(recipient, message.recipient)
    )
    return listed if len(listed) <= MAX_LAST_MESSAGE_COUNT else None
