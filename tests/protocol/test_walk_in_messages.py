"""A walk-in's message is of use to its readers only together with the walk-in's identity."""

from cellmesh.protocol.effects import MessageAcknowledged
from cellmesh.protocol.entries import WalkIn
from tests.support.protocol_stack import ProtocolStack


def test_message_is_acknowledged_only_once_another_node_holds_the_identity(provisionings):
    dee = ProtocolStack(provisionings["dee"])
    message = dee.send_message("ben", "help")
    dee.state.acknowledge_entry(message)
    assert dee.take_events() == []
    assert message.key not in dee.state.unacknowledged_entries
    dee.state.acknowledge_entry(WalkIn(dee.context.member))
    assert dee.take_events() == [MessageAcknowledged(message.id)]
