"""Urgent messages, confirmed orders, emergencies and places, which `--fire-day` adds to a case."""

import contextlib
import random
from collections.abc import Iterator
from dataclasses import replace

from cellmesh.analysis.truth.run import Run
from cellmesh.node.writes import EmergencyWrite, PlaceWrite
from cellmesh.protocol import places
from cellmesh.protocol.values import MAX_EMERGENCY_SIZE_BYTES, PLACE_KINDS, WriteRefusedError
from cellmesh.scenario.model import MessageFlag, Scenario, to_microseconds
from cellmesh.soak.context import FaultContext, Script, draw_log_uniform
from cellmesh.soak.findings import Finding
from cellmesh.soak.writes import draw_text

FLAGGED_COUNT = 6  # About so many of a case's messages get each flag.


def flag_messages(rng: random.Random, scenario: Scenario) -> Scenario:
    probability = min(0.5, FLAGGED_COUNT / max(1, len(scenario.messages)))
    messages = (
        replace(each, flags=tuple(flag for flag in MessageFlag if rng.random() < probability))
        for each in scenario.messages
    )
    return replace(scenario, messages=tuple(messages))


def write_emergencies(context: FaultContext, rng: random.Random) -> Script:
    """A few radios raise and clear emergencies until the faults end."""
    nodes = [context.draw_node(rng) for _ in range(3)]
    while True:
        text = rng.choice((None, "", draw_text(rng, MAX_EMERGENCY_SIZE_BYTES)))
        with contextlib.suppress(WriteRefusedError):  # By the rate bound.
            context.write_cell(rng.choice(nodes), EmergencyWrite(text))
        yield draw_log_uniform(rng, 1, 600)


def draw_place(rng: random.Random, latitude: float, longitude: float) -> places.PlaceValue:
    """Return a place near the coordinates, from a bare point to the largest polygon."""
    point_count = rng.choice((1, 1, places.MIN_VERTEX_COUNT, 8, places.MAX_VERTEX_COUNT))
    span_degrees = draw_log_uniform(rng, 0.002, 0.2)
    points = [
        (latitude + rng.random() * span_degrees, longitude + rng.random() * span_degrees)
        for _ in range(point_count)
    ]
    return places.PlaceValue(
        rng.randrange(1, 1 << places.PLACE_ID_BITS),
        rng.choice(places.PLACE_CATEGORIES),
        "P" + draw_text(rng, places.MAX_PLACE_NAME_SIZE_BYTES - 1),
        rng.choice(("", draw_text(rng, places.MAX_PLACE_NOTE_SIZE_BYTES))),
        places.quantize_points(points),
    )


def write_places(context: FaultContext, rng: random.Random) -> Script:
    """A few nodes publish, change and delete a few places each until the faults end."""
    nodes = [context.draw_node(rng) for _ in range(3)]
    indexes = rng.sample(range(len(PLACE_KINDS)), 3)
    while True:
        node = rng.choice(nodes)
        place = draw_place(rng, context.nodes[node].latitude, context.nodes[node].longitude)
        write = PlaceWrite(rng.choice(indexes), place if rng.random() < 0.75 else None)
        context.write_cell(node, write)
        yield draw_log_uniform(rng, 1, 600)


def check_confirmations(run: Run) -> Iterator[Finding]:
    """The final quiet confirms each earlier delivery whose two ends stay connected and hold it."""
    end_us = run.history.end_us
    start_us = to_microseconds(run.history.scenario.settings.duration_s)
    for message in run.ledger.messages:
        if message.needs_confirmation and message.is_held(message.sender, end_us):
            connected = run.connectivity.compute_pair_intervals(message.sender).connected
            for reader, delivered_us in message.delivered_us.items():
                if (
                    reader not in message.confirmed_us
                    and message.recipient.startswith("#")
                    and delivered_us < start_us
                    and message.is_held(reader, end_us)
                    and connected.find_ends(reader, start_us + 1) >= end_us
                ):
                    detail = f"{message.describe()} is in the inbox of {run.node_names[reader]}"
                    yield Finding("unconfirmed_delivery", detail)
