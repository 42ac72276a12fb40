"""Among many repeaters, a radio gets what it has missed from the radios beside it."""

from collections import Counter

import pytest

from cellmesh.node.writes import TelemetryWrite
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.core.records import STATUS, Cell, Message
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.sync.framing import Framer
from cellmesh.protocol.sync.peers import MAX_BURST_COUNT
from cellmesh.protocol.sync.reporter import Reporter
from cellmesh.protocol.sync.uplink import Uplink
from cellmesh.protocol.values import CellKind
from cellmesh.protocol.wire.frames import Filter, LivenessSet, PeerMarker, Rows, Update
from cellmesh.scenario.model import Action, Event, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts

REPAIR_TIMEOUT_S = 300


@pytest.fixture
def mesh(tmp_path):
    """Return eight repeaters, a crew within 100 m, and "far", which is 2 km from that."""
    nodes = [
        Node(f"ridge-{index}", NodeKind.REPEATER, 45.02, -120 + index / 200, 15, 27, ())
        for index in range(8)
    ]
    latitudes = {"ana": 45, "ben": 45.0004, "cho": 45.0008, "far": 45.018}
    nodes += (
        Node(name, NodeKind.HANDHELD, latitude, -119.98, 1.5, 22, ("#all",))
        for name, latitude in latitudes.items()
    )
    scenario = Scenario("dense", Settings(warmup_s=300, duration_s=1500), tuple(nodes))
    mesh = Simulation(RunSetup(scenario), tmp_path)
    mesh.advance(400)
    return mesh


def is_peer_frame(frame):
    return PeerMarker in map(type, frame.items)


def has_text(frame):
    contents = [item.content for item in frame.items if isinstance(item, Update)]
    return any(
        isinstance(each, Message) or (isinstance(each, Cell) and each.kind == STATUS)
        for each in contents
    )


def test_reader_that_misses_every_push_and_answer_is_repaired_by_its_peers(mesh, monkeypatch):
    reader = mesh.get_index("ana")
    drop_frames(monkeypatch, lambda frame, _: has_text(frame) and not is_peer_frame(frame), reader)
    mesh.send_message("far", "#all", "first")
    mesh.send_message("far", "ben", "private")
    mesh.send_message("far", "#all", "second")
    mesh.apply_action("status", ["far"], "on the ridge")
    mesh.wait_until(lambda: read_texts(mesh, "ana") == ["first", "second"], REPAIR_TIMEOUT_S)
    mesh.wait_until(lambda: mesh.read_cell("ana", "far", CellKind.STATUS), REPAIR_TIMEOUT_S)
    assert mesh.read_cell("ana", "far", CellKind.STATUS).value == "on the ridge"


def test_reader_asks_the_relays_if_its_peers_never_answer(mesh, monkeypatch):
    drop_frames(monkeypatch, lambda frame, _: is_peer_frame(frame))
    mesh.apply_action("pause", ["ana"])
    mesh.send_message("far", "#all", "missed")
    mesh.advance(100)
    mesh.apply_action("resume", ["ana"])
    mesh.wait_until(lambda: read_texts(mesh, "ana"), REPAIR_TIMEOUT_S)
    assert read_texts(mesh, "ana") == ["missed"]


def test_peers_send_nothing_once_the_reader_has_caught_up(mesh, monkeypatch):
    frames, reader = [], mesh.get_index("ana")
    drop_frames(monkeypatch, lambda frame, _: is_peer_frame(frame) and frames.append(frame))
    drop_frames(monkeypatch, lambda frame, _: has_text(frame) and not is_peer_frame(frame), reader)
    mesh.send_message("far", "#all", "missed")
    mesh.advance(REPAIR_TIMEOUT_S)
    assert read_texts(mesh, "ana") == ["missed"]
    assert any(map(has_text, frames))
    frames.clear()
    mesh.advance(REPAIR_TIMEOUT_S)
    assert frames == []


def test_peer_frames_of_a_radio_have_a_bounded_rate(mesh, monkeypatch):
    """The reader misses each of a stream of messages, so it needs a request for each."""
    frames, reader = set(), mesh.get_index("ana")

    def record_frame(frame, _):
        if is_peer_frame(frame) and frame.origin.sender == reader:
            frames.add(frame.slot)

    drop_frames(monkeypatch, record_frame)
    drop_frames(monkeypatch, lambda frame, _: has_text(frame) and not is_peer_frame(frame), reader)
    grid = mesh.get_node("ana")._gossip.grid
    monkeypatch.setattr(
        mesh.get_node("ana")._gossip._peers, "_frame_interval_us", interval_us := 10 * grid.cycle_us
    )
    for index in range(80):
        mesh.send_message("far", "#all", f"message {index}")
        mesh.advance(12)
    assert MAX_BURST_COUNT < len(frames) <= MAX_BURST_COUNT + 2 + 80 * 12e6 / interval_us


