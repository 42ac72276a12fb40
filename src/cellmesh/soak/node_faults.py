"""Faults of one node's power, disk and clock."""

import random

from cellmesh.node.host import HostState
from cellmesh.protocol.interface import WriteState
from cellmesh.scenario.model import SHUTDOWN_TIMEOUT_S, Action
from cellmesh.soak.context import FaultContext, Script, draw_log_uniform, poll_until
from cellmesh.soak.writes import send_random_message, write_anything, write_text_cell

YEAR_S = 365 * 24 * 3600


def restart_node(
    context: FaultContext,
    rng: random.Random,
    node: int,
    *actions: Action,
    max_downtime_s: float = 400,
) -> Script:
    """Crash `node`, apply `actions` to it, start it later and write to it."""
    for action in (Action.CRASH, *actions):
        context.apply_action(action, node)
    yield draw_log_uniform(rng, 0.1, max_downtime_s)
    context.apply_action(Action.START, node)
    yield draw_log_uniform(rng, 0.001, 60)
    write_anything(context, rng, node)


def write_and_wait(context: FaultContext, rng: random.Random, node: int) -> Script:
    write_anything(context, rng, node)
    yield draw_log_uniform(rng, 0.01, 60)


def crash_node(context: FaultContext, rng: random.Random) -> Script:
    node = context.draw_node(rng)
    yield from write_and_wait(context, rng, node)
    yield from restart_node(context, rng, node)


def crash_group(context: FaultContext, rng: random.Random) -> Script:
    """Cut the power of several nodes, or of all, at one instant."""
    nodes = context.draw_group(rng) if rng.random() < 0.5 else list(range(len(context.nodes)))
    yield from write_and_wait(context, rng, rng.choice(nodes))
    context.apply_action(Action.CRASH, *nodes)
    for node in rng.sample(nodes, len(nodes)):
        yield draw_log_uniform(rng, 0.01, 200 / len(nodes))
        context.apply_action(Action.START, node)


def crash_after_acknowledgement(context: FaultContext, rng: random.Random) -> Script:
    """Wipe a sender just after its message is acknowledged, and restart the other holders."""
    sender = context.draw_node(rng)
    message_id = send_random_message(context, rng, sender)
    if message_id is None:
        return
    yield from poll_until(
        lambda: (
            not context.is_running(sender)
            or context.simulation.get_message_state(message_id) is not WriteState.PENDING
        ),
        timeout_s=30,
        interval_s=0.1,
    )
    holders = [node for node in context.draw_group(rng) if node != sender]
    for action in (Action.CRASH, Action.START):
        for node in holders:
            context.apply_action(action, node)
    yield from restart_node(context, rng, sender, *rng.choice([(), (Action.WIPE,)]))


def destroy_node(context: FaultContext, rng: random.Random) -> Script:
    """Stop a node for the rest of the run, so that readers must report it gone."""
    node = context.draw_node(rng)
    yield from write_and_wait(context, rng, node)
    if len(context.nodes) - len(context.destroyed_nodes) > 2:
        context.destroyed_nodes.add(node)
        context.apply_action(rng.choice((Action.CRASH, Action.CRASH, Action.SHUTDOWN)), node)


def shut_down_node(context: FaultContext, rng: random.Random) -> Script:
    node = context.draw_node(rng)
    yield from write_and_wait(context, rng, node)
    context.apply_action(Action.SHUTDOWN, node)
    yield rng.choice((rng.uniform(0, 5), SHUTDOWN_TIMEOUT_S, SHUTDOWN_TIMEOUT_S + 130))
    yield from restart_node(context, rng, node)


def pause_node(context: FaultContext, rng: random.Random) -> Script:
    node = context.draw_node(rng)
    yield from write_and_wait(context, rng, node)
    context.apply_action(Action.PAUSE, node)
    yield draw_log_uniform(rng, 0.1, 1200)
    context.apply_action(Action.RESUME, node)


def wipe_disk(context: FaultContext, rng: random.Random) -> Script:
    node = context.draw_node(rng)
    yield from write_and_wait(context, rng, node)
    yield from restart_node(context, rng, node, Action.WIPE)


