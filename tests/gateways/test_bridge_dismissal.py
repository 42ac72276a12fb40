"""A dismissal covers only the call or place that its author must have meant."""

import re

import pytest
from msgspec.structs import replace

from cellmesh.client.model import Cell, LateCells, Version
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import open_bridge
from cellmesh.gateways.bridge.items import Alert, Marker, Radio
from cellmesh.gateways.follower import locate_node
from tests.support.live_mesh import wait_until
from tests.support.stub_node import add_emergency, create_place_cell, remove_cells


@pytest.fixture
def bridge(stub_node):
    with open_bridge(locate_node(stub_node.data_directory, "base"), "mqtt") as bridge:
        yield bridge


def list_active_texts(bridge):
    return [each.text for each in bridge.feed.list_items(Alert) if each.is_active]


def list_active_sequences(bridge):
    return [each.version.sequence for each in bridge.feed.list_items(Marker) if each.is_active]


def show_call(stub_node, bridge, sequence, text, keeps_earlier_calls=False):
    view = add_emergency(stub_node.views[1], sequence, text)
    if keeps_earlier_calls:  # As after a lost disk.
        view = replace(view, calls=(*stub_node.views[1].calls, view.calls[-1]))
    last_known = LateCells(emergency=view.emergency)
    stub_node.set_view(replace(remove_cells(view, "gone", 900), last_known=last_known))
    wait_until(lambda: text in list_active_texts(bridge))
    bridge.confirm_items(bridge.feed.list_items(Alert))


def test_dismissal_that_waited_in_its_client_spares_a_later_call(stub_node, bridge):
    show_call(stub_node, bridge, 1, "first")  # The client queues its dismissal here.
    show_call(stub_node, bridge, 2, "second")
    with pytest.raises(InputError, match="has changed since"):
        bridge.dismiss_last_known("ana", call_id="7-1")
    with pytest.raises(InputError, match="names no emergency"):
        bridge.dismiss_last_known("ana 7-1")
    with pytest.raises(InputError, match=r"dismiss ana 7-2 \('second'\)"):
        bridge.dismiss_last_known("ana")
    assert list_active_texts(bridge) == ["second"]
    bridge.dismiss_last_known("Ana 7-2")
    assert list_active_texts(bridge) == []


@pytest.mark.parametrize("second_place_id", [7, 8])
def test_dismissal_that_waited_spares_a_changed_or_new_place(stub_node, bridge, second_place_id):
    def show_place(sequence, place_id):
        cell = create_place_cell(sequence, "Zone", (39 + sequence / 10, -121), place_id=place_id)
        view = remove_cells(stub_node.views[1], "gone", 900)
        stub_node.set_view(replace(view, last_known=LateCells(places={"place_0": cell})))
        wait_until(lambda: list_active_sequences(bridge) == [sequence])
        bridge.confirm_items(bridge.feed.list_items(Marker))

    show_place(1, 7)  # The client queues its dismissal here.
    show_place(2, second_place_id)
    with pytest.raises(InputError, match=r"dismiss Zone 1-1-2 \(of ana\)"):
        bridge.dismiss_last_known("Zone")
    assert list_active_sequences(bridge) == [2]
    bridge.dismiss_last_known("Zone 1-1-2")
    assert list_active_sequences(bridge) == []


def test_name_alone_dismisses_only_the_first_of_two_active_calls(stub_node, bridge):
    show_call(stub_node, bridge, 1, "first")
    show_call(stub_node, bridge, 2, "second", keeps_earlier_calls=True)
    bridge.dismiss_last_known("ana")
    with pytest.raises(InputError, match=r"dismiss ana 7-2 \('second'\)"):
        bridge.dismiss_last_known("ana")
    assert list_active_texts(bridge) == ["second"]


@pytest.mark.parametrize("name", ["Zone", "O'Neil\\Ridge", "Zone\N{ZERO WIDTH JOINER}1", "A\x1b"])
def test_command_in_a_refusal_works_verbatim(stub_node, bridge, name):
    for sequence in (1, 2):
        last_known = LateCells(places={"place_0": create_place_cell(sequence, name, (39, -121))})
        view = remove_cells(stub_node.views[1], "gone", 900)
        stub_node.set_view(replace(view, last_known=last_known))
        wait_until(lambda x=sequence: [x] == list_active_sequences(bridge))
        bridge.confirm_items(bridge.feed.list_items(Marker))
    with pytest.raises(InputError) as refusal:
        bridge.dismiss_last_known(name)
    assert "\x1b" not in str(refusal.value)
    bridge.dismiss_last_known(re.search(r"so dismiss (.*) \(of ana", str(refusal.value))[1])
    assert list_active_sequences(bridge) == []


def test_dismissed_call_returns_if_its_radio_was_heard_and_has_left_again(stub_node, bridge):
    show_call(stub_node, bridge, 1, "trapped")
    bridge.dismiss_last_known("ana")
    last_known = replace(stub_node.views[1].last_known, status=Cell("x", Version(1, 7, 2), 900))
    stub_node.set_view(replace(stub_node.views[1], last_known=last_known))
    wait_until(lambda: "status" in bridge.feed.get_item(Radio, "radio/ana").last_known)
    assert list_active_texts(bridge) == []
    stub_node.set_view(replace(stub_node.views[1], last_heard_s=0, has_shut_down=True))
    wait_until(lambda: list_active_texts(bridge) == ["trapped"])
