import pytest

from cellmesh.baselines.managed_flood import create_flood_node
from tests.support.flooding_mesh import FloodingMesh


def flood_text(kinds, links=None, **options):
    mesh = FloodingMesh(create_flood_node, kinds, links, link_attempts=1, **options)
    mesh.nodes[0].send_message(0, "#all", "hello")
    mesh.run_for(60)
    return mesh


@pytest.mark.parametrize(
    ("method", "arguments", "expected_sizes"),
    [
        ("write_position", (45, -120), [42]),
        ("write_telemetry", (50, 20), [50]),
        ("write_display_name", ("Engine 4",), [102]),
        ("send_message", ("#all", "x" * 40), [62]),
        ("send_message", ("radio1", "x" * 40), [74, 29]),
    ],
)
def test_frame_sizes_match_the_firmware(method, arguments, expected_sizes):
    mesh = FloodingMesh(create_flood_node, "hh", hop_limit=0, link_attempts=1)
    mesh.run_for(120)
    getattr(mesh.nodes[0], method)(mesh.now_us, *arguments)
    mesh.run_for(10)
    assert [len(frame.payload) for frame in mesh.frames] == expected_sizes


def test_hop_limit_3_allows_four_transmissions():
    assert flood_text("h" * 7).list_senders() == [0, 1, 2, 3]


def test_routers_spend_no_hop_on_each_other():
    assert flood_text("hrrrrrrh").list_texts(7) == []
    assert flood_text("hrrrrrrh", zero_cost_hops="true").list_texts(7) == ["hello"]


def test_weak_receiver_relays_first_and_cancels_the_strong_one():
    assert flood_text("hhh", {(0, 1): -90, (0, 2): -131, (1, 2): -100}).list_senders() == [0, 2]


def test_routers_precede_clients_and_never_cancel():
    links = dict.fromkeys([(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)], -131)
    assert sorted(flood_text("hhrr", links).list_senders()) == [0, 2, 3]
    assert len(flood_text("hhrr", links, router_role="client").list_senders()) == 2


def test_only_listed_repeaters_relay_among_muted_clients():
    links = dict.fromkeys([(0, 1), (0, 2), (0, 3)], -120)
    mesh = flood_text("hhrr", links, radio_role="client_mute", routers="radio3")
    assert mesh.list_senders() == [0, 3]


def test_full_queue_drops_reports_before_texts():
    mesh = FloodingMesh(create_flood_node, "hh", hop_limit=0, link_attempts=1)
    mesh.run_for(30)
    mesh.nodes[0].write_position(mesh.now_us, 45, -120)
    for index in range(17):
        mesh.nodes[0].send_message(mesh.now_us, "#all", str(index))
    mesh.run_for(25)
    assert mesh.list_texts(1) == [str(index) for index in range(16)]
    assert len(mesh.frames) == 16


def test_second_direct_message_follows_the_next_hop_and_floods_when_it_fails():
    links = dict.fromkeys([(0, 1), (1, 3), (0, 2)], -120)
    mesh = FloodingMesh(create_flood_node, "hrrh", links)

    def list_relays(text):
        mesh.frames.clear()
        mesh.nodes[0].send_message(mesh.now_us, "radio3", text)
        mesh.run_for(60)
        return {frame.sender for frame in mesh.frames if text.encode() in frame.payload} - {0}

    assert list_relays("first") == {1, 2}
    assert list_relays("second") == {1}
    mesh.links = dict.fromkeys([(0, 2), (2, 3)], -120)
    assert list_relays("third") == {2}
    assert mesh.list_texts(3) == ["first", "second", "third"]
