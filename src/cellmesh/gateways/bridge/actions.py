"""Performs one request on the node, and reads its state. A repeat of either is harmless."""

import time

from msgspec.structs import replace

from cellmesh.client import NodeClient, RequestRefusedError
from cellmesh.client.model import MAX_SENT_MESSAGE_COUNT, CellWrite, NodeInfo, NodeView, SentMessage
from cellmesh.client.places import get_place_cells, get_version_order
from cellmesh.gateways.bridge.items import Message, PlaceDeletion, PlaceWrite, Request
from cellmesh.gateways.delay_label import add_delay_label

# The API has one error code for all refusals. These end by themselves.
TEMPORARY_REFUSAL_TEXTS = ("the ring is full", "the node is shutting down")


def is_temporary_refusal(error: RequestRefusedError) -> bool:
    return str(error).startswith(TEMPORARY_REFUSAL_TEXTS)


def prepare_attempt(info: NodeInfo, request: Request) -> Request:
    """Store the result before `execute_request`: a lost disk takes its idempotency keys along."""
    if not isinstance(request.action, Message):
        return request
    is_same_disk = request.inbox_id in (None, info.inbox_id)
    is_rolled_back = request.boot_id not in (None, *info.boot_ids)
    return replace(
        request,
        inbox_id=info.inbox_id,
        boot_id=info.boot_ids[-1] if info.boot_ids else None,
        may_be_repeat=request.may_be_repeat or is_rolled_back or not is_same_disk,
    )


def execute_request(node: NodeClient, request: Request) -> Request:
    """Return `request` in its new state, or raise `RequestRefusedError`."""
    match action := request.action:
        case Message():
            return _apply_state(request, _send_request(node, request, action))
        case PlaceWrite():
            write = node.set_place(action.name, action.points, None, action.note, action.place_id)
        case _:
            assert isinstance(action, PlaceDeletion)
            write = node.delete_place(action.name, action.place_id)
    return replace(request, state="pending", write=write)


def follow_request(node: NodeClient, info: NodeInfo, request: Request) -> Request:
    """Queue it again if the node has lost its only copy with its disk."""
    if request.write:
        state = node.get_cell_state(request.write)
        if state == "unknown" and not _is_place_replaced(node.get_node(info.name), request.write):
            return replace(request, state="queued")
        if state == "acknowledged":
            request = replace(request, state=state)
        return replace(request, is_finished=state != "pending")
    assert request.message_id is not None
    try:
        return _apply_state(request, node.get_sent_message(request.message_id))
    except RequestRefusedError:
        if request.state != "pending":
            return replace(request, is_finished=True)
    if _is_record_evicted(node, info, request):  # The ring keeps a message while it is pending.
        return replace(request, state="acknowledged", is_finished=True)
    return replace(request, state="queued", message_id=None, may_be_repeat=True)


def _is_record_evicted(node: NodeClient, info: NodeInfo, request: Request) -> bool:
    """Return whether later messages, and not a lost disk, have displaced the node's record."""
    messages = node.list_sent_messages()
    return (
        request.inbox_id in (None, info.inbox_id)
        and len(messages) >= MAX_SENT_MESSAGE_COUNT
        and messages[0].sent_at >= (request.received_at or 0)  # A rollback keeps the `inbox_id`.
    )


def _is_place_replaced(own_view: NodeView, write: CellWrite) -> bool:
    """Return whether the node has `write`, or a later change or deletion of its place."""
    return any(
        name == write.cell
        and get_version_order(cell.version) >= get_version_order(write.version)
        and (
            cell.value is None
            or not isinstance(write.value, dict)
            or cell.value.place_id == write.value["place_id"]
        )
        for name, cell in get_place_cells(own_view).items()
    )


def _send_request(node: NodeClient, request: Request, message: Message) -> SentMessage:
    delay_s = 0 if request.queued_at is None else time.time() - request.queued_at
    text, notice = add_delay_label(message.text, delay_s, request.may_be_repeat)
    if notice and not _find_message(node, request.request_id):
        _send_message(node, Message(message.recipient, notice), f"{request.request_id}/delay")
    return _send_message(node, replace(message, text=text), request.request_id)


def _send_message(node: NodeClient, message: Message, key: str) -> SentMessage:
    """Over the node's limit on urgent messages, send an ordinary one."""
    try:
        return node.send_message(
            message.recipient, message.text, key, urgent=message.urgent, confirm=message.confirm
        )
    except RequestRefusedError as error:
        if is_temporary_refusal(error):
            raise
        # An attempt whose response was lost may have sent it with another label or flag.
        if sent_message := _find_message(node, key):
            return sent_message
        if not message.urgent or str(error).startswith("unknown "):
            raise
    return _send_message(node, replace(message, urgent=False), key)


def _find_message(node: NodeClient, key: str) -> SentMessage | None:
    return next((each for each in node.list_sent_messages() if each.idempotency_key == key), None)


def _apply_state(request: Request, message: SentMessage) -> Request:
    has_receipt = message.confirmation is not None or not message.recipient.startswith("#")
    final_states = ("delivered",) if has_receipt else ("acknowledged", "delivered")
    assert isinstance(request.action, Message)
    return replace(
        request,
        action=replace(request.action, urgent=message.urgent),
        state="expired" if message.is_expired else message.state,
        message_id=message.message_id,
        is_finished=message.is_expired or message.state in final_states,
    )
