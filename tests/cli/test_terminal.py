"""What the commands print for a terminal."""

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.cli.terminal import format_table


def test_columns_align_by_terminal_width():
    rows = [("NAME", "KIND"), ("消防隊", "vehicle"), ("Jose\u0301", "handheld")]
    assert format_table(rows) == "NAME    KIND\n消防隊  vehicle\nJose\u0301    handheld"


@pytest.mark.parametrize("arguments", [["--help"], ["gateway", "--help"]])
def test_command_list_truncates_no_description(arguments):
    result = CliRunner().invoke(main, arguments, terminal_width=78)
    assert result.exit_code == 0
    assert "..." not in result.output.partition("Commands:")[2]
