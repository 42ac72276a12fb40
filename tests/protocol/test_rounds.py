"""Rounds on a generated valley, with each option and with other modem settings."""

import typing

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.options import Options
from cellmesh.protocol.values import CellKind
from cellmesh.protocol.wire.frames import FrameType
from tests.support.inbox import read_texts
from tests.support.valley import (
    find_sequencer,
    generate_valley,
    get_frame_type,
    get_node_state,
    list_nodes,
    start_valley,
)

SECOND_PASSES = typing.get_args(typing.get_type_hints(Options)["second_pass"])


def get_polled_share(mesh):
    radios = list_nodes(mesh, is_repeater=False)
    return sum(get_node_state(mesh.get_node(each)).pace.is_polled for each in radios) / len(radios)


def deliver_writes(mesh, text, timeout_s):
    """Wait until every radio has a message and a status from the first radio."""
    sender, *readers = list_nodes(mesh, is_repeater=False)
    mesh.send_message(sender, "#all", text)
    copy = mesh.write_cell(sender, StatusWrite(text))

    def has_writes(reader):
        status = mesh.read_cell(reader, sender, CellKind.STATUS)
        return status == copy and text in read_texts(mesh, reader)

    mesh.wait_until(lambda: all(map(has_writes, readers)), timeout_s, step_s=5)


def test_valley_enters_rounds_delivers_and_survives_the_sequencer(tmp_path):
    mesh = start_valley(generate_valley(duration_s=780), tmp_path / "run")
    assert get_polled_share(mesh) > 0.9
    deliver_writes(mesh, "before", timeout_s=120)
    sequencer = find_sequencer(mesh)
    mesh.apply_action("crash", [sequencer])
    deliver_writes(mesh, "after", timeout_s=180)
    assert find_sequencer(mesh) != sequencer
    assert get_polled_share(mesh) > 0.9
    summary = mesh.finish().summary
    assert summary["safety_violation_count"] == 0
    assert summary["message_delivery_ratio"] == 1


@pytest.mark.parametrize("second_pass", SECOND_PASSES)
def test_each_second_pass_delivers(second_pass):
    mesh = start_valley(generate_valley(42, 6), settling_time_s=240, second_pass=second_pass)
    frames = mesh.capture_frames()
    mesh.advance(30)
    deliver_writes(mesh, "hello", timeout_s=180)
    assert get_polled_share(mesh) > 0.9
    has_parity = FrameType.PARITY in {get_frame_type(frame.payload) for frame in frames}
    assert has_parity == (second_pass in ("alternate", "parity"))


def test_contention_option_delivers_without_rounds():
    mesh = start_valley(generate_valley(42, 6), settling_time_s=300, access="contention")
    deliver_writes(mesh, "hello", timeout_s=300)
    assert get_polled_share(mesh) == 0


@pytest.mark.parametrize("spreading_factor", [7, 12])
def test_other_spreading_factors_deliver(spreading_factor):
    """The sensitivity is unchanged, so that only the timing differs."""
    scenario = generate_valley(42, 6, duration_s=2000, spreading_factor=spreading_factor)
    deliver_writes(start_valley(scenario, settling_time_s=150), "hello", timeout_s=1500)


@pytest.mark.slow
@pytest.mark.parametrize("access", ["rounds", "contention"])
@pytest.mark.parametrize("modem", [(7, 500, 5), (12, 125, 8)], ids=str)
def test_fastest_and_slowest_modem_settings_are_safe(modem, access, tmp_path):
    settings = dict(zip(("spreading_factor", "bandwidth_khz", "coding_rate"), modem, strict=True))
    mesh = start_valley(generate_valley(42, 6, 600, **settings), tmp_path / "run", access=access)
    assert mesh.finish().summary["safety_violation_count"] == 0
