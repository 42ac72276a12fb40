"""A subscription has only the object types that released clients decode."""

from typing import get_args

import msgspec

from cellmesh.cli.client_text import format_change
from cellmesh.client.model import Change
from cellmesh.live import views
from cellmesh.protocol.values import CellCopy, CellKind
from tests.support.stub_node import create_view, remove_cells

RELEASED_TAGS = {"node", "message", "gap", "sent_message", "cell_write"}


def test_stream_has_only_released_object_types():
    assert {each.__struct_config__.tag for each in get_args(Change)} == RELEASED_TAGS


def test_late_cells_are_an_added_field_of_the_gone_view():
    gone_view = remove_cells(create_view(1, "ana"), "gone", 1)
    view = views.add_late_cells(gone_view, [CellCopy(1, CellKind.STATUS, 1, 1, 2, "need help")])
    fields = msgspec.to_builtins(view)
    assert fields.pop("late_cells")["status"]["value"] == "need help"
    assert fields == msgspec.to_builtins(gone_view)
    line = format_change(msgspec.json.decode(msgspec.json.encode(view), type=Change))
    assert "need help" in line
    assert line.endswith("(arrived after the gone report)")
