"""Node placement for each shape. Densities and proportions are those of the bundled examples."""

import math
import random
from dataclasses import dataclass, field
from enum import StrEnum

from cellmesh.channel.mobility import Projection
from cellmesh.scenario.generation.movement import (
    CAMP,
    CREW_SPREAD_M,
    DRIVING,
    WALKING,
    Group,
)
from cellmesh.scenario.generation.plane import Rectangle, draw_offset, unproject_points
from cellmesh.scenario.model import (
    BROADCAST_CHANNEL,
    DEFAULT_ANTENNA_HEIGHTS_M,
    DEFAULT_TX_POWERS_DBM,
    Node,
    NodeKind,
)

PROJECTION = Projection(43.7, -115.8)
CREW_SIZE = 10
DIVISION_CHANNELS = ("#div-a", "#div-b", "#div-c", "#div-d")
FIRE_CREW_SHARE = 0.55  # These crews work in one eastern sector; the others are anywhere.
VEHICLE_SHARE = 0.25
CAMP_SHARE = 0.115
CAMP_SPREAD_M = 220
WALK_IN_SHARE = 0.1  # Of the vehicles.
RADIOS_PER_REPEATER = 15
ASPECT_RATIO = 2.5
VALLEY_AREA_PER_RADIO_M2 = 680_000
NO_REPEATER_AREA_PER_RADIO_M2 = 300_000  # Two handhelds have a mean range of 1.8 km.
VALLEY_ANTENNA_RANGE_M = (6, 24)
LOW_ANTENNA_RANGE_M = (5, 7)
CANYON_SPACING_M = 6000  # Two 6 m repeaters have a mean range of 9.7 km; a handheld reaches 3.6 km.
CANYON_WIDTH_M = 800
CHAIN_SHARE = 0.4  # Of the radios.
CHAIN_STATION_COUNT = 10
CHAIN_SPACING_M = 1100
CHAIN_ROAMING_M = 150


class Shape(StrEnum):
    VALLEY = "valley"
    CANYON = "canyon"
    NO_REPEATERS = "no-repeaters"
    HANDHELD_CHAIN = "handheld-chain"


@dataclass(slots=True)
class Layout:
    rng: random.Random
    nodes: list[Node] = field(default_factory=list)
    groups: list[Group] = field(default_factory=list)
    crew_count: int = 0

    def add_node(
        self,
        name: str,
        kind: NodeKind,
        point: complex,
        channels: tuple[str, ...] = (),
        antenna_height_m: float | None = None,
        on_roster: bool = True,
    ) -> int:
        (coordinates,) = unproject_points(PROJECTION, [point])
        height_m = antenna_height_m or DEFAULT_ANTENNA_HEIGHTS_M[kind]
        self.nodes.append(
            Node(
                name, kind, *coordinates, height_m, DEFAULT_TX_POWERS_DBM[kind], channels, on_roster
            )
        )
        return len(self.nodes) - 1

    def add_repeater(self, point: complex, antenna_range_m: tuple[int, int]) -> None:
        name = f"rpt-{len(self.nodes) + 1:02}"  # Repeaters precede all radios.
        self.add_node(name, NodeKind.REPEATER, point, (), self.rng.randint(*antenna_range_m))

    def add_repeater_grid(
        self, area: Rectangle, count: int, antenna_range_m: tuple[int, int]
    ) -> None:
        """Place each repeater in the central 60% of its own grid cell."""
        size = area.north_east - area.south_west
        row_count = max(1, round(math.sqrt(count / ASPECT_RATIO)))
        for row in range(row_count):
            column_count = len(range(row, count, row_count))
            for column in range(column_count):
                offset = complex(
                    (column + self.rng.uniform(0.2, 0.8)) * size.real / column_count,
                    (row + self.rng.uniform(0.2, 0.8)) * size.imag / row_count,
                )
                self.add_repeater(area.south_west + offset, antenna_range_m)

    def add_crew(self, size: int, centre: complex, area: Rectangle, division: str) -> None:
        self.crew_count += 1
        channels = (BROADCAST_CHANNEL, division, f"#crew-{self.crew_count:02}")
        indexes = [
            self.add_node(
                f"crew{self.crew_count:02}-{member}",
                NodeKind.HANDHELD,
                centre + draw_offset(self.rng, CREW_SPREAD_M),
                channels,
            )
            for member in range(size)
        ]
        self.groups.append(Group(indexes, WALKING, area))

    def add_radios(self, area: Rectangle, radio_count: int) -> None:
        """Add crews, a base camp in the western half, and vehicles."""
        vehicle_count = round(radio_count * VEHICLE_SHARE)
        camp_count = max(1, round(radio_count * CAMP_SHARE))
        handheld_count = radio_count - vehicle_count - camp_count
        size = area.north_east - area.south_west
        fire_area = Rectangle(
            area.south_west + complex(0.5 * size.real, 0.3 * size.imag),
            area.south_west + complex(0.8 * size.real, 0.75 * size.imag),
        )
        for crew_size in split_evenly(handheld_count, math.ceil(handheld_count / CREW_SIZE)):
            is_at_fire = self.rng.random() < FIRE_CREW_SHARE
            centre = (fire_area if is_at_fire else area).draw_point(self.rng)
            sector = int((centre - area.south_west).real / size.real * len(DIVISION_CHANNELS))
            self.add_crew(crew_size, centre, area, DIVISION_CHANNELS[sector])
        camp_centre = area.south_west + complex(0.28 * size.real, 0.42 * size.imag)
        camp_area = area.intersect_square(camp_centre, 2 * CAMP_SPREAD_M)
        for number in range(camp_count):
            index = self.add_node(
                f"base-{number:02}" if number else "coordinator",
                NodeKind.HANDHELD,
                camp_area.clamp_point(camp_centre + draw_offset(self.rng, CAMP_SPREAD_M)),
                (BROADCAST_CHANNEL, "#command"),
            )
            self.groups.append(Group([index], CAMP, camp_area))
        walk_ins = set(self.rng.sample(range(vehicle_count), round(vehicle_count * WALK_IN_SHARE)))
        for number in range(vehicle_count):
            index = self.add_node(
                f"truck-{number + 1:03}",
                NodeKind.VEHICLE,
                area.draw_point(self.rng),
                (BROADCAST_CHANNEL, "#logistics", self.rng.choice(DIVISION_CHANNELS)),
                on_roster=number not in walk_ins,
            )
            self.groups.append(Group([index], DRIVING, area))

    def add_chains(self, area: Rectangle, radio_count: int) -> None:
        """Add lines of crews that lead north from `area`, out of every repeater's range."""
        chain_count = math.ceil(radio_count / (CHAIN_STATION_COUNT * CREW_SIZE))
        width_m = (area.north_east - area.south_west).real
        for chain, chain_size in enumerate(split_evenly(radio_count, chain_count)):
            origin = area.north_east - width_m * (chain + 0.5) / chain_count
            division = DIVISION_CHANNELS[chain % len(DIVISION_CHANNELS)]
            sizes = split_evenly(chain_size, min(chain_size, CHAIN_STATION_COUNT))
            for station, size in enumerate(sizes):
                centre = origin + station * CHAIN_SPACING_M * 1j
                station_area = Rectangle.around(centre, CHAIN_ROAMING_M * (1 + 1j))
                self.add_crew(size, centre, station_area, division)


