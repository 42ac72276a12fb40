"""Faults of the channel, and absences during which an owner's counters advance."""

import itertools
import random

from cellmesh.node.writes import PositionWrite, StatusWrite, TelemetryWrite
from cellmesh.protocol.values import RING_SIZE
from cellmesh.scenario.model import Action
from cellmesh.soak.context import FaultContext, Script, draw_log_uniform
from cellmesh.soak.node_faults import restart_node, write_and_wait
from cellmesh.soak.writes import draw_recipient, write_anything

MAX_LOSS_PROBABILITY = 0.5
MAX_COUNTER_BITS = 8
ABSENCE_ACTIONS = (
    (Action.PARTITION, Action.HEAL),
    (Action.PAUSE, Action.RESUME),
    (Action.CRASH, Action.START),
)


def partition_group(context: FaultContext, rng: random.Random) -> Script:
    nodes = context.draw_group(rng)
    context.apply_action(Action.PARTITION, *nodes)
    write_anything(context, rng, context.draw_node(rng))
    yield draw_log_uniform(rng, 5, 1500)
    context.apply_action(Action.HEAL, *rng.choice((nodes, [])))


def raise_loss(context: FaultContext, rng: random.Random) -> Script:
    context.apply_action(Action.LOSS, value=rng.choice((0.2, 0.35, MAX_LOSS_PROBABILITY)))
    yield draw_log_uniform(rng, 20, 1500)
    context.reset_loss()


def stop_periodic_writes(context: FaultContext, rng: random.Random) -> Script:
    context.apply_action(Action.QUIET)
    yield draw_log_uniform(rng, 20, 1500)
    context.apply_action(Action.ACTIVE)


def block_one_way_links(context: FaultContext, rng: random.Random) -> Script:
    """Block one direction between a node and some or all of the others."""
    node = context.draw_node(rng)
    others = context.draw_group(rng) if rng.random() < 0.5 else range(len(context.nodes))
    is_outbound = rng.random() < 0.5
    links = [(node, other) if is_outbound else (other, node) for other in others if other != node]
    context.set_links_blocked(links, True)
    write_anything(context, rng, node)
    yield draw_log_uniform(rng, 10, 1500)
    context.set_links_blocked(links, False)


def restart_in_isolation(context: FaultContext, rng: random.Random) -> Script:
    """Restart an owner wiped, clockless and partitioned, while the others hold its old values."""
    owner = context.draw_node(rng)
    yield from write_and_wait(context, rng, owner)
    nodes = sorted({owner, *rng.choice(([], context.draw_group(rng)))})
    context.apply_action(Action.PARTITION, *nodes)
    for _ in range(rng.randint(1, 2)):
        yield from restart_node(
            context, rng, owner, Action.WIPE, Action.CLOCK_UNSET, max_downtime_s=30
        )
        yield draw_log_uniform(rng, 1, 200)
    context.apply_action(Action.HEAL, *nodes)


def carry_old_copies(context: FaultContext, rng: random.Random) -> Script:
    """Move one node between two partitions, while owners and readers in them write and restart."""
    carrier = context.draw_node(rng)
    remote_nodes = [node for node in context.draw_group(rng) if node != carrier]
    for is_remote in itertools.islice(itertools.cycle((True, False)), rng.randint(2, 8)):
        context.apply_action(Action.PARTITION, carrier)
        node = context.draw_node(rng)
        yield from write_and_wait(context, rng, node)
        if rng.random() < 0.5:
            disk_actions = rng.choice([(), (Action.WIPE,)])
            yield from restart_node(context, rng, node, *disk_actions, max_downtime_s=20)
        if is_remote:
            context.apply_action(Action.PARTITION, carrier, *remote_nodes)
        else:
            context.apply_action(Action.HEAL, carrier)
        yield draw_log_uniform(rng, 5, 150)
    context.apply_action(Action.HEAL)


