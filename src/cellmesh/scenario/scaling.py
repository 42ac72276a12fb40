"""A scenario with a multiple of its radios or of its messages."""

import cmath
import itertools
import math
import random
from collections.abc import Sequence
from dataclasses import replace

from cellmesh.channel.mobility import Projection
from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.editing import remove_nodes
from cellmesh.scenario.elevation_grid import confine_nodes
from cellmesh.scenario.generation.plane import project_coordinates, unproject_points
from cellmesh.scenario.generation.traffic import draw_time_s, list_radio_indexes
from cellmesh.scenario.generator import create_rng, validate_range
from cellmesh.scenario.model import ROSTER_ACTIONS, Link, Message, Node, Scenario, Waypoint
from cellmesh.scenario.names import append_suffix, get_lookup_key

FACTOR_RANGE = (0.01, 1000)
MAX_COPY_DISTANCE_M = 100  # A copy stays within its original's crew.
MAX_COPY_TIME_OFFSET_S = 60  # A burst of messages stays a burst.


def draw_copy_counts(rng: random.Random, item_count: int, factor: float) -> list[int]:
    """Return how often each item appears. With equal draws, no count falls as `factor` rises."""
    quotient, remainder = divmod(round(item_count * factor), item_count)
    return [quotient + (rank < remainder) for rank in rng.sample(range(item_count), item_count)]


def validate_count(parameter: str, count: int, noun: str, max_count: int) -> None:
    if count > max_count:
        raise InputError(f"{parameter} gives {count:,} {noun}; the limit is {max_count:,}")


def shift_message(rng: random.Random, message: Message, duration_s: float) -> Message:
    start_s = max(0, message.time_s - MAX_COPY_TIME_OFFSET_S)
    end_s = min(duration_s, message.time_s + MAX_COPY_TIME_OFFSET_S)
    return replace(message, time_s=draw_time_s(rng, start_s, end_s))


def replace_messages(scenario: Scenario, messages: Sequence[Message]) -> Scenario:
    return replace(scenario, messages=tuple(sorted(messages, key=lambda message: message.time_s)))


def scale_messages(scenario: Scenario, factor: float) -> Scenario:
    """Drop messages at random, or repeat them at nearby times."""
    validate_range("message_factor", factor, *FACTOR_RANGE)
    parameter, message_count = f"message_factor={factor:g}", len(scenario.messages)
    if not message_count:
        raise InputError(
            f"{parameter} does not apply: the scenario has no messages; "
            "`cellmesh generate --nodes` adds them"
        )
    validate_count(parameter, round(message_count * factor), "messages", limits.MAX_MESSAGE_COUNT)
    rng = create_rng(scenario.settings.seed, "message-factor")
    counts = draw_copy_counts(rng, message_count, factor)
    return replace_messages(
        replace(scenario, removed_message_count=round(scenario.removed_message_count * factor)),
        [
            shift_message(rng, message, scenario.settings.duration_s) if number else message
            for message, count in zip(scenario.messages, counts, strict=True)
            for number in range(count)
        ],
    )


def count_scaled_nodes(scenario: Scenario, radio_factor: float) -> tuple[int, int]:
    """Return the numbers of radios and of nodes that `scale_radios` gives."""
    radio_count = len(list_radio_indexes(scenario.nodes))
    scaled_count = round(radio_count * radio_factor)
    return scaled_count, len(scenario.nodes) - radio_count + scaled_count


def scale_radios(scenario: Scenario, factor: float) -> Scenario:
    """Remove radios at random, or copy them with their traffic. The repeaters stay as they are."""
    validate_range("radio_factor", factor, *FACTOR_RANGE)
    parameter = f"radio_factor={factor:g}"
    radio_count, node_count = count_scaled_nodes(scenario, factor)
    if not radio_count:
        raise InputError(f"{parameter} gives no radios")
    validate_count(parameter, node_count, "nodes", limits.MAX_NODE_COUNT)
    rng = create_rng(scenario.settings.seed, "radio-factor")
    radios = list_radio_indexes(scenario.nodes)
    radio_counts = dict(zip(radios, draw_copy_counts(rng, len(radios), factor), strict=True))
    if factor < 1:
        return remove_radios(rng, scenario, radio_counts)
    counts = [radio_counts.get(index, 1) for index in range(len(scenario.nodes))]
    message_count = sum(counts[message.sender] for message in scenario.messages)
    validate_count(parameter, message_count, "messages", limits.MAX_MESSAGE_COUNT)
    point_count = sum(counts[index] * len(node.track) for index, node in enumerate(scenario.nodes))
    validate_count(parameter, point_count, "waypoints", limits.MAX_WAYPOINT_COUNT)
    return copy_nodes(rng, scenario, counts)


