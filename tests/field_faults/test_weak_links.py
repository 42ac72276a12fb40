"""Among many repeaters, a weak link gives no gone report, in either direction."""

from types import SimpleNamespace

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.access.weak_windows import WeakWindows
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.sync.framing import Framer
from cellmesh.protocol.wire.frames import LivenessSet, Rows
from cellmesh.scenario.model import Action, Event, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.frame_loss import drop_frames

REPEATER_COUNT = 18
MAX_SAFE_AGE_US = 510_000_000  # With older evidence, a reader that is cut off reports falsely.
WEAK_PATH_LOSS_DB = 148.5  # A margin of 5 dB at 22 dBm.


def start_mesh(tmp_path, radio_count, spare_count=0, **settings):
    """Only the repeaters hear "weak". The spare members never start, and lengthen the cycle."""
    nodes = [
        Node(f"ridge-{index}", NodeKind.REPEATER, 45.02, -120 + index / 400, 15, 27, ())
        for index in range(REPEATER_COUNT)
    ]
    nodes += (
        Node(f"crew-{index}", NodeKind.HANDHELD, 45, -120 + index / 1000, 1.5, 22, ())
        for index in range(radio_count)
    )
    weak = len(nodes)
    nodes.append(Node("weak", NodeKind.HANDHELD, 46, -120, 1.5, 22, ()))
    nodes += (
        Node(f"spare-{index}", NodeKind.HANDHELD, 47, -119, 1.5, 22, ())
        for index in range(spare_count)
    )
    spares = tuple(range(weak + 1, len(nodes)))
    scenario = Scenario(
        "weak",
        Settings(**{"warmup_s": 300, "duration_s": 4000} | settings),
        tuple(nodes),
        events=(Event(0, Action.CRASH, spares),) if spares else (),
        links=tuple((index, weak, WEAK_PATH_LOSS_DB) for index in range(REPEATER_COUNT)),
    )
    mesh = Simulation(RunSetup(scenario), tmp_path)
    mesh.advance(400)
    return mesh


def is_window(frame, grid):
    return grid.get_kind(frame.slot) is SlotKind.WINDOW


@pytest.mark.parametrize(
    ("margin_db", "is_expiring", "expected"),
    [(5, True, {0}), (5, False, {0, 1, 2, 3}), (20, True, {1, 2, 3}), (20, False, {1, 2, 3})],
)
def test_one_window_in_four_is_kept_for_weak_radios(margin_db, is_expiring, expected):
    grid = SimpleNamespace(lane_count=4, are_turns_limited=False, count_slots=lambda _, slot: slot)
    weak_windows = WeakWindows(grid)
    weak_windows.update_class(margin_db)
    assert {x for x in range(4) if weak_windows.allows_control_frame(x, is_expiring)} == expected


def drop_all_but_weak_windows(monkeypatch, weak):
    """No repeater takes the others' frames, so each uses all the windows that an owner may."""
    for repeater in range(REPEATER_COUNT):
        drop_frames(
            monkeypatch,
            lambda frame, grid: (
                frame.origin.sender >= REPEATER_COUNT
                and not (frame.origin.sender == weak and is_window(frame, grid))
            ),
            repeater,
        )


def test_weak_owner_stays_alive_while_strong_radios_fill_the_windows(tmp_path, monkeypatch):
    mesh = start_mesh(tmp_path, 40, 100)
    weak, windows = mesh.get_index("weak"), set()

    def record_window(frame, grid):
        if is_window(frame, grid) and Rows in map(type, frame.items):
            windows.add((frame.origin.sender, grid.count_slots(SlotKind.WINDOW, frame.slot)))

    weak_windows, expiring_slots = mesh.get_node(weak)._gossip._weak_windows, set()
    allows_control_frame = weak_windows.allows_control_frame

    def record_expiring_slot(slot, is_expiring):
        expiring_slots.update([slot] * is_expiring)
        return allows_control_frame(slot, is_expiring)

    monkeypatch.setattr(weak_windows, "allows_control_frame", record_expiring_slot)
    drop_frames(monkeypatch, record_window)
    drop_all_but_weak_windows(monkeypatch, weak)
    for _ in range(30):
        mesh.advance(30)
        assert mesh.get_owner("ridge-0", "weak").last_heard_age_us < MAX_SAFE_AGE_US
    grid = mesh.get_node(weak)._gossip.grid
    numbers = {number for sender, number in windows if sender == weak}
    expiring_numbers = {grid.count_slots(SlotKind.WINDOW, each) for each in expiring_slots}
    assert numbers and all(each % 4 == 0 for each in numbers & expiring_numbers)
    # An unheard radio assumes interference, so the weakest of the others may use those too.
    assert sum(number % 4 == 0 for _, number in windows) < len(windows) / 10
    assert len(windows) > 100


def drop_frames_of_deaf_reader(monkeypatch, reader):
    """Leave `reader` only the radios' window frames, in both directions."""
    open_payload = Framer.open_payload

    def open_kept_payload(framer, request_us, payload):
        frame, receiver = open_payload(framer, request_us, payload), framer._context.address
        if frame is None or reader not in (receiver, frame.origin.sender):
            return frame
        is_of_radios = min(receiver, frame.origin.sender) >= REPEATER_COUNT
        return frame if is_of_radios and is_window(frame, framer._grid) else None

    monkeypatch.setattr(Framer, "open_payload", open_kept_payload)


@pytest.mark.parametrize("radio_count", [2, 6])
def test_reader_that_hears_no_turn_gets_evidence_from_a_radio(tmp_path, monkeypatch, radio_count):
    mesh = start_mesh(tmp_path, radio_count)
    drop_frames_of_deaf_reader(monkeypatch, mesh.get_index("crew-0"))
    for _ in range(40):
        mesh.advance(30)
        assert mesh.get_owner("crew-0", "ridge-0").state is OwnerState.ALIVE
    mesh.apply_action("crash", ["ridge-0"])
    mesh.advance(930)
    assert mesh.get_owner("crew-0", "ridge-0").state is OwnerState.GONE


def record_requests(monkeypatch):
    """Return a list that gets the sender of each window with only that sender's evidence."""
    senders, create_transmission = [], Framer.create_transmission

    def record_request(framer, frame, slot, *arguments):
        sender = frame.body.origin.sender
        spans = [item.span for item in frame.body.items if type(item) is LivenessSet]
        if spans == [range(sender, sender + 1)]:
            senders.append(sender)
        return create_transmission(framer, frame, slot, *arguments)

    monkeypatch.setattr(Framer, "create_transmission", record_request)
    return senders


def test_isolated_reader_stops_after_sixteen_requests(tmp_path, monkeypatch):
    mesh = start_mesh(tmp_path, 2)
    senders = record_requests(monkeypatch)
    mesh.apply_action("partition", ["crew-0"])
    mesh.advance(2000)
    assert 1 <= senders.count(mesh.get_index("crew-0")) <= 16


def test_radios_that_hear_each_other_request_nothing_if_all_repeaters_fail(tmp_path, monkeypatch):
    mesh = start_mesh(tmp_path, 20)
    senders = record_requests(monkeypatch)
    mesh.apply_action("crash", list(range(REPEATER_COUNT)))
    mesh.advance(900)
    assert set(senders) <= {mesh.get_index("weak")}
