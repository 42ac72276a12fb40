"""The own direct messages that a sender offers again, because no relay may hold them any more.

A recipient learns of a message only from a relay, and a relay finds what only radios hold by a
random sweep. So the sender offers its last message once each time that the recipient returns. The
recipient then requests the earlier ones.
"""

from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import Message
from cellmesh.protocol.interface import WriteState

RECEIPT_TIMEOUT_US = 60 * SECOND_US  # Half of the time in which copies must converge.


class UndeliveredMessages:
    def __init__(self, context: NodeContext, state: NodeState) -> None:
        self._address = context.address
        self._state = state
        self._reviewed_us = 0  # The returns before this time are handled.

    def take_due_messages(self, now_us: int) -> list[Message]:
        state, store, returned_us = self._state, self._state.store, self._state.presence.returned_us
        start_us, end_us = self._reviewed_us, max(0, now_us - RECEIPT_TIMEOUT_US)
        self._reviewed_us = end_us
        messages = [
            each
            for each in store.list_messages(self._address)
            if start_us <= returned_us.get(each.recipient, end_us) < end_us
            and each.body is not None
            and store.get_created_us(each) < returned_us[each.recipient]
        ]
        messages.sort(key=lambda each: each.rank)
        return [
            each
            for each in {each.recipient: each for each in messages}.values()
            if not (store.has_receipt(each) or each.key in state.unacknowledged)
            and state.get_message_state(each.id) is not WriteState.DELIVERED
        ]
