"""Generated valleys under the cells protocol, and the frames that they put on the air."""

import statistics
from dataclasses import replace
from typing import NamedTuple

from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.wire.bits import BitWriter
from cellmesh.protocol.wire.crypto import decrypt_data, encrypt_data
from cellmesh.protocol.wire.frame_codec import Author, decode_body, encode_content
from cellmesh.protocol.wire.header_codec import encode_header
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.scenario.model import NodeKind
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

SETTLING_TIME_S = 480
ASSOCIATED_DATA = b"\3"


def generate_valley(radio_count=80, repeater_count=7, duration_s=900, **radio_settings):
    """Return a valley without faults, in which every node is on the roster."""
    scenario = generate_scenario(
        GeneratorSettings(
            radio_count,
            repeater_count=repeater_count,
            messages_per_hour=120,
            warmup_s=SETTLING_TIME_S,
            duration_s=duration_s,
        )
    )
    radio = replace(scenario.settings.radio, **radio_settings)
    return replace(
        scenario,
        settings=replace(scenario.settings, radio=radio),
        nodes=tuple(replace(node, on_roster=True) for node in scenario.nodes),
        events=(),
    )


def start_valley(scenario, output_directory=None, settling_time_s=SETTLING_TIME_S, **options):
    mesh = Simulation(RunSetup(scenario, "cells", options), output_directory)
    mesh.advance(settling_time_s)
    return mesh


def start_rounds(scenario, settling_time_s=300):
    mesh = start_valley(scenario, settling_time_s=settling_time_s)
    assert get_scheduled_share(mesh) > 0.9
    return mesh


def list_nodes(mesh, is_repeater):
    nodes = mesh.setup.scenario.nodes
    return [i for i, node in enumerate(nodes) if (node.kind is NodeKind.REPEATER) == is_repeater]


def get_node_state(node):
    """Return the `NodeState` of a `CellNode`, for what the node interface does not show."""
    return node._state


def list_running_states(mesh):
    hosts = map(mesh.get_host, range(len(mesh.provisionings)))
    return [get_node_state(host.node) for host in hosts if host.node is not None]


def find_root(mesh):
    """Return the root that most running nodes follow."""
    return statistics.mode(state.router.root for state in list_running_states(mesh))


def get_scheduled_share(mesh):
    """Return the share of the running nodes that follow rounds."""
    return statistics.fmean(state.schedule is not None for state in list_running_states(mesh))


def get_author(address, session_id, counter):
    return Author(address, session_id, counter // 30)


def decrypt_frame(network, payload):
    """Return (address, session id, counter, body)."""
    address, counter = divmod(int.from_bytes(payload[:4]), 1 << 22)
    nonce = address, int.from_bytes(payload[4:8]), counter
    return *nonce, decrypt_data(network.key, *nonce, payload[8:], ASSOCIATED_DATA)


def decode_frame(network, payload):
    *nonce, body = decrypt_frame(network, payload)
    return decode_body(network, get_author(*nonce), body)


class Sender(NamedTuple):
    """Seals frames as docs/wire-format.md specifies, without an `Envelope`."""

    network: Network
    address: int
    session_id: int
    epoch: int

    def encode_body(self, counter, header, content):
        writer, author = BitWriter(), get_author(self.address, self.session_id, counter)
        writer.write_unsigned(self.epoch, 1)
        writer.append_writer(encode_header(self.network, header))
        if header.role.is_downlink:
            writer.write_bits(0, -writer.size_bits % 8)
            author = None
        writer.append_writer(encode_content(self.network, content, author))
        return writer.to_bytes()

    def seal_body(self, counter, body):
        envelope = (self.address << 22 | counter).to_bytes(4) + self.session_id.to_bytes(4)
        return envelope + encrypt_data(
            self.network.key, self.address, self.session_id, counter, body, ASSOCIATED_DATA
        )

    def seal_frame(self, counter, header, content):
        return self.seal_body(counter, self.encode_body(counter, header, content))
