"""What a planning result says about the ground that it assumes."""

from cellmesh.scenario.model import Scenario


def describe_ground(scenario: Scenario) -> str:
    terrain = scenario.settings.terrain
    return f"the terrain of {terrain.name}" if terrain else "flat ground"


def describe_uncertainty(scenario: Scenario) -> str:
    if scenario.settings.terrain:
        return (
            "Path loss is Longley-Rice's median, without trees or buildings. Behind a ridge,\n"
            "terrain models differ by 20 to 30 dB, so measure the links that matter."
        )
    return (
        "This assumes FLAT GROUND: no hill blocks a link, unless links.csv says so. In hills,\n"
        "most of these links may not exist. Add [terrain] elevation_file to scenario.toml."
    )
