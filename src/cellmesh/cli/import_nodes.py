"""`cellmesh import`: convert node lists to a scenario directory that can be edited."""

from collections import Counter
from pathlib import Path

import click

from cellmesh.scenario.model import NodeKind, Scenario, Settings


@click.command("import")
@click.argument("paths", metavar="FILE...", nargs=-1, required=True, type=Path)
@click.option(
    "--output", "output_directory", required=True, type=Path, help="A new or empty directory."
)
@click.option(
    "--kind",
    type=click.Choice([kind.value for kind in NodeKind]),
    help="The kind of the nodes for which a file states none.",
)
def import_command(paths: tuple[Path, ...], output_directory: Path, kind: str | None) -> None:
    """Convert node lists to a scenario directory.

    A FILE is a spreadsheet (.csv, .xlsx), a map (.geojson, .gpx, .kml, .kmz), the saved output of
    `meshtastic --nodes` or `meshtastic --info`, an export of the Meshtastic Android app, or
    MeshCore's contacts (.json).
    A node that is in several files is taken from the first.
    """
    from cellmesh.scenario.node_file import merge_node_lists
    from cellmesh.scenario.writing import write_scenario

    nodes = merge_node_lists(paths, NodeKind(kind) if kind else None)
    settings = Settings()
    scenario = Scenario(output_directory.name, settings, tuple(nodes))
    write_scenario(scenario.pin_grid_origin(), output_directory)
    kind_counts = Counter(node.kind for node in nodes)
    click.echo(
        f"Wrote {output_directory}: "
        + ", ".join(f"{each} {kind_counts[each]}" for each in NodeKind if kind_counts[each])
        + "\nCheck the kinds and heights in nodes.csv, and the modem setting in scenario.toml: "
        f"{settings.radio.frequency_mhz} MHz, SF{settings.radio.spreading_factor}, "
        f"{settings.radio.bandwidth_khz} kHz."
    )
