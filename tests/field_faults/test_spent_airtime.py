"""Three radios without a repeater, whose restarts and wipes have used up their airtime."""

import random

from cellmesh.protocol.context import SECOND_US
from cellmesh.scenario.model import Action, Event, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
)

QUIET_S = 3400
DRAIN_TIMEOUT_S = 2400  # The open bug explains no longer delay.


def count_missing_messages(output_directory, seed):
    """Return how many copies of the surviving messages are missing after two minutes of quiet."""
    rng, names = random.Random(seed), ("ana", "ben", "cho")
    nodes = tuple(
        Node(name, NodeKind.HANDHELD, 45 + index * 4e-4, -120, 1.5, 22, ("#all",))
        for index, name in enumerate(names)
    )
    settings, events = Settings(seed=seed, duration_s=4000), (Event(QUIET_S, Action.QUIET),)
    mesh = Simulation(RunSetup(Scenario("trio", settings, nodes, events=events)), output_directory)
    messages = {}
    for time_s in range(400, QUIET_S, 20):
        mesh.advance_to(time_s * SECOND_US)
        sender, text = rng.choice(names), f"Spot fire {time_s} m east of the ridge"
        messages[text] = sender, mesh.send_message(sender, "#all", text)
        if time_s % 120 == 0:
            name, is_wiped = rng.choice(names), rng.random() < 0.3
            for action in (Action.CRASH, *[Action.WIPE] * is_wiped, Action.START):
                mesh.apply_action(action, [name])
    mesh.advance_to((QUIET_S + 120) * SECOND_US)
    inboxes = {name: set(read_texts(mesh, name)) for name in names}
    missing_count = sum(
        text not in inboxes[name]
        for text, (sender, message_id) in messages.items()
        if any(text in inbox for inbox in inboxes.values()) or mesh.get_message_state(message_id)
        for name in names
        if name != sender
    )
    mesh.advance_to((QUIET_S + DRAIN_TIMEOUT_S) * SECOND_US)
    assert finish_without_violation(mesh)["undelivered_message_count"] == 0
    return missing_count


@expect_miss("journal/bug-spent-airtime.md")
def test_radios_with_spent_airtime_exchange_their_messages_in_two_minutes(tmp_path):
    check_limit([count_missing_messages(tmp_path / str(seed), seed) for seed in (1, 2, 3)], 0, 150)