def restore_disk(context: FaultContext, rng: random.Random) -> Script:
    """Return a node to a snapshot, up to twice, with writes and perhaps a boot after it."""
    node = context.draw_node(rng)
    yield from write_and_wait(context, rng, node)
    context.apply_action(Action.SNAPSHOT, node)
    for _ in range(rng.randint(1, 2)):
        if rng.random() < 0.4:
            yield from restart_node(context, rng, node, max_downtime_s=20)
        for _ in range(rng.randint(1, 3)):
            yield from write_and_wait(context, rng, node)
        yield from restart_node(context, rng, node, Action.RESTORE, max_downtime_s=60)


def step_clock(context: FaultContext, rng: random.Random) -> Script:
    node = context.draw_node(rng)
    step_s = rng.choice((-1, 1)) * round(draw_log_uniform(rng, 1, 60 * YEAR_S))
    context.apply_action(Action.CLOCK_STEP, node, value=step_s)
    for _ in range(rng.randint(0, 2)):
        yield from write_and_wait(context, rng, node)
        yield from restart_node(context, rng, node, *rng.choice([(), (Action.WIPE,)]))
        context.apply_action(Action.CLOCK_STEP, node, value=-step_s)


def unset_clock(context: FaultContext, rng: random.Random) -> Script:
    node = context.draw_node(rng)
    for _ in range(rng.randint(1, 3)):
        yield from write_and_wait(context, rng, node)
        disk_actions = rng.choice([(), (Action.WIPE,)])
        yield from restart_node(
            context, rng, node, Action.CLOCK_UNSET, *disk_actions, max_downtime_s=60
        )


def crash_at_disk_operation(context: FaultContext, rng: random.Random) -> Script:
    """Lose power just before or after one of the next syncs, or one of those of a boot."""
    node = context.draw_node(rng)
    for _ in range(rng.randint(1, 3)):
        is_at_boot = rng.random() < 0.4
        if is_at_boot:
            context.apply_action(Action.CRASH, node)
        operation_number, is_after_commit = rng.randint(1, 5), rng.random() < 0.5
        context.log_step(f"crash at disk {operation_number=} {is_after_commit=}", [node])
        context.simulation.crash_at_disk_operation(node, operation_number, is_after_commit)
        if is_at_boot:
            context.apply_action(Action.START, node)
        write_anything(context, rng, rng.choice((node, context.draw_node(rng))))
        yield from poll_until(
            lambda: context.simulation.get_state(node) is HostState.STOPPED, 120, interval_s=2
        )
        yield draw_log_uniform(rng, 0.1, 60)
        context.apply_action(Action.START, node)


def loop_boots(context: FaultContext, rng: random.Random) -> Script:
    node = context.draw_node(rng)
    max_uptime_s = draw_log_uniform(rng, 0.05, 30)
    write_probability = rng.choice((0, 0.3))
    for _ in range(round(draw_log_uniform(rng, 3, 40))):
        context.apply_action(Action.CRASH, node)
        yield rng.uniform(0, 1)
        context.apply_action(Action.START, node)
        if rng.random() < write_probability:
            write_anything(context, rng, node)
        yield rng.uniform(0, max_uptime_s)


def fill_disk(context: FaultContext, rng: random.Random) -> Script:
    """Fail every sync for a while, as a supervisor keeps restarting the node."""
    node = context.draw_node(rng)
    context.log_step("disk full", [node])
    context.simulation.get_store(node).is_full = True
    for _ in range(rng.randint(1, 5)):
        yield from write_and_wait(context, rng, rng.choice((node, context.draw_node(rng))))
        context.apply_action(Action.START, node)
    context.log_step("disk freed", [node])
    context.simulation.get_store(node).is_full = False
    context.apply_action(Action.START, node)


def write_cell_burst(context: FaultContext, rng: random.Random) -> Script:
    """Write faster than any tick from which a sequence number might be derived."""
    node = context.draw_node(rng)
    for _ in range(round(draw_log_uniform(rng, 2, 80))):
        write_text_cell(context, rng, node)
        yield draw_log_uniform(rng, 0.001, 10)
