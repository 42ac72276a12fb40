"""Sliding-window parity."""

import itertools
import random

import pytest

from cellmesh.protocol.replication.parity import ParityDecoder, compute_parity
from cellmesh.protocol.wire.frames import PARITY_WINDOW_SIZE


def create_blocks(numbers):
    rng = random.Random(1)
    sizes_bytes = itertools.cycle((9, 225, 40, 1))
    return {number: rng.randbytes(next(sizes_bytes) - 1) + b"\0" for number in numbers}


def decode_parities(blocks, lost_numbers, parity_numbers):
    """Receive the parity frames in order; return the recovered blocks."""
    decoder, recovered = ParityDecoder(), {}
    for newest in parity_numbers:
        window = {n: block for n, block in blocks.items() if 0 <= newest - n < PARITY_WINDOW_SIZE}
        decoder.add_parity(newest, tuple(window), compute_parity(newest, window))
        held = {n: block for n, block in blocks.items() if n <= newest and n not in lost_numbers}
        recovered |= decoder.recover_blocks(held | recovered)
    return recovered


@pytest.mark.parametrize("first_number", [0, 250, 1009])
@pytest.mark.parametrize("period", [1, 2])
def test_successive_parity_frames_recover_as_many_lost_blocks(first_number, period):
    blocks = create_blocks(range(first_number, first_number + PARITY_WINDOW_SIZE))
    for lost_count in (1, 2, 3):
        parity_numbers = [first_number + 8 + period * index for index in range(lost_count)]
        for lost in itertools.combinations(range(first_number, first_number + 9), lost_count):
            assert decode_parities(blocks, lost, parity_numbers) == {n: blocks[n] for n in lost}
            assert decode_parities(blocks, lost, parity_numbers[:-1]) == {}


def test_parity_frame_replaces_its_own_lost_block():
    blocks = create_blocks(range(20))
    assert decode_parities(blocks, [19], [19]) == {19: blocks[19]}


def test_repeated_parity_frame_adds_no_information():
    assert decode_parities(create_blocks(range(9)), [3, 5], [8, 8]) == {}


def test_random_losses_never_yield_a_wrong_block():
    rng, blocks = random.Random(2), create_blocks(range(100, 160))
    recovered_count = lost_count = 0
    for _ in range(40):
        lost = {number for number in blocks if rng.random() < 0.2}
        recovered = decode_parities(blocks, lost, [n for n in blocks if rng.random() < 0.5])
        assert recovered.items() <= {number: blocks[number] for number in lost}.items()
        recovered_count += len(recovered)
        lost_count += len(lost)
    assert recovered_count > 0.8 * lost_count
