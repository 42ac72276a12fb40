"""Radios that are provisioned after the creation of a mesh.

`mesh.json` alone lists them, and their keys are derived, so one atomic write adds one.
"""

import hashlib
from dataclasses import replace

from cellmesh.client.directory import AddedRadio
from cellmesh.client.requests import ProvisionRadio
from cellmesh.errors import InputError
from cellmesh.live.keys import NodeKeys
from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Enrolment, create_member
from cellmesh.protocol.values import WriteRefusedError, validate_position
from cellmesh.scenario import limits
from cellmesh.scenario.elevation_file import validate_terrain
from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.model import (
    BROADCAST_CHANNEL,
    DEFAULT_ANTENNA_HEIGHTS_M,
    DEFAULT_TX_POWERS_DBM,
    Node,
    NodeKind,
    Scenario,
)
from cellmesh.scenario.roster_values import parse_roster_channels, parse_roster_name
from cellmesh.simulation.provisioning import PROTOCOL_KINDS


def parse_added_radio(request: ProvisionRadio, scenario: Scenario) -> AddedRadio:
    if max(len(scenario.nodes), request.min_address) >= MAX_NODE_COUNT:
        raise InputError(f"the mesh has max_node_count={MAX_NODE_COUNT} nodes")
    coordinates = (request.position.latitude, request.position.longitude)
    try:
        validate_position(*coordinates)
    except WriteRefusedError as error:
        raise InputError(str(error)) from error
    distance_m = compute_distance_m(coordinates, scenario.reference_point)
    if distance_m > limits.MAX_DISTANCE_FROM_CENTRE_M:
        raise InputError(
            f"the position {coordinates} is {distance_m / 1000:.0f} km from the centre of the "
            f"mesh; the limit is {limits.MAX_DISTANCE_FROM_CENTRE_M // 1000} km"
        )
    default_channels = () if request.kind == "repeater" else (BROADCAST_CHANNEL,)
    radio = AddedRadio(
        parse_roster_name(request.name),
        request.kind,
        *coordinates,
        default_channels if request.channels is None else parse_roster_channels(request.channels),
    )
    validate_terrain(replace(scenario, nodes=(*scenario.nodes, create_node(radio))), ())
    return radio


def create_node(radio: AddedRadio) -> Node:
    """It is not on the provisioned roster, from which every node derives the slot grid."""
    kind = NodeKind(radio.kind)
    return Node(
        radio.name,
        kind,
        radio.latitude,
        radio.longitude,
        DEFAULT_ANTENNA_HEIGHTS_M[kind],
        DEFAULT_TX_POWERS_DBM[kind],
        radio.channels,
        on_roster=False,
    )


def derive_node_keys(administrator_key: bytes, address: int, node: Node) -> NodeKeys:
    identity = f"{address}/{node.name}".encode()
    private_key = hashlib.blake2s(identity, key=administrator_key, person=b"radio").digest()
    enrolment = Enrolment(
        node.name, PROTOCOL_KINDS[node.kind], node.channels, False, node.tx_power_dbm
    )
    return NodeKeys(create_member(address, enrolment, private_key), private_key, node.tx_power_dbm)
