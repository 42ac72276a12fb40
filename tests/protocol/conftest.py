import random

import pytest

from cellmesh.protocol.provisioning import Enrolment, NodeKind, provision_network
from cellmesh.scenario.model import RadioConfig
from cellmesh.simulation.provisioning import create_radio_settings
from tests.support.protocol_stack import ProtocolStack, Timeline
from tests.support.small_mesh import start_mesh

__all__ = ["start_mesh"]


@pytest.fixture(scope="session")
def provisionings():
    """Return the nodes by name, for tests that use no channel. "dee" is not on the roster."""
    enrolments = [
        Enrolment("ana", NodeKind.HANDHELD, ("#all", "#crew"), True, 22),
        Enrolment("ben", NodeKind.HANDHELD, ("#all", "#crew"), True, 22),
        Enrolment("cho", NodeKind.HANDHELD, ("#all",), True, 22),
        Enrolment("ridge", NodeKind.REPEATER, (), True, 27),
        Enrolment("dee", NodeKind.HANDHELD, ("#all",), False, 22),
    ]
    radio = create_radio_settings(RadioConfig())
    nodes = provision_network(enrolments, radio, 45, -120, 20, random.Random(1))
    return {node.member.name: node for node in nodes}


@pytest.fixture(scope="session")
def network(provisionings):
    return provisionings["ana"].network


@pytest.fixture
def timeline():
    return Timeline()


@pytest.fixture
def ana(provisionings, timeline):
    return ProtocolStack(provisionings["ana"], timeline)


@pytest.fixture
def ben(provisionings, timeline):
    return ProtocolStack(provisionings["ben"], timeline)


@pytest.fixture
def cho(provisionings, timeline):
    return ProtocolStack(provisionings["cho"], timeline)


@pytest.fixture
def dee(provisionings, timeline):
    return ProtocolStack(provisionings["dee"], timeline)


@pytest.fixture
def ridge(provisionings, timeline):
    return ProtocolStack(provisionings["ridge"], timeline)
