"""What the scheduler and a node exchange in virtual time, as objects or over a socket."""

from enum import IntEnum

import msgspec

from cellmesh.node.writes import Write
from cellmesh.protocol.effects import Transmission
from cellmesh.scenario.model import Action


class NodeAction(msgspec.Struct, frozen=True, array_like=True, tag=True):
    action: Action
    value: float | None = None


class RadioOperation(IntEnum):
    POWER_OFF = 0  # Also cuts off a frame in progress.
    STOP_LISTENING = 1
    START_LISTENING = 2
    TRANSMIT = 3
    SENSE_CARRIER = 4  # Its time is the end of the carrier sense.


Reception = tuple[int, int, bytes, int]
"""(end_us, frame_id, payload, rssi_dbm)"""

Command = tuple[int, Write | NodeAction]
"""(time_us, what the workload does to the node)"""

CarrierSenseResult = tuple[int, bool]
"""(end_us, is_busy)"""

RadioRequest = tuple[int, RadioOperation, Transmission | None]
"""(time_us, operation, the transmission if there is one)"""


class Grant(msgspec.Struct, array_like=True, gc=False):
    """Permission to run everything before `horizon_us`, with the inputs since the last grant.

    No reception is later than a command or the carrier sense result. The receiver is locked on a
    frame before `lock_horizon_us`, so the node may run on until then, or until it uses its radio.
    """

    horizon_us: int
    receptions: list[Reception]
    commands: list[Command]
    carrier_sense_result: CarrierSenseResult | None
    lock_horizon_us: int = 0


class Report(msgspec.Struct, array_like=True, gc=False):
    """The answer to a grant.

    Without a new command or carrier sense result, the node uses its radio no earlier than
    `wake_us`, nor than the end of its next reception plus `reaction_delay_us`.
    """

    wake_us: int
    reaction_delay_us: int
    radio_requests: list[RadioRequest]
