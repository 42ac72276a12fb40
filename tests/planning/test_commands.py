"""`cellmesh compare` and `cellmesh capacity`, on real but tiny simulations."""

import json
import subprocess
import sys

import pytest

PNG_SIGNATURE = b"\x89PNG"


def run_cellmesh(*arguments):
    command = [sys.executable, "-m", "cellmesh", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def read_results(directory):
    return json.loads((directory / "results.json").read_text())


def test_compare_writes_a_table_a_chart_and_cases_that_run_repeats(tmp_path):
    scenario = tmp_path / "price $5_$"  # Invalid as matplotlib's mathtext.
    generator_options = ["--radios", 8, "--repeaters", 6, "--messages-per-hour", 200]
    run_cellmesh("generate", scenario, *generator_options, "--duration-s", 500, "--warmup-s", 360)
    output_directory = tmp_path / "comparison"
    selection = ["--protocol", "cells", "--protocol", "flood-repeaters"]
    selection += ["--variant", "30s", "--variant", "texts-5-routers"]
    process = run_cellmesh(
        "compare", scenario, *selection, "--output", output_directory, "--jobs", 2
    )

    assert process.returncode == 0, process.stderr
    assert (output_directory / "table.txt").read_text() in process.stdout
    assert "\ncells " in process.stdout
    assert "\nflood-repeaters, best" in process.stdout
    assert (output_directory / "chart.png").read_bytes().startswith(PNG_SIGNATURE)
    cases = read_results(output_directory)["cases"]
    assert [case["variant"] for case in cases] == ["default", "30s", "texts-5-routers"]
    case = cases[-1]
    assert case["safety_violation_count"] > 0  # Reported, without failing the command.
    assert len(case["options"]["routers"].split(",")) == 5

    options = [f"--option={key}={value}" for key, value in case["options"].items()]
    run_options = ["--in-process", "--protocol", case["protocol"], "--output", tmp_path / "run"]
    run_cellmesh("run", scenario, *run_options, *options)
    summary = json.loads((tmp_path / "run" / "summary.json").read_text())
    assert summary["history_sha256"] == case["history_sha256"]


def test_capacity_reports_the_largest_size_within_the_limits(tmp_path):
    options = ["--radios", "4,3", "--seeds", 1, "--duration", 1200, "--jobs", 2]
    process = run_cellmesh("capacity", "--protocol", "cells", *options, "--output", tmp_path)

    assert process.returncode == 0, process.stderr
    assert "cells: 4 (the largest size tried)" in process.stdout
    assert read_results(tmp_path)["capacity"] == {"cells": 4}
    assert (tmp_path / "chart.png").read_bytes().startswith(PNG_SIGNATURE)


@pytest.mark.parametrize(
    ("option", "unit", "expected_node_counts"),
    [("--radio-factors", "radios", [3, 6]), ("--message-factors", "messages", [3, 3])],
)
def test_capacity_of_a_scenario_counts_radios_out_of_range(
    tmp_path, option, unit, expected_node_counts
):
    (tmp_path / "nodes.csv").write_text(
        "name,kind,lat,lon\na,base,39,-121\nb,truck,39.001,-121\nfar,truck,39.9,-121"
    )
    (tmp_path / "messages.csv").write_text("time_s,sender,recipient,text\n600,a,#all,go")
    options = [option, "1,2", "--seeds", 1, "--duration", 800, "--jobs", 2]
    process = run_cellmesh("capacity", tmp_path, *options, "--output", tmp_path / "out")

    assert process.returncode == 0, process.stderr
    header, first_row = (line.split() for line in process.stdout.splitlines()[1:3])
    assert (header[1], header[3], first_row[3]) == (unit.upper(), "DELIVERED", "50.0%")
    assert "yes" not in first_row
    results = read_results(tmp_path / "out")
    assert results["delivery_capacity"] == {"cells": 0}
    assert [case["node_count"] for case in results["cases"]] == expected_node_counts
    assert [case["sent_message_count"] for case in results["cases"]] == [1, 2]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["compare", "no-such-scenario"], "no-such-scenario"),
        (["compare", "crew"], "not empty"),
        (["compare", "crew", "--variant", "fast"], "variant='fast' is not one of default, 60s"),
        (["capacity", "--radios", "10,x"], "'10,x' is not a comma-separated list"),
        (["capacity", "--radios", "10,1000"], "radio_count=1000"),
        (["capacity", "--duration", "0"], "duration_s=0"),
        (["capacity", "--radio-factors", "2"], "need a SCENARIO"),
        (["capacity", "crew", "--radios", "20"], "and not --radios"),
        (["capacity", "crew", "--radio-factors", "1,50"], "1,502 nodes; the limit is 1,024"),
    ],
)
def test_bad_input_is_refused_before_any_run(tmp_path, arguments, expected_message):
    (tmp_path / "table.txt").write_text("earlier")
    process = run_cellmesh(*arguments, "--output", tmp_path)
    assert process.returncode == 2
    assert expected_message in process.stderr
    assert (tmp_path / "table.txt").read_text() == "earlier"
