"""Recovery of a neighbour's version vector from its sketch."""

import random

import pytest

from cellmesh.protocol.replication.sketch import (
    MAX_SYMBOL_COUNT,
    MODULUS,
    compute_sketch,
    get_sketch_size_bytes,
    recover_symbols,
)


def draw_vectors(rng, difference_count):
    own = [rng.randrange(MODULUS) for _ in range(MAX_SYMBOL_COUNT)]
    other = list(own)
    for index in rng.sample(range(MAX_SYMBOL_COUNT), difference_count):
        other[index] = (other[index] + rng.randrange(1, MODULUS)) % MODULUS
    return own, other


@pytest.mark.parametrize("capacity", [1, 2, 5, 18, 40])
def test_sketch_recovers_every_vector_within_its_capacity(capacity):
    rng = random.Random(capacity)
    for difference_count in list(range(capacity + 1)) * 5:
        own, other = draw_vectors(rng, difference_count)
        assert recover_symbols(own, compute_sketch(other, get_sketch_size_bytes(capacity))) == other


@pytest.mark.parametrize("capacity", [2, 5])
def test_sketch_seldom_yields_a_vector_beyond_its_capacity(capacity):
    rng = random.Random(capacity)
    pairs = [draw_vectors(rng, capacity + rng.randint(1, 30)) for _ in range(500)]
    size_bytes = get_sketch_size_bytes(capacity)
    results = [recover_symbols(own, compute_sketch(other, size_bytes)) for own, other in pairs]
    assert results.count(None) >= 495
