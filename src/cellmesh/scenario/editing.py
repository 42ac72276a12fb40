"""Scenarios derived from another one."""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import replace

from cellmesh.errors import InputError
from cellmesh.scenario.model import (
    ROSTER_ACTIONS,
    Action,
    Link,
    Node,
    Scenario,
    list_assigned_channels,
)
from cellmesh.scenario.names import NodeLookup


def count_addresses(nodes: Sequence[Node]) -> Counter[str]:
    """Return how many of `nodes` each node name and each channel addresses."""
    return Counter(address for node in nodes for address in (node.name, *node.channels))


def remove_nodes(scenario: Scenario, names: Iterable[str]) -> Scenario:
    """Remove nodes, their events, and the messages that lose their sender or every recipient.

    The remaining nodes are renumbered. A message to a channel in which only its sender remains
    is still sent, but counts in `removed_message_count`.
    """
    lookup = NodeLookup(scenario.nodes)
    removed_indexes = set()
    for name in names:
        index = lookup.find_index(name)
        if index is None:
            raise InputError(f"cannot remove {lookup.describe_unknown_name(name)}")
        removed_indexes.add(index)
    kept_indexes = [index for index in range(len(scenario.nodes)) if index not in removed_indexes]
    if not kept_indexes:
        raise InputError("cannot remove every node of the scenario")
    new_indexes = {index: new_index for new_index, index in enumerate(kept_indexes)}
    nodes = tuple(scenario.nodes[index] for index in kept_indexes)
    recipients, previous_recipients = count_addresses(nodes), count_addresses(scenario.nodes)
    assigned_channels = list_assigned_channels(scenario.events)
    messages = tuple(
        replace(message, sender=new_indexes[message.sender])
        for message in scenario.messages
        if message.sender in new_indexes
        and (message.recipient in recipients or message.recipient in assigned_channels)
    )
    unaddressed_count = sum(
        message.recipient in nodes[message.sender].channels
        and recipients[message.recipient] == 1 < previous_recipients[message.recipient]
        for message in messages
    )
    events = []
    for event in scenario.events:
        event_nodes = tuple(new_indexes[index] for index in event.nodes if index in new_indexes)
        if event.action in ROSTER_ACTIONS and len(event_nodes) < len(event.nodes):
            continue
        if event_nodes or not event.nodes:  # A `heal` with an emptied list would heal everything.
            events.append(replace(event, nodes=event_nodes))
    links = tuple(
        Link(new_indexes[first], new_indexes[second], path_loss_db)
        for first, second, path_loss_db in scenario.links
        if first in new_indexes and second in new_indexes
    )
    removed_names = [scenario.nodes[index].name for index in sorted(removed_indexes)]
    removed_message_count = len(scenario.messages) - len(messages) + unaddressed_count
    return replace(
        scenario.replace_nodes(nodes),
        messages=messages,
        events=tuple(events),
        links=links,
        removed_nodes=(*scenario.removed_nodes, *removed_names),
        removed_message_count=scenario.removed_message_count + removed_message_count,
    )


def truncate_scenario(scenario: Scenario, duration_s: float) -> Scenario:
    """Set `duration_s`, and drop the writes after it. Other events are kept.

    An event after the end of the run never applies, but a late `start` keeps its node stopped.
    """
    return replace(
        scenario,
        settings=replace(scenario.settings, duration_s=duration_s),
        messages=tuple(message for message in scenario.messages if message.time_s <= duration_s),
        events=tuple(
            event
            for event in scenario.events
            if event.time_s <= duration_s or event.action is not Action.STATUS
        ),
    )
