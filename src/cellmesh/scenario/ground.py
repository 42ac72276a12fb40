"""What a result says about the ground that it assumes."""

from cellmesh.scenario.model import Scenario


def describe_ground(scenario: Scenario) -> str:
    terrain = scenario.settings.terrain
    return f"the terrain of {terrain.name}" if terrain else "flat ground"


def describe_ground_caveat(scenario: Scenario) -> str:
    """Return the caveat that belongs beside every verdict, or "" if no link is modelled."""
    node_count = len(scenario.nodes)
    if len(scenario.links) == node_count * (node_count - 1) // 2:
        return ""
    if scenario.settings.terrain:
        return (
            "Path loss is Longley-Rice's median, without trees or buildings. Behind a ridge, "
            "terrain models differ by 20 to 30 dB, so measure the links that matter."
        )
    scope = " for each pair of nodes that links.csv does not list" if scenario.links else ""
    return (
        f"This assumes flat ground{scope}. "
        "Real hills block links that are counted here, so coverage may be much worse. "
        "For hills, set [terrain] elevation_file in scenario.toml."
    )
