import json

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.writing import write_scenario

HEADER = "time_s,sender,recipient,text,flags\n"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", ()),
        ("URGENT", ("urgent",)),
        ("confirm", ("confirm",)),
        ("urgent confirm", ("urgent", "confirm")),
        ('"Confirm, urgent"', ("urgent", "confirm")),
    ],
)
def test_flags_are_read_and_written(text, expected, create_directory, tmp_path):
    scenario = load_scenario(create_directory({"messages.csv": f"{HEADER}5,anna,#all,help,{text}"}))
    write_scenario(scenario, tmp_path)
    assert scenario.messages[0].flags == load_scenario(tmp_path).messages[0].flags == expected


@pytest.mark.parametrize(("text", "expected"), [("urgnet", "did you mean 'urgent'"), ("!", "both")])
def test_unknown_flag_is_refused(text, expected, create_directory):
    with pytest.raises(InputError, match=f"messages.csv:2: flags='{text}' is not .*{expected}"):
        load_scenario(create_directory({"messages.csv": f"{HEADER}5,anna,#all,help,{text}"}))


def test_run_measures_flagged_messages(create_directory, tmp_path):
    rows = "170,anna,#all,help,urgent\n450,anna,#all,help,urgent\n460,anna,#all,leave,confirm"
    source = create_directory({"messages.csv": HEADER + rows})
    arguments = ["--in-process", "--duration", "600", "--output", str(tmp_path)]
    result = CliRunner().invoke(main, ["run", str(source), *arguments])
    assert result.exit_code == 0
    summary = json.loads((tmp_path / "summary.json").read_text())
    for name, label in (("urgent", "if it is urgent"), ("confirmation", "order is confirmed")):
        assert 0 < summary[f"{name}_delay_s"]["max"] < 120
        assert label in result.output
