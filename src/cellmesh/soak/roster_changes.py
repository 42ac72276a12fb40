"""Additions, renames, changes of channels and revocations, which `--roster` adds to any case."""

import random
from collections.abc import Iterator

from cellmesh.analysis.intervals import NEVER_US
from cellmesh.analysis.truth.run import Run
from cellmesh.scenario.limits import MAX_CHANNELS_PER_NODE
from cellmesh.scenario.model import Action, to_microseconds
from cellmesh.soak.context import FaultContext, Script, draw_log_uniform
from cellmesh.soak.findings import Finding

NEW_CHANNEL = "#task-force"
MAX_REVOCATION_COUNT = 3  # And a third of the nodes.
ACTION_WEIGHTS = {
    Action.ROSTER_ADD: 1,
    Action.ROSTER_NAME: 1,
    Action.ROSTER_CHANNELS: 4,
    Action.ROSTER_REVOKE: 2,
}


def change_roster(context: FaultContext, rng: random.Random) -> Script:
    """Two radios take the administrator's changes, so that some are concurrent."""
    nodes, writers = context.nodes, [context.draw_node(rng) for _ in range(2)]
    channels = sorted({NEW_CHANNEL, *(channel for node in nodes for channel in node.channels[:2])})
    walk_ins = [index for index, node in enumerate(nodes) if not node.on_roster]
    revocation_count = min(MAX_REVOCATION_COUNT, len(nodes) // 3)
    while True:
        yield draw_log_uniform(rng, 5, 600)
        (action,) = rng.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))
        subject, value = context.draw_node(rng), None
        if action is Action.ROSTER_ADD and walk_ins:
            subject = rng.choice(walk_ins)
        elif action is Action.ROSTER_NAME:
            value = f"name-{rng.randrange(20)}"
        elif action is Action.ROSTER_CHANNELS:
            count = rng.randint(0, min(len(channels), MAX_CHANNELS_PER_NODE))
            value = " ".join(rng.sample(channels, count))
        elif action is Action.ROSTER_REVOKE and (revocation_count := revocation_count - 1) < 0:
            continue
        context.apply_action(action, rng.choice(writers), subject, value=value)
        # Messages that alternate between a radio and its channels skip each other.
        sender = context.draw_node(rng)
        for number in range(rng.randrange(6) if action is Action.ROSTER_CHANNELS else 0):
            recipient = rng.choice((nodes[subject].name, *str(value).split()))
            context.send_message(sender, recipient, f"order {number}")
            yield draw_log_uniform(rng, 0.1, 30)


def check_roster_convergence(run: Run) -> Iterator[Finding]:
    """Nodes that are connected throughout the final quiet end with the same roster."""
    end_us = run.history.end_us
    start_us = to_microseconds(run.history.scenario.settings.duration_s)
    rosters = [
        {
            (change.owner, change.key): change.text
            for change, lost_us in run.roster.changes.get(node, ())
            if lost_us == NEVER_US
        }
        for node in range(run.history.node_count)
    ]
    for node, roster in enumerate(rosters):
        connected = run.connectivity.compute_pair_intervals(node).connected
        for other in range(node):
            if roster != rosters[other] and connected.find_ends(other, start_us + 1) >= end_us:
                names = run.node_names[node], run.node_names[other]
                difference = sorted(roster.items() ^ rosters[other].items())
                yield Finding("roster_not_converged", f"{names} differ in {difference}")
                return