def bring_old_session(context: FaultContext, rng: random.Random) -> Script:
    """Offer a reader a wiped owner's old session after its new one, which has a lower epoch."""
    owner = context.draw_node(rng)
    reader = context.find_nearest_node(owner)
    for _ in range(rng.randint(1, 4)):
        advance_counter(context, "epoch", owner, "", 0)
    yield draw_log_uniform(rng, 40, 200)
    context.apply_action(Action.PARTITION, owner, reader)
    advance_counter(context, "epoch", reader, "", 0)  # The reader forgets the old session.
    yield from restart_node(context, rng, owner, Action.WIPE, max_downtime_s=5)
    yield rng.uniform(30, 80)
    context.apply_action(Action.HEAL, reader)
    yield rng.uniform(60, 150)
    context.apply_action(Action.HEAL, owner)


def hide_message(context: FaultContext, rng: random.Random) -> Script:
    """Leave a message with one absent holder, and wipe its sender before or after its next one."""
    sender = context.draw_node(rng)
    holder, recipient = context.find_nearest_node(sender), draw_recipient(context, rng, sender)
    context.apply_action(Action.PARTITION, sender, holder)
    context.send_message(sender, recipient, "hidden")
    yield rng.uniform(60, 150)
    context.apply_action(Action.PARTITION, holder)
    links = [(node, sender) for node in range(len(context.nodes)) if node != sender]
    if is_wiped_first := rng.random() < 0.3:
        yield from restart_node(context, rng, sender, Action.WIPE, max_downtime_s=5)
    else:  # The sender hears no request for the hidden message.
        context.set_links_blocked(links, True)
    context.apply_action(Action.HEAL, sender)
    context.send_message(sender, recipient, "later")
    yield rng.uniform(20, 60)
    if not is_wiped_first:
        context.set_links_blocked(links, False)
        yield from restart_node(context, rng, sender, Action.WIPE, max_downtime_s=5)
    yield rng.uniform(60, 600)
    context.apply_action(Action.HEAL, holder)


def leave_for_long(context: FaultContext, rng: random.Random) -> Script:
    """Keep a node away for most of the remaining time, so that tick and frame counters wrap."""
    node = context.draw_node(rng)
    leave_action, return_action = rng.choice(ABSENCE_ACTIONS)
    yield from write_and_wait(context, rng, node)
    context.apply_action(leave_action, node)
    yield context.remaining_s * rng.uniform(0.5, 0.95)
    write_anything(context, rng, context.draw_node(rng))
    context.apply_action(return_action, node)


def advance_counter(
    context: FaultContext, counter: str, owner: int, recipient: str, step: int
) -> None:
    if counter == "message":
        context.send_message(owner, recipient, f"m{step}")
    elif counter == "status":
        context.write_cell(owner, StatusWrite(f"s{step}"))
    elif counter == "telemetry":
        context.write_cell(owner, TelemetryWrite(step % 101, step % 40))
    elif counter == "position":
        node = context.nodes[owner]
        context.write_cell(owner, PositionWrite(node.latitude + step % 7 / 1000, node.longitude))
    else:
        context.apply_action(Action.CRASH, owner)
        context.apply_action(Action.START, owner)


def wrap_counter(context: FaultContext, rng: random.Random) -> Script:
    """Advance one of an owner's counters by about a power of two while a reader is away."""
    reader, owner = rng.sample(range(len(context.nodes)), 2)
    counter = rng.choice(("message", "message", "status", "telemetry", "position", "epoch"))
    min_bits = RING_SIZE.bit_length() - 1 if counter == "message" and rng.random() < 0.5 else 2
    step_count = 2 ** rng.randint(min_bits, MAX_COUNTER_BITS) + rng.choice((-1, 0, 0, 0, 1, 20))
    recipients = [context.nodes[reader].name, draw_recipient(context, rng, owner)]
    leave_action, return_action = rng.choice(ABSENCE_ACTIONS)
    # An owner that is itself cut off gets no acknowledgements, so its ring fills.
    absent_node = owner if leave_action is Action.PARTITION and rng.random() < 0.5 else reader
    advance_counter(context, counter, owner, recipients[0], step_count + 1)
    yield rng.uniform(1, 60)
    context.apply_action(leave_action, absent_node)
    interval_s = min(draw_log_uniform(rng, 0.3, 10), 0.9 * context.remaining_s / step_count)
    for step in range(step_count):
        advance_counter(context, counter, owner, rng.choice(recipients), step)
        yield interval_s
    context.apply_action(return_action, absent_node)
