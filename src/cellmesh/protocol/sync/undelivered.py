"""The own direct messages that a sender offers again, because no relay may hold them any more.

A recipient learns of a message only from a relay, and a relay finds what only radios hold by a
random sweep. So when a recipient returns, the sender offers its last message to it until a receipt
arrives, at most four times. The recipient then requests the earlier ones.
"""

from cellmesh.protocol.context import NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import Message
from cellmesh.protocol.interface import WriteState

# After the return: each quarter of the time in which copies must converge.
OFFER_DELAYS_US = (0, 30 * SECOND_US, 60 * SECOND_US, 90 * SECOND_US)


class UndeliveredMessages:
    def __init__(self, context: NodeContext, state: NodeState) -> None:
        self._address = context.address
        self._state = state
        self._reviewed_us = 0

    def take_due_messages(self, now_us: int) -> list[Message]:
        state, store = self._state, self._state.store
        since_us, self._reviewed_us = self._reviewed_us, now_us
        last_messages: dict[int, Message] = {}  # By recipient.
        for message in sorted(store.list_messages(self._address), key=lambda each: each.rank):
            returned_us = state.presence.returned_us.get(message.recipient, NEVER_US)
            is_due = any(since_us < returned_us + each <= now_us for each in OFFER_DELAYS_US)
            if is_due and message.body is not None and store.get_created_us(message) < returned_us:
                last_messages[message.recipient] = message
        return [
            each
            for each in last_messages.values()
            if state.get_message_state(each.id) in (WriteState.ACKNOWLEDGED, None)
            and not store.has_receipt(each)
        ]
