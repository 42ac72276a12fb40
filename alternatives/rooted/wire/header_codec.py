"""Bit coding of a frame's header: the part of its body that describes the sender and the round."""

from functools import lru_cache

from alternatives.rooted.context import SECOND_US
from alternatives.rooted.mesh_size import is_large_mesh
from alternatives.rooted.wire.frames import (
    MAX_COST,
    MAX_REGION_COUNT,
    MAX_SCORE,
    MAX_WINDOW_COUNT,
    POLL_MARGINS_DB,
    POWER_STEP_DB,
    SUMMONS_SLOT,
    TIER_COUNT,
    Header,
    Invitation,
    Poll,
    Role,
    Route,
    Schedule,
)
from alternatives.rooted.wire.value_codec import read_age, write_age
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT, Network, NodeKind
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError

POWER_BITS = 4
SCORE_BITS = MAX_SCORE.bit_length()
ROOT_AGE_UNIT_US = 2 * SECOND_US

LEVEL_BITS = 3
OFFSET_BITS = 14  # In half symbols.
PERIOD_BITS = 6
PERIOD_UNIT_SYMBOLS = 48
SLOT_BITS = 4
REGION_BITS = (MAX_REGION_COUNT - 1).bit_length()
CYCLE_BITS = 6
NEAR_GAP_COUNT = 7  # A smaller gap between invited addresses has a code of order 0.
FAR_GAP_ORDER = 5
MAX_LIST_SIZE = 14
MAX_PASS_COUNT = 2
POLL_STEP_BITS = 5
POLL_MARGIN_BITS = len(POLL_MARGINS_DB).bit_length()
MIN_POLL_STEP_COUNT = 10
MAX_POLL_STEP_COUNT = 41
MAX_BACKLOG_COUNT = 31
MAX_SCHEDULE_SIZE_BITS = 8 * 200  # The rest of a frame holds the envelope, any route and passes.
MAX_ROUNDS_REPEATER_COUNT = 300  # Their tiers leave a schedule room for polls and invitations.


@lru_cache(maxsize=4)
def list_roster_repeaters(network: Network) -> tuple[int, ...]:
    """Return the addresses that a schedule can name."""
    members = network.roster.values()
    return tuple(sorted(each.address for each in members if each.kind is NodeKind.REPEATER))


def _write_repeater(writer: BitWriter, network: Network, address: int) -> None:
    repeaters = list_roster_repeaters(network)
    writer.write_bits(repeaters.index(address), (len(repeaters) - 1).bit_length())


def _read_repeater(reader: BitReader, network: Network) -> int:
    repeaters = list_roster_repeaters(network)
    index = reader.read_bits((len(repeaters) - 1).bit_length())
    if index >= len(repeaters):
        raise MalformedFrameError(f"repeater index={index} exceeds count={len(repeaters)}")
    return repeaters[index]


def _write_route(writer: BitWriter, route: Route) -> None:
    writer.write_bits(route.root, ADDRESS_BITS)
    writer.write_bits(route.root_score, SCORE_BITS)
    write_age(writer, route.root_age_us, ROOT_AGE_UNIT_US)
    writer.write_unsigned(route.cost, 2)
    writer.write_flag(route.parent is not None)
    if route.parent is not None:
        writer.write_bits(route.parent, ADDRESS_BITS)
    writer.write_flag(route.is_relay)


def _read_route(reader: BitReader) -> Route:
    return Route(
        reader.read_bits(ADDRESS_BITS),
        reader.read_bits(SCORE_BITS),
        read_age(reader, ROOT_AGE_UNIT_US),
        reader.read_unsigned(2, MAX_COST),
        reader.read_bits(ADDRESS_BITS) if reader.read_flag() else None,
        reader.read_flag(),
    )


