import re

import pytest

from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario


def use_decimal_commas(text):
    return text.replace(",", ";").replace(".", ",")


def map_lines(text, convert_line):
    return "".join(convert_line(line) + "\n" for line in text.splitlines())


VARIANTS = {
    "byte order mark and CRLF": lambda text: "\ufeff" + text.replace("\n", "\r\n"),
    "CR": lambda text: text.replace("\n", "\r"),
    "semicolons and decimal commas": use_decimal_commas,
    "quoted decimal commas": lambda text: re.sub(r"(-?\d+)\.(\d+)", r'"\1,\2"', text),
    "tabs": lambda text: text.replace(",", "\t"),
    "separator hint": lambda text: "sep=;\n" + use_decimal_commas(text),
    "title rows": lambda text: 'Radios, by "name,,\n\nname,\n' + text,
    "blank rows": lambda text: text.replace("\n", "\n,,,\n\n"),
    "repeated header": lambda text: text + text.splitlines()[0],
    "padding": lambda text: text.replace(",", " , "),
    "column order": lambda text: map_lines(text, lambda line: ",".join(line.split(",")[::-1])),
    "empty margin columns": lambda text: map_lines(text, lambda line: f",{line},,"),
    "extra column": lambda text: map_lines(text, lambda line: f"{line},remark"),
    "header style": lambda text: text.replace("antenna_height_m", "Antenna height (m)"),
    "letter case": lambda text: re.sub("name|repeater|#all|yes", lambda m: m[0].upper(), text),
    "booleans": lambda text: text.replace(",yes", ",TRUE").replace(",no", ",FALSE"),
    "units": lambda text: text.replace("17.5,27", "17.5 m,27 dBm").replace("335", "335°"),
    "typographic minus": lambda text: text.replace(",-", ",\N{MINUS SIGN}"),
}


@pytest.mark.parametrize("variant", VARIANTS)
def test_saved_variant_equals_the_clean_file(variant, create_directory, nodes_csv):
    text = VARIANTS[variant](nodes_csv)
    assert text != nodes_csv
    expected = load_scenario(create_directory()).nodes
    assert load_scenario(create_directory({"nodes.csv": None, "Nodes.CSV": text})).nodes == expected


def load_message_times(create_directory, delimiter, cells):
    rows = ["time_s,sender,recipient,text", *(f"{{{i}}},anna,#all,x" for i in range(len(cells)))]
    text = "\n".join(rows).replace(",", delimiter).format(*(f'"{cell}"' for cell in cells))
    scenario = load_scenario(create_directory({"messages.csv": text}))
    return [message.time_s for message in scenario.messages]


@pytest.mark.parametrize(
    ("delimiter", "cells", "expected"),
    [
        (",", ["1.200"], [1.2]),
        (",", ["0.5", "1,200"], [0.5, 1200]),
        (";", ["0,5", "1.200"], [0.5, 1200]),
        (";", ["0,5", "1,200"], [0.5, 1.2]),
        (";", ["1 200", "1.200,5", "2e3"], [1200, 1200.5, 2000]),
    ],
)
def test_other_numbers_decide_the_decimal_mark(delimiter, cells, expected, create_directory):
    assert load_message_times(create_directory, delimiter, cells) == expected


@pytest.mark.parametrize(("delimiter", "cell"), [(";", "1.200"), (";", "1,200"), (",", "1,200")])
def test_ambiguous_number_is_refused(delimiter, cell, create_directory):
    with pytest.raises(InputError, match=r"messages.csv:3: .* is ambiguous: 1.2 or 1200"):
        load_message_times(create_directory, delimiter, ["5", cell])
