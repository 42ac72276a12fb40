import pytest

from cellmesh.client.model import Telemetry
from tests.support.browser import launch_browser
from tests.support.stub_node import StubNode, create_view


@pytest.fixture
def stub_node(tmp_path):
    views = [
        create_view(0, "base", channels=("#all", "#command")),
        create_view(1, "ana", position=(39.41, -121.02), channels=("#all", "#crew-07")),
        create_view(2, "ben", position=(-33.9, 151.2), fix_age_s=3000, status="en route"),
        create_view(3, "ridge", kind="repeater", channels=(), telemetry=Telemetry(0, -5)),
    ]
    with StubNode(tmp_path / "mesh", views) as node:
        yield node


@pytest.fixture(scope="module")
def browser():
    with launch_browser() as browser:
        yield browser
