import pytest

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.loading import load_scenario

HEADERS = {
    "nodes.csv": "name,kind,latitude,longitude,channels\na,handheld,39,-121\nb,vehicle,39,-121\n",
    "tracks.csv": "name,time_s,latitude,longitude\n",
    "messages.csv": "time_s,sender,recipient,text\n",
    "events.csv": "time_s,action,nodes,value\n",
    "scenario.toml": "",
}
NINE_CHANNELS = " ".join(f"#{number}" for number in range(9))

# (file name, the content after its header, expected line number, expected cause)
INVALID_CASES = [
    ("nodes.csv", "A,handheld,39,-121", 4, "duplicate name 'A', first on line 2"),
    ("nodes.csv", "c,handhold,39,-121", 4, "did you mean 'handheld'"),
    ("nodes.csv", "c,handheld,-121,39", 4, "latitude='-121' is outside -85 to 85"),
    ("nodes.csv", "c,handheld,nan,-121", 4, "not a decimal number"),
    ("nodes.csv", "c,handheld,39,121", 4, "km from the centre of the nodes; the limit is 300 km"),
    ("nodes.csv", "c,handheld,39", 4, "longitude is empty"),
    ("nodes.csv", "c,handheld,39,5,-121,5", 4, "the row has 6 fields, but the header has 5"),
    ("nodes.csv", "é" * 20 + ",handheld,39,-121", 4, "40 bytes of UTF-8; the limit is 39"),
    ("nodes.csv", "#c,handheld,39,-121", 4, "starts with '#'"),
    ("nodes.csv", "c\x1b[2J,handheld,39,-121", 4, r"'c\x1b[2J' contains a control character"),
    ("nodes.csv", "c,handheld,39,-121,all", 4, "channel='all' is not '#' followed by a name"),
    ("nodes.csv", "c,handheld,39,-121,#" + "x" * 24, 4, "25 bytes of UTF-8; the limit is 24"),
    ("nodes.csv", f"c,handheld,39,-121,{NINE_CHANNELS}", 4, "9 channels; the limit is 8"),
    ("tracks.csv", "ana,0,39.3,-121", 2, "unknown node 'ana'; did you mean 'anna'?"),
    ("tracks.csv", "anna,0,39,121", 2, "from the centre of the nodes"),
    ("tracks.csv", "anna,5,39.3,-121\nanna,5,39.4,-121", 3, "another position for time_s=5"),
    ("tracks.csv", "anna,1700000000,39.3,-121", 2, "time_s='1700000000' is outside"),
    ("messages.csv", "-1,anna,#all,x", 2, "time_s='-1' is outside"),
    ("messages.csv", "1,anna,#crew-1,x", 2, "did you mean '#crew-01'?"),
    ("messages.csv", "1,anna,anna,x", 2, "both the sender and the recipient"),
    ("messages.csv", "1,anna,#all," + "x" * 201, 2, "201 bytes of UTF-8; the limit is 200"),
    ("messages.csv", '1,anna,#all,"a\nb"\n2,anna,#all,yes, go', 4, "in double quotes"),
    ("messages.csv", '1,anna,#all,"open\n2,anna,#all,x', 2, "invalid CSV quoting"),
    ("events.csv", "1,crsh,anna,", 2, "did you mean 'crash'?"),
    ("events.csv", "1,crash,,", 2, "crash needs at least one name"),
    ("events.csv", "1,crash,anna,30", 2, "crash takes no value"),
    ("events.csv", "1,loss,anna,0.5", 2, "nodes must be empty"),
    ("events.csv", "1,loss,,50", 2, "value='50' is outside 0 to 1"),
    ("events.csv", "1,status,anna," + "x" * 33, 2, "the limit is 32"),
    ("events.csv", "1,wipe,anna,", 2, "cannot wipe 'anna' at time_s=1: the node is running"),
    ("events.csv", "1,resume,anna,", 2, "the node is running"),
    ("events.csv", "9,crash,anna,\n1,crash,anna,", 2, "time_s=9: the node is stopped"),
    ("events.csv", "1,pause,anna,\n2,start,anna,", 3, "the node is paused"),
    ("events.csv", "1,crash,anna,\n2,restore,anna,", 3, "no earlier snapshot"),
    ("events.csv", "1,shutdown,anna,\n30,start,anna,", 3, "shutting down"),
    ("scenario.toml", "seed = 2\nduraton_s = 5", 2, "did you mean 'duration_s'?"),
    ("scenario.toml", "[radio]\nfading_db = 2", 2, "did you mean 'channel.fading_db'?"),
    ("scenario.toml", "\n[chanel]", 2, "did you mean 'channel'?"),
    ("scenario.toml", "radio = 5", 1, "radio must be a table"),
    ("scenario.toml", "seed = true", 1, "seed=True is not an integer"),
    ("scenario.toml", "[channel]\nloss_probability = nan", 2, "is outside 0 to 1"),
    ("scenario.toml", "duration_s = 604801", 1, "is outside 1 to 604800"),
    ("scenario.toml", "duration_s = 600", 1, "warmup_s=900 must be less than duration_s=600"),
]