def _write_schedule(writer: BitWriter, network: Network, schedule: Schedule) -> None:
    symbol_us = network.radio.symbol_us
    writer.write_bits(round(schedule.start_offset_us / (symbol_us // 2)), OFFSET_BITS)
    period = schedule.period_us // (PERIOD_UNIT_SYMBOLS * symbol_us)
    writer.write_bits(min(max(1, period), (1 << PERIOD_BITS) - 1), PERIOD_BITS)
    writer.write_bits(min(schedule.cycle_round_count, (1 << CYCLE_BITS) - 1), CYCLE_BITS)
    writer.write_bits(schedule.repair_level, LEVEL_BITS)
    writer.write_unsigned(schedule.window_count - 1)
    writer.write_unsigned(schedule.beat_slot_count)
    writer.write_unsigned(len(schedule.polls), 2)
    for poll in schedule.polls:
        _write_repeater(writer, network, poll.address)
        writer.write_bits(poll.step_count - MIN_POLL_STEP_COUNT, POLL_STEP_BITS)
        writer.write_flag(poll.is_repeat)
        writer.write_bits(poll.margin_level, POLL_MARGIN_BITS)
    _write_invitations(writer, schedule.invitations)
    if writer.write_flag(bool(schedule.tiers)):
        codes = {address: code for code, tier in enumerate(schedule.tiers, 1) for address in tier}
        for address in list_roster_repeaters(network):
            writer.write_bits(codes.get(address, 0), TIER_COUNT.bit_length())
    if is_large_mesh(network):
        writer.write_flag(schedule.has_exchange)


def get_max_offset_us(network: Network) -> int:
    return ((1 << OFFSET_BITS) - 1) * (network.radio.symbol_us // 2)


def trim_schedule(network: Network, schedule: Schedule) -> Schedule:
    """Drop the invitations of the last slots until `schedule` fits into a frame."""
    while schedule.invitations:
        _write_schedule(writer := BitWriter(), network, schedule)
        if writer.size_bits <= MAX_SCHEDULE_SIZE_BITS:
            break
        last = max(schedule.invitations, key=lambda each: (each.slot != SUMMONS_SLOT, each.slot))
        schedule = schedule._replace(
            invitations=tuple(each for each in schedule.invitations if each is not last)
        )
    return schedule


def _write_invitations(writer: BitWriter, invitations: tuple[Invitation, ...]) -> None:
    """The members of a crew have near addresses, and report in successive slots."""
    writer.write_unsigned(len(invitations), 3)
    address = slot = -1
    for each in invitations:
        gap = each.address - address - 1
        is_near = writer.write_flag(gap < NEAR_GAP_COUNT)
        writer.write_unsigned(gap, 0 if is_near else FAR_GAP_ORDER)
        if not (is_near and writer.write_flag(each.slot == slot + 1)):
            writer.write_bits(each.slot, SLOT_BITS)
        address, slot = each


def _read_invitations(reader: BitReader) -> tuple[Invitation, ...]:
    invitations, address, slot = [], -1, -1
    for _ in range(reader.read_unsigned(3, MAX_NODE_COUNT)):
        is_near = reader.read_flag()
        order = 0 if is_near else FAR_GAP_ORDER
        address += 1 + reader.read_unsigned(order, MAX_NODE_COUNT - 2 - address)
        slot = slot + 1 if is_near and reader.read_flag() else reader.read_bits(SLOT_BITS)
        if slot >> SLOT_BITS:
            raise MalformedFrameError(f"{slot=} exceeds {SLOT_BITS=}")
        invitations.append(Invitation(address, slot))
    return tuple(invitations)


def _write_passes(writer: BitWriter, network: Network, passes: tuple[tuple[int, ...], ...]) -> None:
    writer.write_unsigned(len(passes))
    for relays in passes:
        writer.write_unsigned(len(relays) - 1, 1)
        for address in relays:
            _write_repeater(writer, network, address)


def _read_passes(reader: BitReader, network: Network) -> tuple[tuple[int, ...], ...]:
    return tuple(
        tuple(
            _read_repeater(reader, network)
            for _ in range(reader.read_unsigned(1, MAX_LIST_SIZE) + 1)
        )
        for _ in range(reader.read_unsigned(0, MAX_PASS_COUNT))
    )


def _read_schedule(reader: BitReader, network: Network) -> Schedule:
    symbol_us = network.radio.symbol_us
    start_offset_us = reader.read_bits(OFFSET_BITS) * (symbol_us // 2)
    period_us = reader.read_bits(PERIOD_BITS) * PERIOD_UNIT_SYMBOLS * symbol_us
    if not period_us:
        raise MalformedFrameError("empty round: period_us=0")
    cycle_round_count, repair_level = reader.read_bits(CYCLE_BITS), reader.read_bits(LEVEL_BITS)
    window_count = reader.read_unsigned(0, MAX_WINDOW_COUNT - 1) + 1
    beat_slot_count = reader.read_unsigned(0, SUMMONS_SLOT)
    polls = tuple(
        Poll(
            _read_repeater(reader, network),
            MIN_POLL_STEP_COUNT + reader.read_bits(POLL_STEP_BITS),
            reader.read_flag(),
            reader.read_bits(POLL_MARGIN_BITS),
        )
        for _ in range(reader.read_unsigned(2, MAX_LIST_SIZE))
    )
    invitations = _read_invitations(reader)
    tiers = _read_tiers(reader, network) if reader.read_flag() else ()
    return Schedule(
        start_offset_us,
        period_us,
        cycle_round_count,
        repair_level,
        window_count,
        beat_slot_count,
        polls,
        invitations,
        tiers,
        has_exchange=is_large_mesh(network) and reader.read_flag(),
    )


def _read_tiers(reader: BitReader, network: Network) -> tuple[tuple[int, ...], ...]:
    codes = {
        each: reader.read_bits(TIER_COUNT.bit_length()) for each in list_roster_repeaters(network)
    }
    return tuple(
        tuple(each for each in codes if codes[each] == 1 + index) for index in range(TIER_COUNT)
    )


def encode_header(network: Network, header: Header) -> BitWriter:
    writer = BitWriter()
    writer.write_unsigned(header.role)
    if writer.write_flag(header.power_reduction_db > 0):
        writer.write_bits(header.power_reduction_db // POWER_STEP_DB, POWER_BITS)
    writer.write_flag(header.route is not None)
    if header.route is not None:
        _write_route(writer, header.route)
    if header.role <= Role.GATHER:
        writer.write_flag(header.backlog_count is not None)
        if header.backlog_count is not None:
            writer.write_bits(header.backlog_count, MAX_BACKLOG_COUNT.bit_length())
            writer.write_bits(header.score, SCORE_BITS)
        elif header.role is Role.GATHER:
            writer.write_bits(header.region, REGION_BITS)
    else:
        writer.write_flag(header.schedule is not None)
        if header.schedule is not None:
            _write_schedule(writer, network, header.schedule)
    if header.role is Role.BROADCAST:
        _write_passes(writer, network, header.passes)
    writer.attribute_bits(Purpose.SCHEDULING, writer.size_bits)
    return writer


def read_header(reader: BitReader, network: Network) -> Header:
    role = Role(reader.read_unsigned(0, len(Role) - 1))
    reduction_db = reader.read_bits(POWER_BITS) * POWER_STEP_DB if reader.read_flag() else 0
    route = _read_route(reader) if reader.read_flag() else None
    if role <= Role.GATHER:
        if not reader.read_flag():
            region = reader.read_bits(REGION_BITS) if role is Role.GATHER else 0
            return Header(role, reduction_db, route, region=region)
        backlog_count = reader.read_bits(MAX_BACKLOG_COUNT.bit_length())
        score = reader.read_bits(SCORE_BITS)
        return Header(role, reduction_db, route, backlog_count=backlog_count, score=score)
    schedule = _read_schedule(reader, network) if reader.read_flag() else None
    passes = _read_passes(reader, network) if role is Role.BROADCAST else ()
    return Header(role, reduction_db, route, schedule, passes)
