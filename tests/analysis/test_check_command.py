import json
import time

import pytest
from click.testing import CliRunner

from cellmesh.analysis.checker import check_run
from cellmesh.cli.main import main


def run_check(output_directory):
    return CliRunner().invoke(main, ["check", str(output_directory)], catch_exceptions=False)


def test_repeated_check_writes_the_same_summary(history):
    history.deliver(1, 503, history.send(0, 500, "node-1"))
    history.finalize()
    expected = check_run(history.output_directory, started_at=time.monotonic() - 100).summary
    result = run_check(history.output_directory)
    assert result.exit_code == 0
    assert "half within 3 s, 99% within 3 s" in result.output
    assert "Promises: 3 not tested, 2 kept." in result.output
    assert json.loads((history.output_directory / "summary.json").read_text()) == expected


@pytest.mark.parametrize(("promises_enforced", "expected_status"), [(True, 1), (False, 0)])
def test_violation_is_printed_and_fails_unless_it_is_a_baseline(
    history, promises_enforced, expected_status
):
    message = history.send(0, 500)
    history.deliver(1, 503, message, message)
    history.finalize(promises_enforced=promises_enforced)
    result = run_check(history.output_directory)
    assert result.exit_code == expected_status
    assert "503.000 s message_duplicated at node-1, owner node-0" in result.output


def flip_byte(content):
    return content[:60] + bytes([content[60] ^ 1]) + content[61:]


@pytest.mark.parametrize(
    ("path", "change_content", "expected_text"),
    [
        ("history/manifest.json", None, "output directory of a finished run"),
        ("history/manifest.json", lambda content: content[:-5], "manifest.json"),
        ("history/manifest.json", lambda _: b'{"format_version": 4}', "format_version=4"),
        ("history/frames.parquet", None, "frames.parquet"),
        ("history/events.parquet", lambda content: content[:-100], "events.parquet"),
        ("history/copies/00.parquet", flip_byte, "00.parquet"),
        ("history/copies/00.parquet", None, "00.parquet"),
        ("scenario/nodes.csv", None, "nodes.csv"),
        ("scenario/nodes.csv", lambda c: b"".join(c.splitlines(True)[:-1]), "node_count=2"),
    ],
)
def test_damaged_output_is_an_input_error(history, path, change_content, expected_text):
    history.show(1, 11, history.write(0, 10, "value"))
    history.finalize()
    path = history.output_directory / path
    if change_content:
        path.write_bytes(change_content(path.read_bytes()))
    else:
        path.unlink()
    result = run_check(history.output_directory)
    assert result.exit_code == 2
    assert expected_text in result.output
    assert not (history.output_directory / "summary.json").exists()


def test_interrupted_run_yields_no_figures(history):
    history.finalize(is_complete=False)
    result = run_check(history.output_directory)
    assert result.exit_code == 2
    assert "interrupted" in result.output
