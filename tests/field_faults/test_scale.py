"""Faults with many identities or neighbours that users of other meshes have reported."""

import gc
import sys
from types import FunctionType, ModuleType

import pytest

from cellmesh.protocol.interface import OwnerState, WriteState
from tests.support.inbox import read_texts
from tests.support.open_bugs import check_limit, expect_miss

VISIT_TIMEOUT_S = 120
EXPIRY_S = 930


def measure_size_bytes(root):
    sizes_bytes = {}
    pending = [root]
    while pending:
        value = pending.pop()
        if id(value) not in sizes_bytes and not isinstance(value, type | ModuleType | FunctionType):
            sizes_bytes[id(value)] = sys.getsizeof(value)
            pending += gc.get_referents(value)
    return sum(sizes_bytes.values())


def visit_reader(mesh, names):
    """Start each radio in turn, until "ana" has its message; then let all of them expire."""
    for name in names:
        mesh.apply_action("start", [name])
        message_id = mesh.send_message(name, "ana", name)
        mesh.wait_until(
            lambda sent=message_id: mesh.get_message_state(sent) is not WriteState.PENDING,
            VISIT_TIMEOUT_S,
        )
        mesh.wait_until(lambda text=name: read_texts(mesh, "ana")[-1:] == [text], VISIT_TIMEOUT_S)
        mesh.apply_action("crash", [name])
    mesh.advance(EXPIRY_S)


@pytest.mark.parametrize("identity_count", [20, pytest.param(1000, marks=pytest.mark.slow)])
def test_identities_expire_and_return_with_names_inbox_and_bounded_memory(
    start_mesh, identity_count
):
    names = [f"visitor-{number}" for number in range(identity_count)]
    mesh = start_mesh(["ana"], names, duration_s=600_000)
    sizes_bytes = []
    for pass_count in range(1, 4):
        visit_reader(mesh, names)
        views = mesh.list_owners("ana")[2:]
        assert [(view.member.name, view.state) for view in views] == [
            (name, OwnerState.GONE) for name in names
        ]
        assert read_texts(mesh, "ana") == names * pass_count
        sizes_bytes.append(measure_size_bytes(mesh.get_node("ana")))
    # A return adds one message to a ring and one session to its order, and nothing else.
    assert (sizes_bytes[2] - sizes_bytes[1]) / identity_count < 3000


def measure_blank_boot(start_mesh, neighbour_count):
    """Return the bytes sent until a blank node shows every neighbour, less the idle traffic.

    The second result counts the neighbours that it does not show.
    """
    names = [f"radio-{number}" for number in range(neighbour_count)]
    mesh = start_mesh(["blank", *names], duration_s=3000)
    mesh.advance(600)
    frames = mesh.capture_frames()
    mesh.advance(600)
    idle_size_bytes = sum(len(frame.payload) for frame in frames)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["blank"])
    frames = mesh.capture_frames()
    mesh.advance(2)
    mesh.send_message(names[0], "#all", "urgent")
    mesh.advance(20)
    assert [name for name in names[1:] if read_texts(mesh, name) != ["urgent"]] == []
    mesh.advance(578)
    assert read_texts(mesh, "blank") == ["urgent"]
    states = [view.state for view in mesh.list_owners("blank")]
    assert OwnerState.GONE not in states
    size_bytes = sum(len(frame.payload) for frame in frames) - idle_size_bytes
    return size_bytes, states.count(OwnerState.CATCHING_UP)


@pytest.mark.parametrize(
    "neighbour_count",
    [
        25,
        pytest.param(200, marks=[pytest.mark.slow, expect_miss("journal/bug-crowded-repeater.md")]),
    ],
)
def test_blank_node_is_repaired_once_and_delays_no_message(start_mesh, neighbour_count):
    # The missing data is one set of cells for each neighbour. If each neighbour also answered,
    # the cost per neighbour would grow with their number.
    size_bytes, withheld_count = measure_blank_boot(start_mesh, neighbour_count)
    assert size_bytes / neighbour_count < 120
    check_limit([withheld_count], 0, 20)