def get_error_message(source):
    with pytest.raises(InputError) as caught:
        load_scenario(source)
    return str(caught.value)


@pytest.mark.parametrize(("file_name", "content", "line_number", "cause"), INVALID_CASES)
def test_error_names_file_line_and_cause(file_name, content, line_number, cause, create_directory):
    directory = create_directory({file_name: HEADERS[file_name] + content})
    message = get_error_message(directory)
    assert message.startswith(f"{directory / file_name}:{line_number}: ")
    assert cause in message


@pytest.mark.parametrize(
    ("files", "expected"),
    [
        ({"nodes.csv": None}, "nodes.csv is missing"),
        ({"nodes.csv": "name,kind,latitude\n"}, ":1: the required column 'longitude' is missing"),
        ({"nodes.csv": "name,kind,lat,lon,antena_height_m\n"}, "did you mean 'antenna_height_m'"),
        ({"nodes.csv": "name,kind,lat,lon,power\n"}, "did you mean 'tx_power_dbm'"),
        ({"nodes.csv": "name,kind,lat,lon,latitude\n"}, "column 'latitude' appears twice"),
        ({"nodes.csv": "name,kind,lat,lon\n"}, "lists no nodes"),
        ({"nodes.csv": "a,handheld,39,-121\n"}, ":1: no header row"),
        ({"nodes.csv": "name\nZoë".encode("cp1252")}, ":2: the file is not UTF-8 text"),
        ({"events.csv": ""}, "events.csv: the file is empty"),
        ({"message.csv": ""}, "save it as messages.csv"),
        ({"tracks.ods": ""}, "save it as tracks.csv"),
        ({"scenario.toml": "seed ="}, "invalid TOML"),
    ],
)
def test_invalid_file_is_refused(files, expected, create_directory):
    assert expected in get_error_message(create_directory(files))


def test_unknown_source_lists_the_bundled_names():
    assert "(churn, crew, district," in get_error_message("no-such-scenario")


def test_node_limit_is_inclusive(create_directory):
    rows = "".join(f"n{index},handheld,39,-121\n" for index in range(limits.MAX_NODE_COUNT))
    text = "name,kind,latitude,longitude\n" + rows
    assert len(load_scenario(create_directory({"nodes.csv": text})).nodes) == 1024
    message = get_error_message(create_directory({"nodes.csv": text + "x,handheld,39,-121"}))
    assert "nodes.csv:1026: the file exceeds the limit of 1,024 rows" in message


@pytest.mark.parametrize(("name", "limit_mib"), [("messages.csv", 64), ("tracks.csv", 160)])
def test_oversized_file_is_refused(name, limit_mib, create_directory):
    directory = create_directory()
    with (directory / name).open("wb") as file:
        file.truncate((limit_mib << 20) + 1)
    assert f"exceeds the limit of {limit_mib} MiB" in get_error_message(directory)


def test_all_errors_of_a_node_list_are_reported_together(create_directory):
    directory = create_directory(
        {
            "nodes.csv": "name,kind,lat,lon,height,powr_dbm,on_roster\n"
            "a,drone,99,-121,,50\n"
            "b,truck,39,-121,30\n"
            "B,truck,39,-121,40\n"
            "c,truck,39,121\n"
            "d,truck,-39,-121\n"
            f"{'e' * 33},truck,39,-121,,,no\n"
        }
    )
    expected_starts = [
        "1: unknown column 'powr_dbm'",
        "2: kind='drone' is not one of handheld, vehicle, base, repeater",
        "2: latitude='99' is outside",
        "2: tx_power_dbm='50' is outside",
        "3,4: antenna_height has no unit",
        "4: duplicate name 'B'",
        "5: latitude=39.0, longitude=121.0 is",
        "6: latitude=-39.0, longitude=-121.0 is",
        "7: with on_roster=no, name=",
    ]
    for line, start in zip(get_error_message(directory).split("\n"), expected_starts, strict=True):
        assert line.startswith(f"{directory / 'nodes.csv'}:{start}")


def test_errors_of_all_files_are_reported_together(create_directory):
    rows = {
        "scenario.toml": "sed = 1\nwarmup_s = -1",
        "tracks.csv": "nobody,x,39,-121",
        "messages.csv": "1,nobody,#none,x",
        "events.csv": "1,crash,nobody nothing,",
    }
    directory = create_directory({name: HEADERS[name] + text for name, text in rows.items()})
    message = get_error_message(directory)
    assert [message.count(f"{name}:") for name in rows] == [2, 2, 2, 2]


def test_report_ends_after_a_hundred_errors(create_directory):
    rows = "".join(f"x{number},anna,#all,x\n" for number in range(500))
    message = get_error_message(create_directory({"messages.csv": HEADERS["messages.csv"] + rows}))
    assert message.count("is not a decimal number") == 100
    assert message.endswith("messages.csv:102: stopped after 100 errors")
