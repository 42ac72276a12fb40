import random

import pytest

from cellmesh.protocol.provisioning import Enrolment, NodeKind, RadioSettings, provision_network
from tests.support.small_mesh import start_mesh

__all__ = ["network", "start_mesh"]


@pytest.fixture(scope="session")
def network():
    """Return a network for tests that use no radio."""
    enrolments = [
        Enrolment(name, NodeKind.HANDHELD, ("#all", "#crew"), True, 22) for name in ("ana", "ben")
    ]
    radio = RadioSettings((), 0, -131.5, 0, 0)
    return provision_network(enrolments, radio, 45, -120, 20, random.Random(1))[0].network
