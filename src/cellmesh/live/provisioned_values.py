"""Nodes are provisioned once, so a later edit of what they were given could not take effect."""

from collections.abc import Iterator
from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.live.keys import MeshKeys
from cellmesh.scenario.model import Scenario
from cellmesh.simulation.provisioning import PROTOCOL_KINDS

MAX_LISTED_EDIT_COUNT = 10


def _iterate_edits(directory: Path, scenario: Scenario, keys: MeshKeys) -> Iterator[str]:
    provisioned_m = keys.network.position_tolerance_m
    if (tolerance_m := scenario.settings.workload.position_tolerance_m) != provisioned_m:
        yield (
            f"{directory / 'scenario.toml'}: position_tolerance_m was edited "
            f"from {provisioned_m:g} to {tolerance_m:g}"
        )
    for address, node in enumerate(scenario.nodes):
        node_keys = keys.nodes[address]
        member = node_keys.member
        for column, provisioned, current in (
            ("kind", member.kind.value, PROTOCOL_KINDS[node.kind].value),
            ("channels", " ".join(sorted(member.channels)), " ".join(sorted(node.channels))),
            ("tx_power_dbm", node_keys.max_tx_power_dbm, node.tx_power_dbm),
            (
                "on_roster",
                "yes" if address in keys.network.roster else "no",
                "yes" if node.on_roster else "no",
            ),
        ):
            if provisioned != current:
                yield (
                    f"{directory / 'nodes.csv'}: {column} of {node.name!r} was edited "
                    f"from {provisioned!r} to {current!r}"
                )


def refuse_edited_values(directory: Path, scenario: Scenario, keys: MeshKeys) -> None:
    """`scenario` is the copy in `directory`, and has the nodes of `keys` in their order."""
    if edits := list(_iterate_edits(directory, scenario, keys)):
        if len(edits) > MAX_LISTED_EDIT_COUNT:
            edits[MAX_LISTED_EDIT_COUNT:] = [f"and {len(edits) - MAX_LISTED_EDIT_COUNT} more edits"]
        advice = (
            "the nodes were provisioned with the earlier values, which cannot be changed; "
            "restore them, or start the edited scenario with a new --data-directory"
        )
        raise InputError("\n".join([*edits, advice]))
