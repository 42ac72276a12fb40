"""Files that must give the right scenario or an error, and never another scenario."""

import csv
import zipfile
from datetime import date

import openpyxl
import pytest

from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario

HEADER = ["Name", "Kind", "Lat", "Lon"]
RADIO = ["anna", "handheld", 39.39, -120.98]


def create_workbook(rows):
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    return workbook


def load_workbook_nodes(tmp_path, workbook):
    workbook.save(tmp_path / "a.xlsx")
    return load_scenario(tmp_path / "a.xlsx").nodes


def load_csv_nodes(tmp_path, rows, delimiter=","):
    with (tmp_path / "a.csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file, delimiter=delimiter).writerows(rows)
    return load_scenario(tmp_path / "a.csv").nodes


@pytest.fixture(params=["csv", "xlsx"])
def load_nodes(request, tmp_path):
    if request.param == "csv":
        return lambda rows: load_csv_nodes(tmp_path, rows)
    return lambda rows: load_workbook_nodes(tmp_path, create_workbook(rows))


def test_each_header_applies_to_the_rows_below_it(load_nodes):
    second_header = ["Kind", "Name", "Lon", "Lat", "Antenna height (m)"]
    nodes = load_nodes([HEADER, RADIO, [], second_header, ["repeater", "ridge", -121, 39.4, 12]])
    assert [(node.name, node.latitude, node.antenna_height_m) for node in nodes] == [
        ("anna", 39.39, 1.5),
        ("ridge", 39.4, 12),
    ]


@pytest.mark.parametrize("first_rows", [[RADIO], [["Name", "Typ", "Y", "X"], RADIO]])
def test_data_above_the_header_is_refused(first_rows, load_nodes):
    with pytest.raises(InputError, match=rf":{len(first_rows)}: the row has data, but is above"):
        load_nodes([*first_rows, HEADER, ["ridge", "repeater", 39.4, -121]])


@pytest.mark.parametrize(
    "table", ["time_s,nodes,action\n5,anna,partition\n", "time_s,action,nodes\n5,partition,anna\n"]
)
def test_event_table_with_two_columns_is_read_beside_another(table, create_directory):
    events = f"time_s,action\n10,heal\n\n{table}\naction,time_s\nquiet,20\n"
    scenario = load_scenario(create_directory({"events.csv": events}))
    assert [event.action for event in scenario.events] == ["partition", "heal", "quiet"]


def test_possible_data_above_the_header_gets_a_warning(load_nodes, caplog):
    load_nodes([["Y", "X", "Wer"], [39.4, -121, "ben"], HEADER, RADIO])
    assert ":2: skipped 1 row above the header" in caplog.text


def test_link_between_nodes_named_like_columns_is_no_header(create_directory):
    files = {
        "nodes.csv": "name,kind,lat,lon\nsender,base,39,-121\nreceiver,base,39.1,-121",
        "links.csv": "from,to,blocked\nsender,receiver,yes",
    }
    assert len(load_scenario(create_directory(files)).links) == 1


def test_column_without_a_header_gets_a_warning(load_nodes, caplog):
    load_nodes([["Name", None, "Kind", "Lat", "Lon"], ["anna", 30, *RADIO[1:]]])
    assert ":1: ignored columns without a header: number 2" in caplog.text


@pytest.mark.parametrize(
    "text", ["#N/A", "#REF!", "#NAME?", "#DIV/0!", "#N/D", "#SPILL!", "#CALC!"]
)
def test_spreadsheet_error_is_no_channel(text, load_nodes):
    with pytest.raises(InputError, match=r":2: channels=.* is a spreadsheet error"):
        load_nodes([[*HEADER, "Channels"], [*RADIO, text]])


@pytest.mark.parametrize("text", ["#NV", "#SOS!", "#HELP?"])
def test_upper_case_channel_that_resembles_an_error_is_read(text, load_nodes):
    [node] = load_nodes([[*HEADER, "Channels"], [*RADIO, text]])
    assert node.channels == (text.lower(),)


@pytest.mark.parametrize("text", ["#NV", "#WERT!"])
def test_possible_spreadsheet_error_in_csv_gets_a_warning(text, tmp_path, caplog):
    load_csv_nodes(tmp_path, [[*HEADER, "Channels"], [*RADIO, text]])
    assert f":2: channels='{text}' is read as a channel, but resembles" in caplog.text


def test_stored_channel_that_resembles_an_error_is_read(tmp_path):
    [node] = load_csv_nodes(tmp_path, [[*HEADER, "Channels"], [*RADIO, "#n/a"]])
    assert node.channels == ("#n/a",)


@pytest.mark.parametrize(
    ("value", "expected"),
    [(date(2026, 1, 2), "is a date"), ("=B2", "is a formula"), ("#REF!", "is a spreadsheet error")],
)
def test_workbook_cell_that_is_not_text_is_refused(value, expected, create_directory):
    directory = create_directory()
    rows = [["time_s", "sender", "recipient", "text", "notes"], [5, "anna", "#all", value, value]]
    create_workbook(rows).save(directory / "messages.xlsx")
    with pytest.raises(InputError, match=f"^[^\n]*xlsx:2: text=.* {expected}[^\n]*$"):
        load_scenario(directory)


@pytest.mark.parametrize(
    ("number_format", "expected_m"),
    [
        *((each, 9.14) for each in ('0 "ft"', '#,##0.0" feet"', r"0\ \f\t", r"General\'")),
        *((each, 9.14) for each in ('0_ "ft"', "0 [$ft]", '0."ft"', "[Red]0 [$ft-409]")),
        *((each, 30) for each in ("[$-409]General", "0.00E+00", "_-* #,##0_-;-* #,##0_-")),
        *((each, 30) for each in ('0 "m"', "#,##0.00_);(#,##0.00)", "0.0 ", "@")),
    ],
)
def test_workbook_number_format_gives_the_unit(number_format, expected_m, tmp_path):
    workbook = create_workbook([[*HEADER, "Antenna height (m)"], [*RADIO, 30]])
    workbook.active["E2"].number_format = number_format
    assert load_workbook_nodes(tmp_path, workbook)[0].antenna_height_m == expected_m


@pytest.mark.parametrize(
    ("value", "number_format"),
    [(121.02, '"W "0.00'), (-121.02, '"E "0.00;"W "0.00'), (-121.02, r"\+0.00;\-0.00")],
)
def test_workbook_text_before_the_digits_is_read(value, number_format, tmp_path):
    workbook = create_workbook([HEADER, [7, "vehicle", 39.37, value]])
    workbook.active["A2"].number_format = '"Engine "0'
    workbook.active["D2"].number_format = number_format
    [node] = load_workbook_nodes(tmp_path, workbook)
    assert (node.name, node.longitude) == ("Engine 7", -121.02)


@pytest.mark.parametrize("latitude", [39.37, -39.37])
@pytest.mark.parametrize(
    "number_format",
    ['[<0]"S "0.00;"N "0.00', '[<0]0.00" S";0.00" N"', '[>=0]0.00"°N";0.00"°S"', r"0_);\(0\)"],
)
def test_workbook_number_uses_its_own_format_section(latitude, number_format, tmp_path):
    workbook = create_workbook([HEADER, [7, "vehicle", latitude, -121]])
    workbook.active["A2"].number_format = '[>99]"T-"0;"E-"00'
    workbook.active["C2"].number_format = number_format
    [node] = load_workbook_nodes(tmp_path, workbook)
    assert (node.name, node.latitude) == ("E-07", latitude)


def test_workbook_hidden_sheet_is_not_read(tmp_path, caplog):
    workbook = create_workbook([[*HEADER, "Channels"], ["old", *RADIO[1:]]])
    workbook.active.sheet_state = "hidden"
    workbook.active = workbook.create_sheet("Current")
    for row in (HEADER, RADIO):
        workbook.active.append(row)
    assert [node.name for node in load_workbook_nodes(tmp_path, workbook)] == ["anna"]
    assert "the hidden sheet 'Sheet' is not read" in caplog.text


@pytest.mark.parametrize("tag", ["mergeCell", "hyperlink"])
def test_huge_range_is_refused_before_the_workbook_is_loaded(tag, tmp_path, monkeypatch):
    with zipfile.ZipFile(tmp_path / "a.xlsx", "w") as archive:
        archive.writestr("xl/worksheets/sheet1.xml", f'<sheet><{tag} ref="F1:Z1048576"/></sheet>')
    monkeypatch.delattr(openpyxl, "load_workbook")
    with pytest.raises(InputError, match="limit of 500,000 cells"):
        load_scenario(tmp_path / "a.xlsx")


@pytest.mark.parametrize(
    ("position", "height", "expected"),
    [
        (["39.37", "-121"], "10,500", "is outside"),
        (["39.375", "-121"], "10,500", "is outside"),
        (["39,37", "-121"], "10.500", "is outside"),
        (["39", "-121"], "10,500", "is ambiguous"),
    ],
)
def test_grouped_height_is_not_read_as_a_fraction(position, height, expected, tmp_path):
    rows = [[*HEADER, "Site height (ft)"], ["ridge", "repeater", *position, height]]
    with pytest.raises(InputError, match=expected):
        load_csv_nodes(tmp_path, rows, ";")


def test_angle_with_three_decimal_places_establishes_the_decimal_mark(tmp_path):
    rows = [[*HEADER, "Site height (m)"], ["ridge", "repeater", "39,375", "-121,125", "1.200"]]
    [node] = load_csv_nodes(tmp_path, rows, ";")
    assert (*node.coordinates, node.site_height_m) == (39.375, -121.125, 1200)


def format_kml(name, *link_targets):
    links = "".join(
        f"<NetworkLink><name>Repeaters</name><Link><href>{target}</href></Link></NetworkLink>"
        for target in link_targets
    )
    return (
        f'<kml xmlns="http://www.opengis.net/kml/2.2"><Document><Placemark><name>{name}</name>'
        f"<Point><coordinates>-121,39</coordinates></Point></Placemark>{links}</Document></kml>"
    )


def test_kmz_layers_are_read(tmp_path, caplog):
    with zipfile.ZipFile(tmp_path / "a.kmz", "w") as archive:
        archive.writestr("layers/high sites.kml", format_kml("ridge", "../doc.kml", "low.kml"))
        archive.writestr("doc.kml", format_kml("hall", "layers/high%20sites.kml", "absent.kml"))
        archive.writestr("layers/low.kml", format_kml("tower"))
        archive.writestr("old.kml", format_kml("old"))
    assert [(node.name, node.kind) for node in load_scenario(tmp_path / "a.kmz").nodes] == [
        ("hall", "handheld"),
        ("ridge", "repeater"),
        ("tower", "repeater"),
    ]
    assert "<NetworkLink> to 'absent.kml' is not read" in caplog.text
    assert "old.kml is not read" in caplog.text


@pytest.mark.parametrize("time", ["10.45", "10,45", "10:45.5", "10.45+02:00"])
def test_fraction_before_the_seconds_is_refused(time, create_directory):
    text = f"date;time;lat;lon\n2026-08-01;10:00:00,5;39.3;-121\n2026-08-01;{time};39.4;-121"
    with pytest.raises(InputError, match=r"anna.csv:3: time=.* is not in ISO 8601"):
        load_scenario(create_directory({"tracks/anna.csv": text}))


@pytest.fixture
def load_recorded_times(create_directory):
    def load(*times):
        points = "".join(
            f'\n<trkpt lat="39.3" lon="-121"><time>{time}</time></trkpt>' for time in times
        )
        files = {"anna.gpx": f"<gpx><trk><trkseg>{points}</trkseg></trk></gpx>"}
        return [point.time_s for point in load_scenario(create_directory(files)).nodes[1].track]

    return load


def test_recording_skips_a_point_from_an_unset_clock(load_recorded_times, caplog):
    assert load_recorded_times("1970-01-01", "2026-08-01T10:00", "2026-08-01T10:01") == [0, 60]
    assert "anna.gpx:2: skipped 1 point from a clock that was not set" in caplog.text


def test_recording_with_relative_times_is_read(load_recorded_times):
    assert load_recorded_times("1970-01-01T00:00", "1970-01-01T00:01") == [0, 60]


@pytest.mark.parametrize(
    ("old_times", "expected"),
    [
        (["2026-07-25T10:00"], ":2: the first point is 7.0 days older"),
        (["1980-01-06T00:00", "1980-01-06T00:01"], ":5: the point is 17,009 days after"),
    ],
)
def test_recording_with_an_old_start_is_refused(old_times, expected, load_recorded_times):
    with pytest.raises(InputError, match=expected):
        load_recorded_times(*old_times, "2026-08-01T10:00", "2026-08-01T10:01")


def test_recording_that_lies_after_the_run_gets_a_warning(load_recorded_times, caplog):
    load_recorded_times("2026-07-31T20:00", "2026-08-01T10:00", "2026-08-01T10:01")
    assert "only 1 of the recording's 3 points are within duration_s=4500" in caplog.text


@pytest.mark.parametrize(
    ("root_name", "link_targets", "expected"),
    [
        ("doc.kml", ["layer.kml"], ["hall", "ridge"]),
        ("main.kml", ["layer.kml"], ["hall", "ridge"]),
        ("doc.kml", [], ["hall"]),
    ],
)
def test_first_member_of_a_kmz_may_be_a_layer(tmp_path, root_name, link_targets, expected):
    with zipfile.ZipFile(tmp_path / "a.kmz", "w") as archive:
        archive.writestr("layer.kml", format_kml("ridge"))
        archive.writestr(root_name, format_kml("hall", *link_targets))
        archive.writestr("unused.kml", "not XML")
    assert [node.name for node in load_scenario(tmp_path / "a.kmz").nodes] == expected


@pytest.mark.parametrize("time", ["10-05", "10-05:30", "10+05", "10 -05"])
def test_offset_directly_after_the_hour_is_refused(time, create_directory):
    rows = f"name,date,time,latitude,longitude\ntruck,2026-08-01,{time},39.3,-121\n"
    with pytest.raises(InputError, match="is not in ISO 8601"):
        load_scenario(create_directory({"tracks.csv": rows}))


def test_title_between_two_tables_is_skipped_with_a_warning(tmp_path, caplog):
    rows = [HEADER, RADIO, [], ["Repeaters"], ["As of May"], [], HEADER, ["ridge", *RADIO[1:]]]
    for nodes in (
        load_csv_nodes(tmp_path, rows),
        load_workbook_nodes(tmp_path, create_workbook(rows)),
    ):
        assert [node.name for node in nodes] == ["anna", "ridge"]
    assert caplog.text.count("skipped 2 rows of a title") == 2


@pytest.mark.parametrize(
    "rows",
    [
        [["ben"], [], HEADER],
        [[], ["ben"]],
        [[], ["ben, handheld, 39.372, -121.02"], [], HEADER],
        [[], ["ben|handheld|39.372|-121.02"], [], HEADER],
        [[], ["ben"], ["cho", *RADIO[1:]], HEADER],
        [[], ["ben", "handheld"], HEADER],
    ],
)
def test_incomplete_row_is_no_title(tmp_path, rows):
    with pytest.raises(InputError, match="is empty"):
        load_csv_nodes(tmp_path, [HEADER, RADIO, *rows])


@pytest.mark.parametrize("title", ["Vehicles, as of August 1, 2026", "Engines, tenders, dozers"])
def test_title_between_tables_may_have_commas(load_nodes, title):
    nodes = load_nodes([HEADER, RADIO, [], [title], HEADER, ["ben", *RADIO[1:]]])
    assert [node.name for node in nodes] == ["anna", "ben"]


def test_header_cell_may_have_a_line_break(load_nodes):
    (node,) = load_nodes([[*HEADER, "Antenna height\n(ft)"], [*RADIO, 100]])
    assert node.antenna_height_m == pytest.approx(30.48)


def test_title_that_lists_the_columns_is_no_header(tmp_path):
    rows = [["Please fill in name, kind, latitude, longitude"], HEADER, RADIO]
    assert [node.name for node in load_csv_nodes(tmp_path, rows, ";")] == ["anna"]
    with pytest.raises(InputError):
        load_csv_nodes(tmp_path, [["name,lat,lon"], ["ben,39.3,-121"], HEADER, RADIO], ";")


@pytest.mark.parametrize("titles", [("Repeaters", "Portable"), ("Radios", "Repeaters")])
def test_kind_of_a_kml_folder_precedes_a_synonym_with_a_warning(tmp_path, caplog, titles):
    start_tags = "".join(f"<Folder><name>{title}</name>" for title in titles)
    (tmp_path / "a.kml").write_text(
        f"<kml>{start_tags}<Placemark><name>ridge</name><Point><coordinates>-121,39.3"
        "</coordinates></Point></Placemark></Folder></Folder></kml>"
    )
    assert [node.kind for node in load_scenario(tmp_path / "a.kml").nodes] == ["repeater"]
    assert "the folders name several kinds" in caplog.text


@pytest.mark.parametrize(
    "text",
    [
        'name,lat,lon,notes\nanna,39.3,-121,"\nben,39.4,-121,"\n',
        'name;notes;lat;lon\nanna; " ;39,3;-121\nben; ";39,4;-121\n',
        'notes,name,lat,lon\n",anna,39.3,-121\n","Lee, Ben",39.4,-121\n',
        'name,lat,lon,notes\nanna,39.3,-121,"spare\nben,39.4,-121,\ncho,39.5,-121,whip 12"\n',
        'name,lat,lon,notes,remarks,antenna_height_m\nanna,39.3,-121,",",12\n',
    ],
)
def test_ditto_marks_that_merge_fields_are_refused(text, tmp_path):
    (tmp_path / "a.csv").write_text(text)
    with pytest.raises(InputError, match=r":2: .*ditto mark"):
        load_scenario(tmp_path / "a.csv")


def test_ditto_marks_as_message_texts_are_refused(create_directory):
    text = 'time_s,sender,recipient,text\n5,anna,#all,go\n6,anna,#all,"\n7,anna,#all,"\n'
    with pytest.raises(InputError, match=r":3: .*ditto mark"):
        load_scenario(create_directory({"messages.csv": text}))


@pytest.mark.parametrize("note", ["spare,\nchannels 1, 2, 3 and 4\n", '"', ","])
def test_quoted_note_is_read(note, tmp_path):
    assert len(load_csv_nodes(tmp_path, [[*HEADER, "Notes"], [*RADIO, note]])) == 1


@pytest.mark.parametrize("row", ["600;quiet", "600 quiet", "600;quiet;", "600 partition anna"])
@pytest.mark.parametrize("header", ["time_s,action,nodes", "time_s,action,nodes,value"])
def test_event_with_another_delimiter_is_no_title(header, row, create_directory):
    events = f"{header}\n10,heal\n\n{row}\n{header}\n20,heal\n"
    with pytest.raises(InputError, match=":4: "):
        load_scenario(create_directory({"events.csv": events}))


@pytest.mark.parametrize("row", ["ben handheld 39 -121", "Ben Lee handheld 39.37 -121.02"])
def test_space_separated_row_is_no_title(row, load_nodes):
    with pytest.raises(InputError, match=":4: "):
        load_nodes([HEADER, RADIO, [], [row], HEADER])


@pytest.mark.parametrize(
    ("coordinate", "value", "number_format", "attribute", "expected"),
    [
        ("A2", 7, "000", "name", "007"),
        ("A2", 7, '000" E"', "name", "007 E"),
        ("E2", 30, "000", "antenna_height_m", 30),
        ("E2", 30, "0\N{PRIME}", "antenna_height_m", 9.14),
        ("D2", 121.02, "-0.0000", "longitude", -121.02),
        ("D2", -121.02, "0.00;0.00-", "longitude", -121.02),
        ("D2", -121.02, "0.0000\N{RING ABOVE}", "longitude", -121.02),
        ("D2", -121.02, "0.0000º", "longitude", -121.02),
        ("D2", 0, "0;-0;\N{EN DASH}??", "longitude", 0),
        ("D2", 121.02, "\N{MINUS SIGN}0.0000", "longitude", -121.02),
        ("D2", -121.02, "0.0000°;-0.0000°", "longitude", -121.02),
        ("D2", -121.02, '0.00"E";-0.00"W"', "longitude", -121.02),
    ],
)
def test_workbook_padding_and_unquoted_literals_are_read(
    coordinate, value, number_format, attribute, expected, tmp_path
):
    workbook = create_workbook([[*HEADER, "Antenna height (m)"], [*RADIO, 2]])
    workbook.active[coordinate] = value
    workbook.active[coordinate].number_format = number_format
    assert getattr(load_workbook_nodes(tmp_path, workbook)[0], attribute) == expected


@pytest.mark.parametrize("row", ["ben;handheld;39;-121", "ben handheld 39.37 -121.02"])
def test_row_in_one_cell_above_the_header_is_refused(row, load_nodes):
    with pytest.raises(InputError, match=":1: the row has data"):
        load_nodes([[row], HEADER, RADIO])


def test_space_separated_event_above_the_header_is_refused(create_directory):
    with pytest.raises(InputError, match=":1: the row has data"):
        load_scenario(create_directory({"events.csv": "600 quiet\ntime_s,action\n10,heal\n"}))


NODES_CSV = "name,kind,lat,lon\nanna,handheld,39.3,-121\n"
MESSAGES_CSV = "time_s,sender,recipient,text\n5,anna,#all,go\n"
EVENTS_CSV = "time_s,action,nodes,notes\n10,heal\n"


@pytest.mark.parametrize(
    ("file_name", "template", "title"),
    [
        ("nodes.csv", NODES_CSV + '\n"{}"\nname,kind,lat,lon\n', "Updated August 1, 2026"),
        ("nodes.csv", NODES_CSV + '\n"{}"\nname,kind,lat,lon\n', "Base camp (39.37 -121.02)"),
        ("nodes.csv", '"{}"\n' + NODES_CSV, "Millbrook Valley (39.37, -121.02)"),
        ("nodes.csv", '"{}"\n' + NODES_CSV, "Millbrook Valley (39.37N 121.02W)"),
        ("links.csv", "from,to,rssi\nridge,anna,-90\n\n{}\nfrom,to,rssi\n", "Measured August 2026"),
        ("messages.csv", MESSAGES_CSV + "\n{}\n" + MESSAGES_CSV, "2nd shift radio traffic"),
        ("events.csv", EVENTS_CSV + "\n{}\n" + EVENTS_CSV, "2026 exercise"),
        ("events.csv", EVENTS_CSV + "\n{}\n" + EVENTS_CSV, "2nd crash drill"),
    ],
)
def test_title_with_numbers_is_skipped(file_name, template, title, create_directory):
    directory = create_directory({file_name: template.format("North")})
    expected = load_scenario(directory)
    (directory / file_name).write_text(template.format(title))
    assert load_scenario(directory) == expected


@pytest.mark.parametrize("line", ["12, 14, 31, 32", "12,14,31,32", "12, E14, E31, E32"])
def test_message_with_a_list_on_its_second_line_is_read(line, create_directory):
    text = f"Engines to staging:\n{line}"
    directory = create_directory({"messages.csv": f'{MESSAGES_CSV}9,anna,#all,"{text}"\n'})
    assert load_scenario(directory).messages[-1].text == text


def test_event_note_with_a_year_on_its_second_line_is_read(create_directory):
    row = '600,crash,ridge,"Battery fails\n2025, as in the Creek fire"\n'
    assert len(load_scenario(create_directory({"events.csv": EVENTS_CSV + row})).events) == 2


@pytest.mark.parametrize("position", ["39.371º N,121.02º W", "n39.371,w121.02"])
def test_ditto_marks_after_compass_angles_are_refused(position, create_directory):
    text = f'name,lat,lon,notes\nanna,{position},"\nben,{position},"\n'
    with pytest.raises(InputError, match=r":2: .*ditto mark"):
        load_scenario(create_directory({"nodes.csv": text}) / "nodes.csv")


def test_space_separated_message_between_tables_is_refused(create_directory):
    text = f"{MESSAGES_CSV}\n9 anna #all stop\n{MESSAGES_CSV}"
    with pytest.raises(InputError, match=":4: "):
        load_scenario(create_directory({"messages.csv": text}))


SPACED_NODES_CSV = NODES_CSV + "Ben Lee,handheld,39.31,-121\n"
TABLES = {
    "events.csv": "time_s,action,nodes,value,notes\n10,heal\n",
    "messages.csv": MESSAGES_CSV,
    "links.csv": "from,to,rssi,blocked,notes\nanna,Ben Lee,-90\n",
    "tracks.csv": "name,time_s,lat,lon\nanna,5,39.3,-121\n",
}
TITLE_LAYOUTS = ["{title}\n{table}", "{table}\n{title}\n{table}"]


@pytest.mark.parametrize("layout", TITLE_LAYOUTS)
@pytest.mark.parametrize(
    ("file_name", "row"),
    [
        ("events.csv", "600 loss 0.3"),
        ("events.csv", '600 partition anna "Ben Lee"'),
        ("events.csv", "600 status Ben Lee on scene (north)"),
        ("messages.csv", "9 s Ben Lee anna pull back" + " now" * 40),
        ("links.csv", "Ben Lee anna -95 dBm"),
        ("links.csv", "anna ben lee yes"),
        ("tracks.csv", "Ben Lee 60 39.32 -121.01"),
    ],
)
def test_space_separated_row_with_node_names_is_refused(file_name, row, layout, create_directory):
    text = layout.format(title=row, table=TABLES[file_name])
    line_number = text.splitlines().index(row) + 1
    with pytest.raises(InputError, match=f"{file_name}:{line_number}: "):
        load_scenario(create_directory({"nodes.csv": SPACED_NODES_CSV, file_name: text}))


@pytest.mark.parametrize(
    ("file_name", "title"),
    [
        ("events.csv", "2026 crash drill"),
        ("events.csv", "2nd partition"),
        ("messages.csv", "2026 anna radio traffic"),
        ("messages.csv", "anna #all messages"),
        ("links.csv", "anna Ben Lee survey"),
        ("links.csv", "anna to Ben Lee 2026"),
        ("tracks.csv", "anna 2026"),
        ("tracks.csv", "anna 1 August 2026"),
        ("tracks.csv", "anna 2026-08-01 08:00 - 17:00"),
    ],
)
def test_title_with_node_names_above_the_header_is_skipped(file_name, title, create_directory):
    directory = create_directory({"nodes.csv": SPACED_NODES_CSV, file_name: TABLES[file_name]})
    expected = load_scenario(directory)
    (directory / file_name).write_text(f"{title}\n{TABLES[file_name]}")
    assert load_scenario(directory) == expected
