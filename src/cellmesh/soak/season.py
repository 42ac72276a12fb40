"""What weeks of use bring and one hour does not, which `--season` adds to a case."""

import contextlib
import random
from dataclasses import replace

from cellmesh.node.writes import EmergencyWrite, StatusWrite
from cellmesh.protocol.values import RING_SIZE, WriteRefusedError
from cellmesh.scenario.limits import MAX_CHANNELS_PER_NODE
from cellmesh.scenario.model import Action, Event, NodeKind, Scenario
from cellmesh.soak.context import FaultContext, Script, draw_log_uniform
from cellmesh.soak.findings import Finding
from cellmesh.soak.network_faults import ABSENCE_ACTIONS
from cellmesh.soak.node_faults import restart_node
from cellmesh.soak.roster_changes import NEW_CHANNEL
from cellmesh.soak.writes import write_anything

ADDED_DURATION_S = 1500
NIGHT_PROBABILITY = 0.3
NIGHT_RANGE_S = (1200, 4 * 3600)
DUTY_LIMIT_PROBABILITY = 0.15
LATE_WALK_IN_NAME = "late-walk-in"
LOG_CHANNEL = "#log"  # It has one reader, so that its messages mostly just fill a ring.
MAX_BURST_INTERVAL_S = 2
DAY_S = 24 * 3600


def extend_scenario(rng: random.Random, scenario: Scenario, night_s: float) -> Scenario:
    """Add time, a walk-in that is off until a script starts it, and perhaps a duty cycle limit."""
    settings = scenario.settings
    settings = replace(settings, duration_s=settings.duration_s + ADDED_DURATION_S + night_s)
    if rng.random() < DUTY_LIMIT_PROBABILITY:
        radio = replace(settings.radio, max_duty_cycle=rng.choice((0.01, 0.1)))
        settings = replace(settings, radio=radio)
    radios = [node for node in scenario.nodes if node.kind is not NodeKind.REPEATER]
    walk_in = replace(rng.choice(radios), name=LATE_WALK_IN_NAME, on_roster=False)
    first_start = Event(settings.end_s + DAY_S, Action.START, (len(scenario.nodes),))
    nodes = [*scenario.nodes, walk_in]
    # A send needs a node on its channel.
    index = min(range(len(nodes)), key=lambda i: (not nodes[i].on_roster, len(nodes[i].channels)))
    channels = (LOG_CHANNEL, NEW_CHANNEL, *nodes[index].channels)[:MAX_CHANNELS_PER_NODE]
    nodes[index] = replace(nodes[index], channels=channels)
    events = (*scenario.events, first_start)
    return replace(scenario, settings=settings, nodes=tuple(nodes), events=events)


def draw_pair(context: FaultContext, rng: random.Random) -> tuple[int, int]:
    """Return a sender and a reader. The sender is often the late walk-in, which this starts."""
    sender, reader = rng.sample(range(len(context.nodes) - 1), 2)
    if rng.random() < 0.3:
        sender = len(context.nodes) - 1
        context.apply_action(Action.START, sender)
    return sender, reader


def send_burst(
    context: FaultContext, rng: random.Random, sender: int, recipient: str, count: int
) -> Script:
    """Send `count` messages, or as many as the ring takes in twice as many attempts."""
    interval_s, sent_count = rng.uniform(0.2, MAX_BURST_INTERVAL_S), 0
    for _ in range(2 * count):
        is_sent = context.send_message(sender, recipient, "ok") is not None
        sent_count += is_sent
        if sent_count == count:
            return
        yield interval_s if is_sent else 5 * interval_s


def raise_emergency(context: FaultContext, node: int, text: str | None) -> None:
    with contextlib.suppress(WriteRefusedError):  # By the rate bound.
        context.write_cell(node, EmergencyWrite(text))


def overflow_ring(context: FaultContext, rng: random.Random) -> Script:
    """Push a message to an absent reader, and one to a channel that it joins, out of the ring."""
    sender, reader = draw_pair(context, rng)
    leave_action, return_action = rng.choice(ABSENCE_ACTIONS)
    if rng.random() < 0.7:
        context.apply_action(leave_action, reader)
    for recipient in rng.choices((context.nodes[reader].name, NEW_CHANNEL), k=rng.randint(1, 4)):
        context.send_message(sender, recipient, "retained")
        yield draw_log_uniform(rng, 0.1, 30)
    yield from send_burst(context, rng, sender, LOG_CHANNEL, RING_SIZE + rng.choice((-1, 0, 10)))
    yield draw_log_uniform(rng, 1, 200)
    context.apply_action(return_action, reader)
    yield from send_burst(context, rng, sender, LOG_CHANNEL, rng.choice((0, 8)))
    if rng.random() < 0.6:
        yield draw_log_uniform(rng, 1, 200)
        channels = " ".join((*context.nodes[reader].channels[:2], NEW_CHANNEL))
        context.apply_action(Action.ROSTER_CHANNELS, context.draw_node(rng), reader, value=channels)


