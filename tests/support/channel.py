"""Small channel layouts, in metres."""

from cellmesh.channel.medium import Medium
from cellmesh.scenario.geometry import METRES_PER_DEGREE
from cellmesh.scenario.model import ChannelConfig, Node, NodeKind, Scenario, Settings, Waypoint

DETERMINISTIC_CHANNEL = {
    "shadowing_db": 0,
    "fading_db": 0,
    "loss_probability": 0,
    "carrier_sense_miss_probability": 0,
}


def create_node(name, east_m, north_m=0, *, height_m=1.5, power_dbm=22, track=(), kind="handheld"):
    """Create a node near latitude 0, longitude 0. `track` holds (time_s, east_m, north_m)."""
    return Node(
        name,
        NodeKind(kind),
        north_m / METRES_PER_DEGREE,
        east_m / METRES_PER_DEGREE,
        height_m,
        power_dbm,
        ("#all",),
        track=tuple(
            Waypoint(time_s, north / METRES_PER_DEGREE, east / METRES_PER_DEGREE)
            for time_s, east, north in track
        ),
    )


def create_layout(nodes, seed=1, **channel):
    """Create a scenario with no random effect except those named in `channel`."""
    config = ChannelConfig(**DETERMINISTIC_CHANNEL | channel)
    return Scenario("layout", Settings(seed=seed, channel=config), tuple(nodes))


def create_listening_medium(scenario):
    medium = Medium(scenario)
    for node in range(len(scenario.nodes)):
        medium.set_listening(0, node, True)
    return medium