def split_evenly(total: int, part_count: int) -> list[int]:
    return [len(range(part, total, part_count)) for part in range(part_count)]


def create_area(area_m2: float) -> Rectangle:
    height_m = math.sqrt(area_m2 / ASPECT_RATIO)
    return Rectangle.around(0, complex(height_m * ASPECT_RATIO, height_m) / 2)


def count_chain_radios(shape: Shape, radio_count: int) -> int:
    if shape is not Shape.HANDHELD_CHAIN:
        return 0
    return min(radio_count - 1, max(CHAIN_STATION_COUNT, round(radio_count * CHAIN_SHARE)))


def count_repeaters(shape: Shape, radio_count: int, hop_count: int) -> int:
    if shape is Shape.NO_REPEATERS:
        return 0
    if shape is Shape.CANYON:
        return hop_count + 1
    valley_radio_count = radio_count - count_chain_radios(shape, radio_count)
    return max(1, round(valley_radio_count / RADIOS_PER_REPEATER))


def get_canyon_site(repeater_index: int, repeater_count: int) -> complex:
    return complex((repeater_index - (repeater_count - 1) / 2) * CANYON_SPACING_M)


def create_layout(
    rng: random.Random, shape: Shape, radio_count: int, repeater_count: int
) -> Layout:
    layout = Layout(rng)
    chain_radio_count = count_chain_radios(shape, radio_count)
    if shape is Shape.CANYON:
        half_length_m = get_canyon_site(repeater_count - 1, repeater_count).real
        area = Rectangle.around(0, complex(half_length_m, CANYON_WIDTH_M / 2))
        for index in range(repeater_count):
            layout.add_repeater(get_canyon_site(index, repeater_count), LOW_ANTENNA_RANGE_M)
    elif shape is Shape.NO_REPEATERS:
        area = create_area(radio_count * NO_REPEATER_AREA_PER_RADIO_M2)
    else:
        area = create_area((radio_count - chain_radio_count) * VALLEY_AREA_PER_RADIO_M2)
        antenna_range_m = LOW_ANTENNA_RANGE_M if chain_radio_count else VALLEY_ANTENNA_RANGE_M
        layout.add_repeater_grid(area, repeater_count, antenna_range_m)
    layout.add_radios(area, radio_count - chain_radio_count)
    layout.add_chains(area, chain_radio_count)
    return layout