def restore_pending_messages(context: FaultContext, rng: random.Random) -> Script:
    """Restore a sender to a disk with pending messages, up to two rings of later ones after it."""
    sender, reader = draw_pair(context, rng)
    recipients = (context.nodes[reader].name, *context.nodes[reader].channels[:1])
    if rng.random() < 0.5:
        context.apply_action(Action.ROSTER_NAME, reader, reader, value="renamed")
    context.apply_action(Action.PARTITION, sender)
    for _ in range(rng.randint(1, 3)):
        context.send_message(sender, rng.choice(recipients), "pending")
    context.apply_action(Action.SNAPSHOT, sender)
    context.apply_action(Action.HEAL, sender)
    yield rng.uniform(20, 120)
    if rng.random() < 0.7:
        yield from restart_node(context, rng, sender, max_downtime_s=5)
    if is_reader_away := rng.random() < 0.5:
        context.apply_action(Action.CRASH, reader)
    context.send_message(sender, rng.choice(recipients), "later")
    recipient = LOG_CHANNEL if is_reader_away else rng.choice(recipients)
    count = rng.choice((2, RING_SIZE, 2 * RING_SIZE + 4))
    yield from send_burst(context, rng, sender, recipient, count)
    yield rng.uniform(10, 120)
    yield from restart_node(context, rng, sender, Action.RESTORE, max_downtime_s=30)
    yield draw_log_uniform(rng, 10, 300)
    context.apply_action(Action.START, reader)


def reuse_numbers(context: FaultContext, rng: random.Random) -> Script:
    """A restored sender reuses its numbers, and some of either disk stay with an absent holder."""
    sender, reader = draw_pair(context, rng)
    recipients = (context.nodes[reader].name, *context.nodes[reader].channels[:1])
    holders = [node for node in range(len(context.nodes)) if node not in (sender, reader)]
    context.send_message(sender, rng.choice(recipients), "before the backup")
    yield rng.uniform(10, 60)
    context.apply_action(Action.SNAPSHOT, sender)
    for index in range(4):
        holder, is_hidden = rng.choice(holders), rng.random() < 0.5
        if index == 2:
            yield from restart_node(context, rng, sender, Action.RESTORE, max_downtime_s=5)
        if is_hidden:
            context.apply_action(Action.PARTITION, sender, holder)
        for _ in range(rng.randint(1, 4)):
            context.send_message(sender, rng.choice(recipients), f"part {index}")
        yield rng.uniform(15, 90)
        if is_hidden:
            context.apply_action(Action.PARTITION, holder)
            context.apply_action(Action.HEAL, sender)
    context.apply_action(Action.CRASH, sender)
    yield rng.uniform(150, 400)
    context.apply_action(Action.HEAL)
    context.apply_action(Action.START, sender)


def call_as_walk_in(context: FaultContext, rng: random.Random) -> Script:
    """A walk-in calls for help as it boots, and loses power soon afterwards."""
    walk_in = len(context.nodes) - 1
    context.apply_action(Action.START, walk_in)
    yield draw_log_uniform(rng, 0.1, 10)
    raise_emergency(context, walk_in, "trapped")
    write_anything(context, rng, walk_in)
    yield draw_log_uniform(rng, 10, 90)
    yield from restart_node(context, rng, walk_in, max_downtime_s=1200)


