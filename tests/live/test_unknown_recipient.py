"""A message to a name that may be a walk-in's is accepted, and flagged once none is awaited."""

from click.testing import CliRunner

from cellmesh.cli.main import main
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, wait_until, write_test_scenario

NODES_CSV = """name,kind,latitude,longitude,on_roster
ridge,repeater,39.3700,-121.0200,yes
dee,handheld,39.3680,-121.0190,no
ana,handheld,39.3690,-121.0210,yes
"""
EVENTS_CSV = "time_s,action,nodes,value\n4000,start,dee,\n"


def test_wait_ends_for_an_absent_walk_in_which_still_gets_the_message(tmp_path):
    scenario = write_test_scenario(tmp_path / "scenario", nodes=NODES_CSV, events=EVENTS_CSV)
    with LiveMesh(tmp_path, scenario) as mesh:
        target = ["--data-directory", str(mesh.data_directory), "--node", "ana"]
        options = ["--wait", "delivered", "--timeout", str(TIMEOUT_S)]
        result = CliRunner().invoke(main, ["send", "dee", "gate code 4711", *options, *target])
        assert result.exit_code != 0
        assert "no known node is named 'dee'" in result.output
        mesh.run_drill("start", "dee")
        with mesh.connect("ana") as ana:
            wait_until(lambda: ana.list_sent_messages()[0].state == "delivered")
            assert not ana.list_sent_messages()[0].is_recipient_unknown