def remove_radios(rng: random.Random, scenario: Scenario, counts: dict[int, int]) -> Scenario:
    """Remove the radios with a count of 0. Direct messages to them get another recipient."""
    names = [node.name for node in scenario.nodes]
    removed_names = {names[index] for index, count in counts.items() if not count}
    kept_radios = [index for index, count in counts.items() if count]
    messages = []
    for message in scenario.messages:
        if message.recipient in removed_names and len(kept_radios) > 1:
            first, second = rng.sample(kept_radios, 2)
            recipient = names[second if first == message.sender else first]
            message = replace(message, recipient=recipient)
        messages.append(message)
    return replace(  # A run reports what `--without` removed.
        remove_nodes(replace_messages(scenario, messages), removed_names),
        removed_nodes=scenario.removed_nodes,
        removed_message_count=scenario.removed_message_count,
    )


def displace_node(rng: random.Random, node: Node, projection: Projection) -> Node:
    offset = cmath.rect(rng.uniform(0, MAX_COPY_DISTANCE_M), rng.uniform(0, math.tau))
    points = project_coordinates(projection, [node.coordinates, *(each[1:] for each in node.track)])
    (latitude, longitude), *path = unproject_points(projection, [each + offset for each in points])
    track = (Waypoint(each.time_s, *moved) for each, moved in zip(node.track, path, strict=True))
    return replace(node, latitude=latitude, longitude=longitude, track=tuple(track))


def reserve_copy_name(name: str, used_keys: set[str]) -> str:
    """Return "name+2", or the next such name that is free, and add it to `used_keys`."""
    candidates = (
        append_suffix(name, f"+{number}", limits.MAX_NAME_SIZE_BYTES)
        for number in itertools.count(2)
    )
    copy_name = next(each for each in candidates if get_lookup_key(each) not in used_keys)
    used_keys.add(get_lookup_key(copy_name))
    return copy_name


def copy_nodes(rng: random.Random, scenario: Scenario, counts: Sequence[int]) -> Scenario:
    """A copy follows its original in the roster, and has its messages, events and known links."""
    projection = Projection(*scenario.reference_point)
    used_keys = {get_lookup_key(node.name) for node in scenario.nodes}
    nodes: list[Node] = []
    new_indexes = []  # By original index: those of the original and of its copies.
    for node, count in zip(scenario.nodes, counts, strict=True):
        new_indexes.append(range(len(nodes), len(nodes) + count))
        nodes.append(node)
        for _ in range(count - 1):
            name = reserve_copy_name(node.name, used_keys)
            nodes.append(replace(displace_node(rng, node, projection), name=name))
    duration_s = scenario.settings.duration_s
    messages = [
        replace(shift_message(rng, message, duration_s) if number else message, sender=sender)
        for message in scenario.messages
        for number, sender in enumerate(new_indexes[message.sender])
    ]
    events = tuple(
        replace(event, nodes=tuple(new_indexes[each][0] for each in event.nodes))
        if event.action in ROSTER_ACTIONS
        else replace(
            event, nodes=tuple(index for each in event.nodes for index in new_indexes[each])
        )
        for event in scenario.events
    )
    links = sorted(
        Link(*pair, path_loss_db)
        for first, second, path_loss_db in scenario.links
        for pair in itertools.product(new_indexes[first], new_indexes[second])
    )
    copies = confine_nodes(nodes, scenario)
    scenario = replace(scenario.replace_nodes(copies), events=events, links=tuple(links))
    return replace_messages(scenario, messages)
