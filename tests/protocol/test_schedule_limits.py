"""Schedules at the limits of their fields and of the frame size."""

from dataclasses import replace

import pytest

from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Member, NodeKind
from cellmesh.protocol.wire import header_codec
from cellmesh.protocol.wire.bits import MAX_UNSIGNED, BitReader, MalformedFrameError
from cellmesh.protocol.wire.frames import (
    MAX_COST,
    MAX_FRAME_SIZE_BYTES,
    SUMMONS_SLOT,
    Content,
    Header,
    Invitation,
    Poll,
    Role,
    Route,
    Schedule,
)
from tests.support.valley import Sender


def create_schedule(invitations, polls=(), tiers=()):
    return Schedule(0, 10**7, 10, 0, 4, 0, polls, tuple(invitations), tiers)


@pytest.mark.parametrize("repeater_count", [1, 60, header_codec.MAX_ROUNDS_REPEATER_COUNT])
def test_trimmed_schedule_fits_a_frame_and_keeps_summons_and_first_slots(network, repeater_count):
    addresses = tuple(range(repeater_count))
    roster = {each: Member(each, str(each), NodeKind.REPEATER, (), b"") for each in addresses}
    network = replace(network, roster=roster)
    invitations = [Invitation(address, address % 16) for address in range(0, MAX_NODE_COUNT, 7)]
    polls = (Poll(0, header_codec.MAX_POLL_STEP_COUNT),) * header_codec.MAX_LIST_SIZE
    schedule = create_schedule(invitations, polls, (addresses,))
    trimmed = header_codec.trim_schedule(network, schedule)
    header = Header(
        Role.BROADCAST, 60, Route(0, 0, 10**12, MAX_COST, 0, True), trimmed, ((0,) * 4,) * 2
    )
    payload = Sender(network, 0, 1, MAX_UNSIGNED).seal_frame(0, header, Content())
    assert len(payload) <= MAX_FRAME_SIZE_BYTES
    dropped_slots = {each.slot for each in invitations if each not in trimmed.invitations}
    assert SUMMONS_SLOT not in dropped_slots
    assert any(each.slot == 0 for each in trimmed.invitations)
    assert min(dropped_slots) >= trimmed.turn_count - 1


@pytest.mark.parametrize(
    "last", [Invitation(MAX_NODE_COUNT, 0), Invitation(MAX_NODE_COUNT - 1, SUMMONS_SLOT + 1)]
)
def test_invitation_beyond_the_last_address_or_slot_is_malformed(network, last):
    schedule = create_schedule([Invitation(MAX_NODE_COUNT - 2, SUMMONS_SLOT), last])
    writer = header_codec.encode_header(network, Header(Role.PASS, schedule=schedule))
    with pytest.raises(MalformedFrameError):
        header_codec.read_header(BitReader(writer.to_bytes()), network)
