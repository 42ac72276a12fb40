import json

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.errors import InputError
from cellmesh.scenario.editing import remove_nodes
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.writing import write_scenario

HEADER = "time_s,action,nodes,value\n"
FILES = {
    "events.csv": HEADER + "100,roster_add,anna truck,\n110,roster_name,anna anna,Anna Lee\n"
    "120,roster_channels,anna truck,#all #Task\n130,start,truck,\n140,roster_add,anna ridge,\n"
    "450,roster_revoke,anna truck,\n",
    "messages.csv": "time_s,sender,recipient,text\n300,anna,#task,assemble\n",
}


def test_events_are_read_written_and_removed_with_either_node(create_directory, tmp_path):
    scenario = load_scenario(create_directory(FILES))
    assert [(each.nodes, each.value) for each in scenario.events[1:3]] == [
        ((1, 1), "Anna Lee"),
        ((1, 2), "#all #task"),
    ]
    assert scenario.initially_stopped_nodes == {2}
    write_scenario(scenario, tmp_path)
    assert load_scenario(tmp_path).events == scenario.events
    assert [each.time_s for each in remove_nodes(scenario, ["truck"]).events] == [110, 140]


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("roster_revoke,truck,", "needs two names in nodes"),
        ("roster_revoke,anna truck ridge,", "needs two names in nodes"),
        ("roster_name,anna truck,", "is empty"),
        ("roster_channels,anna truck,crew", "channel='crew' is not '#' followed by a name"),
        ("roster_add,anna truck,#all", "takes no value"),
    ],
)
def test_invalid_event_is_refused(row, expected, create_directory):
    with pytest.raises(InputError, match=f"events.csv:2: .*{expected}"):
        load_scenario(create_directory({"events.csv": f"{HEADER}5,{row}"}))


def test_node_processes_and_objects_give_one_history(create_directory, tmp_path):
    source, summaries = create_directory(FILES), []
    for mode in ([], ["--in-process"]):
        output = tmp_path / str(len(mode))
        arguments = ["run", str(source), *mode, "--duration", "600", "--output", str(output)]
        result = CliRunner().invoke(main, arguments)
        assert result.exit_code == 0, result.output
        summaries.append(json.loads((output / "summary.json").read_text()))
    assert summaries[0]["history_sha256"] == summaries[1]["history_sha256"]
    assert summaries[0]["inbox_message_count"] == 1
    assert summaries[0]["refused_roster_change_count"] == 1  # "ridge" is on the roster.
