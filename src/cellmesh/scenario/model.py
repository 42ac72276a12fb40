"""A validated scenario in memory. Nodes are referred to by index: their row in `nodes.csv`.

Times are seconds, as in the files. `to_microseconds` converts them to simulated time.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from enum import StrEnum
from functools import cached_property
from typing import NamedTuple

from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.sub_bands import find_sub_band

FINAL_QUIET_S = 300
BOOT_WINDOW_S = 60
SHUTDOWN_TIMEOUT_S = 30
COVERAGE_SEED_COUNT = 5  # The consecutive seeds whose shadowing a coverage figure combines.
MAX_GRID_ORIGIN_DISTANCE_M = 100_000  # From the nearest node. Distances then err by about 1%.
BROADCAST_CHANNEL = "#all"
DERIVED = math.nan  # The default of a setting that follows from other settings.

# An SX1262 at SF11 and 250 kHz. Each spreading factor lowers the required SNR by 2.5 dB, and the
# noise power is proportional to the bandwidth.
REFERENCE_SENSITIVITY_DBM = -131.5
REFERENCE_REQUIRED_SNR_DB = -17.5
SPREADING_FACTOR_GAIN_DB = 2.5


def to_microseconds(time_s: float) -> int:
    return round(time_s * 1_000_000)


class NodeKind(StrEnum):
    HANDHELD = "handheld"
    VEHICLE = "vehicle"
    BASE = "base"  # A radio that does not move. The protocol treats it as a handheld.
    REPEATER = "repeater"


DEFAULT_ANTENNA_HEIGHTS_M = {
    NodeKind.HANDHELD: 1.5,
    NodeKind.VEHICLE: 2.5,
    NodeKind.BASE: 5.0,
    NodeKind.REPEATER: 15.0,
}
DEFAULT_TX_POWERS_DBM = dict.fromkeys(NodeKind, 22) | {NodeKind.REPEATER: 27}


class Action(StrEnum):
    CRASH = "crash"
    SHUTDOWN = "shutdown"
    START = "start"
    PAUSE = "pause"
    RESUME = "resume"
    WIPE = "wipe"
    SNAPSHOT = "snapshot"
    RESTORE = "restore"
    PARTITION = "partition"
    HEAL = "heal"
    CLOCK_STEP = "clock_step"
    CLOCK_UNSET = "clock_unset"
    LOSS = "loss"
    STATUS = "status"
    QUIET = "quiet"
    ACTIVE = "active"
    ROSTER_ADD = "roster_add"
    ROSTER_NAME = "roster_name"
    ROSTER_CHANNELS = "roster_channels"
    ROSTER_REVOKE = "roster_revoke"


# The first of such an event's nodes takes the change from the administrator. The last is changed.
ROSTER_ACTIONS = frozenset(action for action in Action if action.startswith("roster_"))


@dataclass(frozen=True, slots=True)
class RadioConfig:
    """Derived values are set at construction, so `replace` keeps them unless given `DERIVED`."""

    frequency_mhz: float = 915
    spreading_factor: int = 11
    bandwidth_khz: float = 250
    coding_rate: int = 5  # The denominator of 4/5 to 4/8.
    preamble_symbols: int = 8
    sensitivity_dbm: float = DERIVED
    max_duty_cycle: float = DERIVED  # The limit on a node's share of any hour on the air.

    def __post_init__(self) -> None:
        for name, value in self.derive_defaults().items():
            if math.isnan(getattr(self, name)):
                object.__setattr__(self, name, value)

    @property
    def required_snr_db(self) -> float:
        return REFERENCE_REQUIRED_SNR_DB - SPREADING_FACTOR_GAIN_DB * (self.spreading_factor - 11)

    @property
    def noise_floor_dbm(self) -> float:
        return self.sensitivity_dbm - self.required_snr_db

    def derive_defaults(self) -> dict[str, float]:
        """Return the default of each `DERIVED` field, by name."""
        sensitivity_dbm = (
            REFERENCE_SENSITIVITY_DBM
            + (self.required_snr_db - REFERENCE_REQUIRED_SNR_DB)
            + 10 * math.log10(self.bandwidth_khz / 250)
        )
        sub_band = find_sub_band(self.frequency_mhz)
        return {
            "sensitivity_dbm": round(sensitivity_dbm, 1),
            "max_duty_cycle": sub_band.max_duty_cycle if sub_band else 1,
        }


@dataclass(frozen=True, slots=True)
class ChannelConfig:
    shadowing_db: float = 6
    fading_db: float = 3
    capture_db: float = 6
    loss_probability: float = 0.05
    carrier_sense_miss_probability: float = 0.1


@dataclass(frozen=True, slots=True)
class WorkloadConfig:
    position_period_s: float = 30
    telemetry_period_s: float = 120
    gps_noise_m: float = 3
    position_tolerance_m: float = 20


class BelowSeaLevel(StrEnum):
    """What a negative elevation means."""

    LAND = "land"
    WATER = "water"  # A sea floor. Radio paths pass over the surface at 0 m.


@dataclass(frozen=True, slots=True)
class ElevationFile:
    """It holds the whole file, so that every copy of a scenario has its terrain."""

    name: str  # Without a directory.
    content: bytes = field(repr=False)
    elevation_unit: str = ""  # For a file that declares none.
    below_sea_level: BelowSeaLevel | None = None  # Without it, no path may cross such a cell.
    is_unchecked: bool = False  # If stored: an unknown unit is metres, and no zero is a void.


@dataclass(frozen=True, slots=True)
class Settings:
    """The content of `scenario.toml`."""

    seed: int = 1
    warmup_s: float = 900
    duration_s: float = 4500
    radio: RadioConfig = RadioConfig()
    channel: ChannelConfig = ChannelConfig()
    workload: WorkloadConfig = WorkloadConfig()
    terrain: ElevationFile | None = None  # None for flat ground.
    grid_origin: tuple[float, float] | None = None  # See `Scenario.grid_origin`.

    @property
    def end_s(self) -> float:
        return self.duration_s + FINAL_QUIET_S


class Waypoint(NamedTuple):
    time_s: float
    latitude: float
    longitude: float


@dataclass(frozen=True, slots=True)
class Node:
    name: str
    kind: NodeKind
    latitude: float
    longitude: float
    antenna_height_m: float
    tx_power_dbm: int
    channels: tuple[str, ...]
    on_roster: bool = True
    track: tuple[Waypoint, ...] = ()  # Times increase strictly. Empty for a stationary node.
    site_height_m: float = 0  # Of the ground at the antenna, above the valley floor.
    antenna_gain_dbi: float = 0

    @property
    def coordinates(self) -> tuple[float, float]:
        return self.latitude, self.longitude


class Link(NamedTuple):
    """A known path loss between two nodes, which replaces the formula and the shadowing."""

    first: int
    second: int  # Greater than `first`.
    path_loss_db: float  # Infinite for a blocked link.


def compute_centre(nodes: Sequence[Node]) -> tuple[float, float]:
    """Return the mean (latitude, longitude), which is also correct across the antimeridian."""
    longitudes = [math.radians(node.longitude) for node in nodes]
    longitude = math.atan2(
        math.fsum(map(math.sin, longitudes)), math.fsum(map(math.cos, longitudes))
    )
    latitude = math.fsum(node.latitude for node in nodes) / len(nodes)
    return round(latitude, 4), round(math.degrees(longitude), 4)


def compute_grid_origin(points: Sequence[Sequence[float]]) -> tuple[float, float]:
    """Return the median of each axis of the (latitude, longitude) `points`, to 0.1 degrees."""
    latitude, longitude = (sorted(axis)[len(points) // 2] for axis in zip(*points, strict=True))
    return round(latitude, 1), round(longitude, 1)


class MessageFlag(StrEnum):
    URGENT = "urgent"
    CONFIRM = "confirm"  # The sender asks to learn which recipients have the message.


@dataclass(frozen=True, slots=True)
class Message:
    time_s: float
    sender: int
    recipient: str  # "#channel" or a node name.
    text: str
    flags: tuple[MessageFlag, ...] = ()  # In the order of `MessageFlag`.


@dataclass(frozen=True, slots=True)
class Event:
    time_s: float
    action: Action
    nodes: tuple[int, ...] = ()
    value: float | str | None = None  # A float for `clock_step` and `loss`, otherwise text.


def list_assigned_channels(events: Sequence[Event]) -> list[str]:
    texts = (str(event.value) for event in events if event.action is Action.ROSTER_CHANNELS)
    return " ".join(texts).split()


@dataclass(frozen=True)
class Scenario:
    """`messages` and `events` are sorted by time; equal times keep their file order."""

    name: str
    settings: Settings
    nodes: tuple[Node, ...]
    messages: tuple[Message, ...] = ()
    events: tuple[Event, ...] = ()
    links: tuple[Link, ...] = ()
    # What `remove_nodes` removed. A run reports it; the scenario's files do not hold it.
    removed_nodes: tuple[str, ...] = field(default=(), compare=False, kw_only=True)
    removed_message_count: int = field(default=0, compare=False, kw_only=True)

    @cached_property
    def surveyed_nodes(self) -> frozenset[int]:
        """The nodes with a site height or a known link, which describe one position only."""
        elevated_nodes = [index for index, node in enumerate(self.nodes) if node.site_height_m]
        return frozenset(elevated_nodes).union(*(link[:2] for link in self.links))

    @cached_property
    def node_index_by_name(self) -> dict[str, int]:
        return {node.name: index for index, node in enumerate(self.nodes)}

    @cached_property
    def reference_point(self) -> tuple[float, float]:
        return compute_centre(self.nodes)

    @cached_property
    def grid_origin(self) -> tuple[float, float]:
        """The origin of the channel's plane, on which every shadowing draw depends."""
        return self.settings.grid_origin or compute_grid_origin(
            [node.track[0][1:] if node.track else node.coordinates for node in self.nodes]
        )

    @cached_property
    def initially_stopped_nodes(self) -> frozenset[int]:
        """The nodes whose first event is `start`. All others boot in the first 60 s."""
        first_actions: dict[int, Action] = {}
        for event in self.events:
            for index in () if event.action in ROSTER_ACTIONS else event.nodes:
                first_actions.setdefault(index, event.action)
        return frozenset(index for index, action in first_actions.items() if action is Action.START)

    def replace_nodes(self, nodes: Sequence[Node]) -> "Scenario":
        """Keep `grid_origin`, so that the links between the remaining nodes do not change."""
        changed = replace(self, nodes=tuple(nodes))
        is_kept = changed.grid_origin == self.grid_origin
        return changed if is_kept else changed.pin_grid_origin(self.grid_origin)

    def pin_grid_origin(self, origin: tuple[float, float] | None = None) -> "Scenario":
        """Store `origin`, by default the present one, so that it no longer follows the nodes."""
        return replace(
            self, settings=replace(self.settings, grid_origin=origin or self.grid_origin)
        )

    def is_near_nodes(self, origin: tuple[float, float]) -> bool:
        """Return whether a plane with this origin gives the nodes' distances accurately."""
        distances_m = (compute_distance_m(origin, node.coordinates) for node in self.nodes)
        return min(distances_m) <= MAX_GRID_ORIGIN_DISTANCE_M

    def replace_seed(self, seed: int) -> "Scenario":
        return replace(self, settings=replace(self.settings, seed=seed))
