import random

import pytest

from cellmesh.protocol.provisioning import Enrolment, NodeKind, RadioSettings, provision_network
from tests.support.small_mesh import start_mesh

__all__ = ["network", "provisionings", "start_mesh"]

RADIO_NAMES = ("ana", "ben")


@pytest.fixture(scope="session")
def provisionings():
    """Return two radios and three repeaters, for tests that use no channel."""
    enrolments = [
        *(Enrolment(name, NodeKind.HANDHELD, ("#all", "#crew"), True, 22) for name in RADIO_NAMES),
        *(Enrolment(f"repeater-{index}", NodeKind.REPEATER, (), True, 27) for index in range(3)),
    ]
    airtime_us = tuple(166_000 + 7500 * size_bytes for size_bytes in range(256))
    radio = RadioSettings(airtime_us, 8192, -131.5, 1000, 16_384)
    return provision_network(enrolments, radio, 45, -120, 20, random.Random(1))


@pytest.fixture(scope="session")
def network(provisionings):
    return provisionings[0].network