def call_across_lost_disk(context: FaultContext, rng: random.Random) -> Script:
    """An owner clears its call, loses its disk, and calls again. An outage precedes the heal."""
    owner, nodes = context.draw_node(rng), range(len(context.nodes) - 1)
    neighbour = context.find_nearest_node(owner)
    for text in ("first call", None):
        raise_emergency(context, owner, text)
        context.write_cell(owner, StatusWrite(text or "all clear"))
        yield rng.uniform(10, 90)
    if rng.random() < 0.5:  # The neighbour's mesh clock then lags by its time off.
        context.apply_action(Action.CLOCK_UNSET, neighbour)
        context.apply_action(Action.CRASH, neighbour)
        yield draw_log_uniform(rng, 60, 600)
        context.apply_action(Action.PARTITION, owner, neighbour)
        context.apply_action(Action.START, neighbour)
    else:
        context.apply_action(Action.PARTITION, owner)
    for action in (Action.CRASH, Action.WIPE, Action.START):
        context.apply_action(action, owner)
    yield draw_log_uniform(rng, 1, 90)
    context.write_cell(owner, StatusWrite("need help"))
    raise_emergency(context, owner, "second call")
    yield draw_log_uniform(rng, 0.1, 60)
    stopped_nodes = rng.choice(([owner], nodes))
    context.apply_action(Action.CRASH, *stopped_nodes)
    context.apply_action(Action.HEAL)
    yield draw_log_uniform(rng, 10, 900)
    for node in stopped_nodes:
        context.apply_action(Action.START, node)


def advance_mesh_clock(context: FaultContext, rng: random.Random) -> Script:
    """A node boots alone with its wall clock ahead, rejoins, and is corrected."""
    node, lead_s = context.draw_node(rng), round(draw_log_uniform(rng, 600, 30 * DAY_S))
    context.apply_action(Action.PARTITION, node)
    context.apply_action(Action.CRASH, node)
    context.apply_action(Action.CLOCK_STEP, node, value=lead_s)
    context.apply_action(Action.START, node)
    yield rng.uniform(40, 90)
    context.apply_action(Action.HEAL, node)
    context.apply_action(Action.CLOCK_STEP, node, value=-lead_s)
    yield rng.uniform(30, 120)
    yield from rng.choice((call_across_lost_disk, shut_down_crew))(context, rng)


def shut_down_crew(context: FaultContext, rng: random.Random) -> Script:
    """Several radios stop together after a last status. They return, and a reader restarts."""
    crew = context.draw_group(rng)
    for node in crew:
        context.write_cell(node, StatusWrite("end of shift"))
        context.apply_action(Action.SHUTDOWN, node)
    yield rng.uniform(150, 300)
    for node in crew:
        context.apply_action(Action.START, node)
    yield rng.uniform(60, 300)
    reader = context.draw_node(rng)
    context.apply_action(Action.PARTITION, reader, context.find_nearest_node(reader))
    yield from restart_node(context, rng, reader, max_downtime_s=30)
    yield rng.uniform(60, 300)
    context.apply_action(Action.HEAL)


def revoke_in_partitions(context: FaultContext, rng: random.Random) -> Script:
    """Each side of a partition revokes another radio."""
    if len(context.nodes) > 4:
        *subjects, first_writer, second_writer = rng.sample(range(len(context.nodes) - 1), 4)
        group = {first_writer, *context.draw_group(rng)} - {second_writer}
        context.apply_action(Action.PARTITION, *sorted(group))
        for writer, subject in zip((first_writer, second_writer), subjects, strict=True):
            context.apply_action(Action.ROSTER_REVOKE, writer, subject)
        yield draw_log_uniform(rng, 30, 700)
        context.apply_action(Action.HEAL)


def switch_off_for_night(context: FaultContext, rng: random.Random) -> Script:
    """All nodes are off until shortly before the faults end. One calls for help as it boots."""
    nodes, caller = list(range(len(context.nodes))), context.draw_node(rng)
    for index in range(rng.choice((0, 6))):
        raise_emergency(context, caller, f"call {index}")
    for node in nodes:
        context.apply_action(rng.choice((Action.CRASH, Action.SHUTDOWN)), node)
    yield context.remaining_s - rng.uniform(100, 600)
    was_running = context.is_running(caller)  # Another script has started it.
    context.apply_action(Action.START, caller)
    try:
        context.write_cell(caller, EmergencyWrite("morning call"))
    except WriteRefusedError as error:
        if not was_running and caller not in context.nodes_with_clock_fault:
            context.findings.append(Finding("call_refused", f"{context.trace[-1]}: {error}"))
    for node in rng.sample(nodes, len(nodes)):
        yield draw_log_uniform(rng, 0.1, 100 / len(nodes))
        context.apply_action(Action.START, node)
        write_anything(context, rng, node)


DRAWN_SCRIPTS = (
    overflow_ring,
    restore_pending_messages,
    reuse_numbers,
    call_as_walk_in,
    call_across_lost_disk,
    advance_mesh_clock,
    shut_down_crew,
    revoke_in_partitions,
)
