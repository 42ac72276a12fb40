"""The conditions that two plans must share for their figures to be comparable.

A plan may change the repeaters, the equipment, the stationary positions and the modem setting.
Easier ground, fewer radios or less traffic would win without being a better mesh.
"""

from collections.abc import Container

from cellmesh.analysis.conclusions import join_first_texts
from cellmesh.scenario.ground import describe_ground
from cellmesh.scenario.model import NodeKind, Scenario


def list_condition_differences(reference: Scenario, other: Scenario) -> list[str]:
    """Return what `other` has in place of `reference`'s conditions, as noun phrases."""
    expected, settings = reference.settings, other.settings
    differences = []
    if settings.terrain != expected.terrain:
        ground = describe_ground(other)
        is_same_name = ground == describe_ground(reference)
        differences.append("other elevations" if is_same_name else ground)
    for key in ("duration_s", "warmup_s"):
        if getattr(settings, key) != getattr(expected, key):
            differences.append(f"{key}={getattr(settings, key):g}")
    for table in ("channel", "workload"):
        if getattr(settings, table) != getattr(expected, table):
            differences.append(f"other [{table}] settings")
    nodes_by_name = {node.name: node for node in other.nodes}
    radios = [node for node in reference.nodes if node.kind is not NodeKind.REPEATER]
    if missing_names := [radio.name for radio in radios if radio.name not in nodes_by_name]:
        return [*differences, f"no radio {join_first_texts(missing_names)}"]
    for attribute, noun in (("track", "tracks"), ("channels", "channels")):
        if any(
            getattr(radio, attribute) != getattr(nodes_by_name[radio.name], attribute)
            for radio in radios
        ):
            differences.append(f"other {noun}")
    if _list_messages(other) != _list_messages(reference):
        differences.append(f"other messages (message_count={len(other.messages)})")
    shared_names = reference.node_index_by_name.keys() & nodes_by_name.keys()
    if _list_events(other, shared_names) != _list_events(reference, shared_names):
        differences.append("other events")
    if _list_links(other, shared_names) != _list_links(reference, shared_names):
        differences.append("other path losses from links.csv")
    return differences


def _list_messages(scenario: Scenario) -> list[tuple[object, ...]]:
    return [
        (each.time_s, scenario.nodes[each.sender].name, each.recipient, each.text, each.flags)
        for each in scenario.messages
    ]


def _list_links(scenario: Scenario, names: Container[str]) -> dict[frozenset[str], float]:
    """Equal rows of `snr_db` or `rssi_dbm` give other losses at another power or antenna gain."""
    losses_db = {
        frozenset((scenario.nodes[first].name, scenario.nodes[second].name)): loss_db
        for first, second, loss_db in scenario.links
    }
    return {pair: loss for pair, loss in losses_db.items() if all(name in names for name in pair)}


def _list_events(scenario: Scenario, names: Container[str]) -> list[tuple[object, ...]]:
    """Return the events that concern the whole mesh or one of `names`."""
    events: list[tuple[object, ...]] = []
    for event in scenario.events:
        event_names = (scenario.nodes[index].name for index in event.nodes)
        shared_names = {name for name in event_names if name in names}
        if shared_names or not event.nodes:
            events.append((event.time_s, event.action, shared_names, event.value))
    return events