def omit_evidence(monkeypatch, reader, owner):
    """Leave `reader` only the peer frames' evidence of `owner`."""
    open_payload = Framer.open_payload

    def open_without_evidence(framer, request_us, payload):
        frame = open_payload(framer, request_us, payload)
        if frame is None or framer._context.address != reader or is_peer_frame(frame):
            return frame
        items = [
            Rows(tuple(x for x in item.rows if x.address != owner)) if type(item) is Rows else item
            for item in frame.items
            if type(item) is not LivenessSet
        ]
        return None if frame.origin.sender == owner else frame._replace(items=items)

    monkeypatch.setattr(Framer, "open_payload", open_without_evidence)


def leave_and_return(mesh, reader):
    mesh.apply_action("partition", [reader])
    mesh.advance(700)
    mesh.apply_action("heal", [reader])


def test_returned_reader_gets_the_evidence_that_the_relays_omit_from_a_peer(mesh, monkeypatch):
    reader, owner = mesh.get_index("ana"), mesh.get_index("far")
    mesh.apply_action("crash", ["cho"])  # Three near radios fill the slots of so short a cycle.
    leave_and_return(mesh, "ana")
    omit_evidence(monkeypatch, reader, owner)
    for _ in range(30):
        mesh.advance(10)
        assert mesh.get_owner("ana", "far").state is OwnerState.ALIVE


def test_returned_reader_that_no_peer_hears_stops_after_ten_requests(mesh, monkeypatch):
    leave_and_return(mesh, "ana")
    frames = []
    drop_frames(monkeypatch, lambda frame, _: is_peer_frame(frame) and not frames.append(frame))
    mesh.advance(REPAIR_TIMEOUT_S)
    assert 1 <= len({x.slot for x in frames if LivenessSet in map(type, x.items)}) <= 10


@pytest.fixture
def large_mesh(tmp_path):
    """Return eight repeaters, a crew of ten, and "far", which is 2 km from that."""
    nodes = [
        Node(f"ridge-{index}", NodeKind.REPEATER, 45.02, -120 + index / 200, 15, 27, ())
        for index in range(8)
    ]
    nodes += (
        Node(f"crew-{index}", NodeKind.HANDHELD, 45 + index / 5000, -119.98, 1.5, 22, ("#all",))
        for index in range(10)
    )
    nodes.append(Node("far", NodeKind.HANDHELD, 45.018, -119.98, 1.5, 22, ("#all",)))
    # Members that never start lengthen the cycle, so that most report slots are idle.
    nodes += (
        Node(f"spare-{index}", NodeKind.HANDHELD, 46, -119, 1.5, 22, ()) for index in range(100)
    )
    events = (Event(0, Action.CRASH, tuple(range(19, 119))),)
    scenario = Scenario(
        "crew", Settings(warmup_s=300, duration_s=4000), tuple(nodes), events=events
    )
    mesh = Simulation(RunSetup(scenario), tmp_path)
    mesh.advance(400)
    return mesh


def test_peers_of_a_large_crew_seldom_answer_together(large_mesh, monkeypatch):
    mesh = large_mesh
    reader, answers = mesh.get_index("crew-0"), set()
    drop_frames(monkeypatch, lambda frame, _: has_text(frame) and not is_peer_frame(frame), reader)
    create_transmission = Framer.create_transmission

    def record_answer(framer, frame, slot, *arguments):
        if is_peer_frame(frame.body) and has_text(frame.body):
            answers.add((frame.body.origin.sender, slot))
        return create_transmission(framer, frame, slot, *arguments)

    monkeypatch.setattr(Framer, "create_transmission", record_answer)
    for number in range(1, 16):
        mesh.send_message("crew-9", "#all", "text")
        mesh.wait_until(lambda n=number: len(read_texts(mesh, reader)) == n, REPAIR_TIMEOUT_S)
        mesh.advance(30)
    sender_counts = Counter(slot for _, slot in answers).values()
    assert sum(each for each in sender_counts if each > 1) < len(answers) / 2


def test_reader_gets_the_last_row_from_its_peers(large_mesh, monkeypatch):
    mesh = large_mesh
    mesh.apply_action("quiet")
    mesh.advance(100)

    def has_row(frame, _):
        rows = (row for item in frame.items if type(item) is Rows for row in item.rows)
        return any(row.address == mesh.get_index("far") and row.form for row in rows)

    drop_frames(monkeypatch, has_row, mesh.get_index("crew-0"))
    written = mesh.write_cell("far", TelemetryWrite(7, 20))
    mesh.wait_until(lambda: mesh.read_cell("crew-0", "far", CellKind.TELEMETRY) == written, 400)


def test_request_without_room_in_a_report_takes_an_idle_window(large_mesh, monkeypatch):
    mesh = large_mesh
    reader, frames = mesh.get_index("far"), []
    monkeypatch.setattr(Uplink, "_has_room", lambda *_: False)
    drop_frames(monkeypatch, lambda frame, _: has_text(frame), reader)
    drop_frames(monkeypatch, lambda frame, grid: frames.append((frame, grid.get_kind(frame.slot))))
    monkeypatch.setattr(Reporter, "are_turns_full", lambda _: False)  # So few owners have few rows.
    mesh.send_message("crew-0", "#all", "missed")
    mesh.advance(REPAIR_TIMEOUT_S)
    requests = [
        kind
        for frame, kind in frames
        if frame.origin.sender == reader and not is_peer_frame(frame)
        if Filter in map(type, frame.items)
    ]
    assert SlotKind.WINDOW in requests
