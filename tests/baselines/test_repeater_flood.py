import itertools

from cellmesh.baselines.repeater_flood import create_repeater_flood_node
from tests.support.flooding_mesh import RADIO, FloodingMesh


def flood_text(kinds, links=None, **options):
    mesh = FloodingMesh(create_repeater_flood_node, kinds, links, **options)
    mesh.nodes[0].send_message(0, "#all", "hello")
    mesh.run_for(60)
    return mesh


def test_handhelds_never_relay():
    assert flood_text("hhh").list_senders() == [0]


def test_each_repeater_adds_one_path_byte_up_to_the_hop_limit():
    frames = flood_text("hrrrh", hop_limit=2).frames
    assert [len(frame.payload) for frame in frames] == [37, 38, 39]


def test_repeaters_do_not_cancel_on_a_duplicate():
    links = dict.fromkeys(itertools.combinations(range(4), 2), -100)
    assert sorted(flood_text("hrrr", links).list_senders()) == [0, 1, 2, 3]


def test_airtime_factor_limits_the_duty_cycle():
    mesh = FloodingMesh(create_repeater_flood_node, "h")
    for _ in range(2):
        mesh.nodes[0].send_message(0, "#all", "hello")
    mesh.run_for(10)
    first, second = mesh.frames
    assert second.time_us - first.time_us >= 2 * RADIO.airtime_us[len(first.payload)]


def test_second_direct_message_is_source_routed_and_floods_when_the_path_fails():
    links = dict.fromkeys([(0, 1), (1, 2), (2, 4), (0, 3)], -120)
    mesh = FloodingMesh(create_repeater_flood_node, "hrrrh", links)

    def list_senders(text):
        mesh.frames.clear()
        mesh.nodes[0].send_message(mesh.now_us, "radio4", text)
        mesh.run_for(60)
        return mesh.list_senders()

    assert 3 in list_senders("first")
    assert list_senders("second") == [0, 1, 2, 4, 2, 1]
    mesh.links = dict.fromkeys([(0, 3), (3, 4)], -120)
    assert list_senders("third") == [0, 0, 0, 0, 3, 4, 3]
    assert mesh.list_texts(4) == ["first", "second", "third"]
