"""The commands that an agent gets when it connects."""

import asyncio
from types import SimpleNamespace

from cellmesh.client.directory import DataDirectory
from cellmesh.live.clock import MeshClock
from cellmesh.live.messages import NodeFailed
from cellmesh.live.player import ScenarioPlayer
from cellmesh.live.router import AgentSession, Router
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action
from tests.support.live_mesh import write_test_scenario


def list_commands(tmp_path, scenario, start_s, change_state):
    """Return (action, value) of the commands for ana, after `change_state(router, session)`."""

    async def attach_agent():
        clock = MeshClock.start_at(0, 1)
        router = Router(len(scenario.nodes), 0, clock)
        ScenarioPlayer(scenario, router, clock, DataDirectory(tmp_path), start_s * 1_000_000)
        session = AgentSession(SimpleNamespace(send_message=commands.append), [1])
        change_state(router, session)
        router.attach_agent(session)

    commands = []
    asyncio.run(attach_agent())
    return [(command.action, command.value) for command in commands if command.nodes]


def test_played_and_missed_clock_events_precede_the_boot(tmp_path):
    events = "time_s,action,nodes,value\n10,clock_step,ana,60\n20,clock_unset,ana,\n"
    scenario = load_scenario(write_test_scenario(tmp_path / "scenario", events=events))
    assert list_commands(
        tmp_path, scenario, 30, lambda router, _: router.run_action(Action.CLOCK_STEP, [1], -5)
    ) == [
        (Action.CLOCK_STEP, 55),
        (Action.CLOCK_UNSET, None),
        (Action.START, None),
        (Action.RESUME, None),
    ]


def test_missed_start_overrides_a_failure_that_is_reported_again(tmp_path):
    def miss_start(router, session):
        router.handle_agent_message(session, NodeFailed(1))
        router.run_action(Action.START, [1])
        router.handle_agent_message(session, NodeFailed(1))

    scenario = load_scenario(write_test_scenario(tmp_path / "scenario"))
    assert (Action.START, None) in list_commands(tmp_path, scenario, 0, miss_start)
