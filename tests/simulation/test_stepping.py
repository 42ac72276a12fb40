"""Every action, fault and radio operation, observed through `Simulation`."""

import pytest

from cellmesh.errors import InputError
from cellmesh.node.host import HostState, NodeUnavailableError
from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.effects import Effects
from cellmesh.protocol.values import CellKind, WriteRefusedError
from cellmesh.scenario.model import Action, ChannelConfig, Event
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.probe_node import PassiveNode, create_line_scenario, create_transmission

LOSSLESS_CHANNEL = ChannelConfig(loss_probability=0, carrier_sense_miss_probability=0)


@pytest.fixture
def simulation():
    events = [Event(0, Action.QUIET)]
    scenario = create_line_scenario(3, events=events, channel=LOSSLESS_CHANNEL)
    simulation = Simulation(RunSetup(scenario), node_factory=PassiveNode)
    simulation.advance(61)
    return simulation


@pytest.mark.parametrize(
    ("action", "nodes", "value"),
    [("loss", [], "0.5"), ("clock_step", [0], "60"), ("status", [0], None), ("crash", [0], "now")],
)
def test_value_of_another_type_than_the_action_takes_is_refused(simulation, action, nodes, value):
    with pytest.raises(TypeError, match=f"action '{action}' takes .*, but value={value!r}"):
        simulation.apply_action(action, nodes, value)


def request_radio(simulation, node, *effects):
    """The write makes the host read the new deadline."""
    mesh_node = simulation.get_node(node)
    mesh_node.timer_effects += effects
    mesh_node.next_deadline_us = 0
    simulation.write_cell(node, StatusWrite("transmitting"))


def broadcast(simulation, sender):
    """Return the nodes that take a frame from `sender`."""
    payload = b"%d" % simulation.now_us
    request_radio(simulation, sender, Effects(transmission=create_transmission(payload)))
    simulation.advance(1)
    return [
        node
        for node in range(3)
        if simulation.get_state(node) is not HostState.STOPPED
        and any(payload in fields for fields in simulation.get_node(node).inputs)
    ]


def restart(simulation, node, *actions):
    for action in ("crash", *actions, "start"):
        simulation.apply_action(action, [node])
    simulation.advance(1)
    return simulation.get_node(node).context


def test_partition_heal_loss_and_one_way_link(simulation):
    assert broadcast(simulation, 0) == [1, 2]
    simulation.apply_action("partition", ["n0", "n1"])
    assert broadcast(simulation, 0) == [1]
    simulation.apply_action("heal")
    simulation.set_link_blocked("n0", "n1", True)
    assert broadcast(simulation, 0) == [2]
    assert broadcast(simulation, 1) == [0, 2]
    simulation.apply_action("loss", value=1.0)
    assert broadcast(simulation, 1) == []


def test_paused_node_hears_nothing_and_refuses_writes(simulation):
    simulation.apply_action("pause", [1])
    assert broadcast(simulation, 0) == [2]
    with pytest.raises(NodeUnavailableError, match="paused"):
        simulation.send_message(1, "#all", "text")
    simulation.apply_action("resume", [1])
    assert broadcast(simulation, 0) == [1, 2]


def test_crash_cuts_off_the_frame_on_the_air(simulation):
    frames = simulation.capture_frames()
    request_radio(simulation, 0, Effects(transmission=create_transmission(b"x" * 200)))
    simulation.advance(0.5)
    crash_us = simulation.now_us
    simulation.apply_action("crash", [0])
    simulation.advance(2)
    assert [(frame.end_us, frame.receivers) for frame in frames] == [(crash_us, [])]


def test_request_during_a_transmission_waits_for_the_radio(simulation):
    frames = simulation.capture_frames()
    request_radio(simulation, 0, *(Effects(transmission=create_transmission(b"x")),) * 2)
    simulation.advance(1)
    assert frames[1].start_us == frames[0].end_us + 5_000


def test_carrier_sense_reports_a_frame_on_the_air(simulation):
    request_radio(simulation, 0, Effects(transmission=create_transmission(b"x" * 100)))
    for _ in range(2):
        request_radio(simulation, 1, Effects(sense_carrier=True))
        simulation.advance(2)
    inputs = simulation.get_node(1).inputs
    assert [fields[2] for fields in inputs if fields[0] == "carrier_sense"] == [True, False]


def test_snapshot_restore_and_wipe(simulation):
    simulation.apply_action("status", [0], "old")
    simulation.advance(1)
    simulation.apply_action("snapshot", [0])
    simulation.write_cell(0, StatusWrite("new"))
    key = f"cell/{CellKind.STATUS}"
    assert restart(simulation, 0).stored_records[key] == b"new"
    assert restart(simulation, 0, "restore").stored_records[key] == b"old"
    assert restart(simulation, 0, "wipe").stored_records == {}


def test_each_boot_has_fresh_randomness(simulation):
    session_ids = set()
    for _ in range(3):
        restart(simulation, 0, "wipe")
        session_ids.add(simulation.get_node(0).session_id)
    assert len(session_ids) == 3


def test_clock_step_lasts_through_restarts_and_clock_unset_starts_at_1970(simulation):
    first_s = restart(simulation, 0).wall_clock_s
    simulation.apply_action("clock_step", [0], -3600.0)
    assert restart(simulation, 0).wall_clock_s - first_s == pytest.approx(1 - 3600, abs=0.01)
    assert restart(simulation, 0).wall_clock_s - first_s == pytest.approx(2 - 3600, abs=0.01)
    simulation.apply_action("clock_unset", [1])
    assert restart(simulation, 1).wall_clock_s == 0
    assert restart(simulation, 1).wall_clock_s == 0


def test_start_30_seconds_after_a_shutdown_boots_the_node(simulation):
    restart_us = simulation.now_us + 30_000_000
    simulation.apply_action("shutdown", [0])
    simulation.advance_to(restart_us)
    simulation.apply_action("start", [0])
    assert simulation.get_node(0).epoch == 2


@pytest.mark.parametrize(("is_after_commit", "expected"), [(False, b"first"), (True, b"second")])
def test_crash_at_a_disk_operation(simulation, is_after_commit, expected):
    simulation.crash_at_disk_operation(0, 2, is_after_commit)
    for text in ("first", "second", "third"):
        simulation.apply_action("status", [0], text)
    simulation.advance(1)
    assert simulation.get_state(0) is HostState.STOPPED
    assert restart(simulation, 0).stored_records[f"cell/{CellKind.STATUS}"] == expected


def test_full_disk_stops_the_node(simulation):
    simulation.get_store(0).is_full = True
    with pytest.raises(NodeUnavailableError, match="before the write was synced"):
        simulation.write_cell(0, StatusWrite("text"))
    assert broadcast(simulation, 1) == [2]


def test_refused_write_raises(simulation):
    with pytest.raises(WriteRefusedError):
        simulation.write_cell(0, StatusWrite("x" * 33))


def test_injected_frame_reaches_only_its_receiver(simulation):
    simulation.inject_frame("n1", b"forged", -70)
    assert simulation.get_node(1).inputs[-1][2:] == (b"forged", -70)
    assert simulation.get_node(2).inputs == []


def test_wait_until_times_out(simulation):
    with pytest.raises(TimeoutError):
        simulation.wait_until(lambda: False, timeout_s=2.5)
    assert simulation.now_us == 63_500_000


def test_unknown_option_is_an_input_error():
    with pytest.raises(InputError, match="speed"):
        Simulation(RunSetup(create_line_scenario(1), options={"speed": "1"}), None, PassiveNode)
