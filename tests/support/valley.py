"""Generated valleys under the cells protocol, and the frames that they put on the air."""

import statistics
import struct
from dataclasses import replace
from typing import NamedTuple

from cellmesh.protocol.wire.bits import BitWriter
from cellmesh.protocol.wire.crypto import encrypt_data
from cellmesh.protocol.wire.frames import FrameType
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.scenario.model import NodeKind
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

SETTLING_TIME_S = 480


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


def list_nodes(mesh, is_repeater):
    nodes = mesh.setup.scenario.nodes
    return [i for i, node in enumerate(nodes) if (node.kind is NodeKind.REPEATER) == is_repeater]


def get_node_state(node):
    """Return the `NodeState` of a `CellNode`, for what the node interface does not show."""
    return node._state


def find_sequencer(mesh):
    """Return the sequencer of the log that most running nodes follow."""
    hosts = map(mesh.get_host, range(len(mesh.provisionings)))
    logs = [get_node_state(host.node).follower.log for host in hosts if host.node is not None]
    return statistics.mode(log.newest_header.sequencer for log in logs if log is not None)


def get_frame_type(payload):
    return FrameType(payload[0] >> 4 & 7)


class Sender(NamedTuple):
    """Seals frames with long headers as docs/wire-format.md specifies, without an `Envelope`."""

    key: bytes
    address: int
    session_id: int
    epoch: int

    def seal_frame(self, frame_type, counter, body, report_base=None):
        fields = ((8 | frame_type) << 10 | self.address) << 26 | counter
        header = (fields << 32 | self.session_id).to_bytes(9)
        associated = header
        if report_base is not None:
            associated += struct.pack(">I6q", report_base.session_id, *report_base.order)
        epoch = BitWriter()
        epoch.write_unsigned(self.epoch, 7)
        plaintext = epoch.to_bytes() + body
        return header + encrypt_data(
            self.key, self.address, self.session_id, counter, plaintext, associated
        )
