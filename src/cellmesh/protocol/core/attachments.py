"""What travels with a message, because its readers could not fetch it in time."""

from cellmesh.protocol.core.recipients import FIRST_NAME_CODE, is_direct
from cellmesh.protocol.core.records import END, FORK, LOSS, Cell, Message, Record
from cellmesh.protocol.core.store import RecordStore

MAX_UNSEALED_HEADER_COUNT = 8  # Each attached header adds about 8 bytes to every send.
MAX_CANCELLATION_OFFSET_MS = 120_000  # A message is stamped only once its boot has a clock.


def list_message_attachments(store: RecordStore, message: Message) -> tuple[Record, ...]:
    headers = _list_unsealed_headers(store, message)
    notices = (cell for each in (*headers, message) for cell in _list_loss_notices(store, each))
    return *_list_end_cancellations(store, message), *dict.fromkeys(notices), *headers


def _list_end_cancellations(store: RecordStore, message: Message) -> list[Cell]:
    """A reader that has the first message of a boot must not report the shutdown before it."""
    end = store.cells[END][message.owner]
    if end is None or end.value is not None or message.session_id in dict(message.links):
        return []
    is_concurrent = abs(message.stamp - end.stamp) <= MAX_CANCELLATION_OFFSET_MS
    return [end] if is_concurrent and min(end.stamp, message.stamp) >= 0 else []


def _list_loss_notices(store: RecordStore, message: Message) -> list[Cell]:
    """A reader's first message of a boot may overtake those of a lost disk without a sign of it."""
    if message.session_id in dict(message.links):
        return []
    fork, loss = (store.cells[kind][message.owner] for kind in (FORK, LOSS))
    notices = (fork,) if fork and loss and loss.stamp < fork.stamp else (fork, loss)
    return [each for each in notices if each and min(each.stamp, message.stamp) >= 0]


def _list_unsealed_headers(store: RecordStore, message: Message) -> list[Message]:
    """Return the predecessors that wait for a walk-in's key, oldest first. No node pushes those.

    A reader waits for each direct message to others since the last one to a channel or to itself,
    which has brought the earlier headers.
    """
    if message.body is None:
        return []
    ring, headers = store.rings.get(message.owner, {}), list[Message]()
    link = next(iter(message.links), None)
    for _ in ring:  # The links of converted messages can form a cycle.
        if link not in ring or not is_direct((previous := ring[link]).recipient):
            break
        if previous.body is None and previous.recipient >= FIRST_NAME_CODE:
            headers.append(previous)
        elif previous.recipient == message.recipient:
            break
        skipped = (previous.session_id, previous.number - 1)
        link = skipped if previous.skip_count else next(iter(previous.links), None)
    return headers[:MAX_UNSEALED_HEADER_COUNT][::-1]
