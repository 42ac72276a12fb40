from cellmesh.protocol.effects import MessageDelivered


def read_texts(simulation, node):
    """Return the texts in a node's inbox, without its gap notices."""
    events = (entry.event for entry in simulation.read_inbox(node))
    return [event.text for event in events if isinstance(event, MessageDelivered)]
