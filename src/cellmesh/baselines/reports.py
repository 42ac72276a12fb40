"""When a flooding node broadcasts its position, telemetry and identity."""

import math

from cellmesh.baselines.options import FloodingOptions
from cellmesh.baselines.transmitter import SECOND_US
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.values import CellCopy, CellKind, unpack_position
from cellmesh.scenario.geometry import METRES_PER_DEGREE

IDENTITY_INTERVAL_S = 3 * 3600
MAX_FIRST_POSITION_DELAY_S = 300
MAX_WALK_IN_IDENTITY_DELAY_S = 30
SCALING_THRESHOLD_NODE_COUNT = 40
# A report goes out with the write that precedes its due time by less than this, so that an interval
# equal to the write period does not skip every second write.
DUE_TIME_TOLERANCE_US = SECOND_US


def measure_distance_m(position: int, other_position: int) -> float:
    """Return the equirectangular distance between two packed positions."""
    latitude, longitude = unpack_position(position)
    other_latitude, other_longitude = unpack_position(other_position)
    east_degrees = (longitude - other_longitude) * math.cos(math.radians(latitude))
    return METRES_PER_DEGREE * math.hypot(latitude - other_latitude, east_degrees)


class ReportSchedule:
    """Periodic reports with Meshtastic's interval scaling and smart position.

    The first reports have a random phase, as in a mesh that has been running for a long time.
    """

    def __init__(self, context: BootContext, options: FloodingOptions) -> None:
        network, member = context.provisioning.network, context.provisioning.member
        self._options = options
        self._intervals_s = {
            CellKind.POSITION: options.position_interval_s,
            CellKind.TELEMETRY: options.telemetry_interval_s,
            CellKind.IDENTITY: IDENTITY_INTERVAL_S,
        }
        first_delays_s = self._intervals_s | {
            CellKind.POSITION: min(options.position_interval_s, MAX_FIRST_POSITION_DELAY_S)
        }
        if member.address not in network.roster:
            first_delays_s[CellKind.IDENTITY] = MAX_WALK_IN_IDENTITY_DELAY_S
        self._first_due_us = {
            kind: round(context.rng.uniform(0, delay_s) * SECOND_US)
            for kind, delay_s in first_delays_s.items()
        }
        self._last_reports: dict[int, tuple[int, CellCopy]] = {}
        is_scaled = options.interval_scaling and not options.is_router(member)
        # The firmware's slope, 2^SF / (100 * bandwidth in kHz), is the symbol time over 100 ms.
        self._scaling_slope = network.radio.symbol_us / 100_000 if is_scaled else 0

    def is_due(self, now_us: int, copy: CellCopy, online_count: int) -> bool:
        kind = CellKind(copy.kind)
        if kind not in self._last_reports:
            return now_us >= self._first_due_us[kind]
        reported_us, reported_copy = self._last_reports[kind]
        elapsed_s = (now_us - reported_us + DUE_TIME_TOLERANCE_US) / SECOND_US
        scale = 1 + max(0, online_count - SCALING_THRESHOLD_NODE_COUNT) * self._scaling_slope
        return elapsed_s >= self._intervals_s[kind] * scale or (
            kind is CellKind.POSITION
            and elapsed_s >= self._options.smart_interval_s
            and measure_distance_m(int(copy.value), int(reported_copy.value))
            > self._options.smart_distance_m
        )

    def record_report(self, now_us: int, copy: CellCopy) -> None:
        self._last_reports[copy.kind] = now_us, copy
