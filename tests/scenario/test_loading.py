import pytest

from cellmesh.errors import InputError
from cellmesh.scenario.bundled import list_bundled_names
from cellmesh.scenario.editing import remove_nodes
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action, Event, Message, Node, NodeKind, Settings, Waypoint
from cellmesh.scenario.writing import write_scenario


def test_default_scenario_is_millbrook():
    scenario = load_scenario()
    assert (scenario.name, len(scenario.nodes), len(scenario.messages)) == ("millbrook", 640, 501)
    assert scenario.settings == Settings(seed=3)


@pytest.mark.parametrize("name", list_bundled_names())
def test_bundled_scenario_round_trips(name, tmp_path):
    scenario = load_scenario(name)
    write_scenario(scenario, tmp_path / name)
    assert load_scenario(tmp_path / name) == scenario


def test_node_list_alone_is_a_scenario_with_defaults(tmp_path):
    path = tmp_path / "my radios.csv"
    path.write_text("name,kind,lat,lon\nr,repeater,1,2\nh,handheld,1,2.5\nv,vehicle,1,2\n")
    scenario = load_scenario(path)
    assert scenario.settings == Settings()
    assert scenario.nodes == (
        Node("r", NodeKind.REPEATER, 1, 2, 15, 27, ()),
        Node("h", NodeKind.HANDHELD, 1, 2.5, 1.5, 22, ("#all",)),
        Node("v", NodeKind.VEHICLE, 1, 2, 2.5, 22, ("#all",)),
    )


def test_rows_are_sorted_by_time_and_equal_times_keep_file_order(create_directory):
    scenario = load_scenario(
        create_directory(
            {
                "tracks.csv": "name,time_s,lat,lon\nanna,9,39.5,-121\nanna,2,39.4,-121\n",
                "messages.csv": "time_s,sender,recipient,text\n"
                "7,anna,#ALL,z\n7,anna,Truck,a\n1,truck,anna,m\n",
                "events.csv": "time_s,action,nodes,value\n"
                "80,wipe,anna,\n80,start,anna,\n70,crash,anna truck,\n90,start,ridge,\n",
            }
        )
    )
    assert scenario.nodes[1].track == (Waypoint(2, 39.4, -121), Waypoint(9, 39.5, -121))
    assert scenario.messages == (
        Message(1, 2, "anna", "m"),
        Message(7, 1, "#all", "z"),
        Message(7, 1, "truck", "a"),
    )
    assert [event.action for event in scenario.events] == ["crash", "wipe", "start", "start"]
    assert scenario.initially_stopped_nodes == {0}


def test_writes_after_the_duration_are_dropped_with_a_warning(create_directory, caplog):
    files = {
        "scenario.toml": "warmup_s = 0\nduration_s = 100",
        "messages.csv": "time_s,sender,recipient,text\n50,anna,#all,a\n150,anna,#all,b\n",
    }
    assert [message.text for message in load_scenario(create_directory(files)).messages] == ["a"]
    assert "1 messages and 0 status writes after duration_s=100" in caplog.text


def test_reference_point_is_correct_across_the_antimeridian(create_directory):
    nodes = "name,kind,latitude,longitude\na,handheld,-17,179.9\nb,handheld,-17,-179.7\n"
    assert load_scenario(create_directory({"nodes.csv": nodes})).reference_point == (-17, -179.9)


def test_unusual_text_round_trips_and_is_never_a_formula(create_directory, tmp_path):
    files = {
        "nodes.csv": "name,kind,latitude,longitude\n"
        + "".join(f"{name},handheld,1,2\n" for name in ("=1+1", "a", "b", "a b", "Zoë/<b>")),
        "messages.csv": 'time_s,sender,recipient,text\n1,=1+1,a b,"@SUM(A1), ""x""\nline 2"\n',
        "events.csv": 'time_s,action,nodes,value\n1,status,"""a"" ""b""",-5 °C\n'
        '2,partition,"""a b"" =1+1",\n3,clock_step,"""a b""",-7\n',
    }
    scenario = load_scenario(create_directory(files))
    assert [event.nodes for event in scenario.events] == [(1, 2), (3, 0), (3,)]
    assert scenario.messages[0].text == '@SUM(A1), "x"\nline 2'
    write_scenario(scenario, tmp_path / scenario.name)
    assert load_scenario(tmp_path / scenario.name) == scenario
    assert "\n'=1+1," in (tmp_path / scenario.name / "nodes.csv").read_text(encoding="utf-8")


def test_writing_never_overwrites(create_directory, nodes_csv):
    directory = create_directory()
    with pytest.raises(InputError, match="not empty"):
        write_scenario(load_scenario("crew"), directory)
    assert (directory / "nodes.csv").read_text() == nodes_csv


def test_removing_a_node_renumbers_the_others_and_drops_its_rows(create_directory):
    files = {
        "messages.csv": "time_s,sender,recipient,text\n"
        "1,anna,#all,a\n2,truck,anna,b\n3,truck,#crew-01,c\n4,truck,#all,d\n",
        "events.csv": "time_s,action,nodes\n1,partition,anna truck\n2,heal,anna\n3,heal,\n",
    }
    scenario = remove_nodes(load_scenario(create_directory(files)), ["Anna"])
    assert [node.name for node in scenario.nodes] == ["ridge", "truck"]
    assert scenario.messages == (Message(4, 1, "#all", "d"),)
    assert scenario.events == (Event(1, Action.PARTITION, (1,)), Event(3, Action.HEAL))


def test_removing_an_unknown_node_is_refused(create_directory):
    with pytest.raises(InputError, match="unknown node 'rigde'; did you mean 'ridge'"):
        remove_nodes(load_scenario(create_directory()), ["rigde"])
