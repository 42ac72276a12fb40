"""Counter-based random draws. Each is a hash of its inputs, so call order never changes one."""

import functools
import hashlib
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Keys = NDArray[np.uint64]

KEY_RANGE = 1 << 64
QUANTILE_BITS = 16  # The extreme quantiles are 4.3 standard deviations from the mean.

# The finalizer of SplitMix64 (Steele, Lea and Flood, 2014).
_MULTIPLIERS = (np.uint64(0xBF58476D1CE4E5B9), np.uint64(0x94D049BB133111EB))
_SHIFTS = (np.uint64(30), np.uint64(27), np.uint64(31))
_QUANTILE_SHIFT = np.uint64(64 - QUANTILE_BITS)


def derive_key(*parts: int | str) -> int:
    """Return a uniform integer below `KEY_RANGE` that depends on `parts` alone."""
    digest = hashlib.blake2b("/".join(map(str, parts)).encode(), digest_size=8).digest()
    return int.from_bytes(digest, "little")


def mix_keys(keys: Keys) -> Keys:
    """Return a uniform 64-bit hash of each key."""
    mixed = keys ^ (keys >> _SHIFTS[0])
    mixed *= _MULTIPLIERS[0]
    mixed ^= mixed >> _SHIFTS[1]
    mixed *= _MULTIPLIERS[1]
    mixed ^= mixed >> _SHIFTS[2]
    return mixed


@functools.cache
def build_lognormal_table(deviation_db: float) -> Floats:
    """Return the linear power factors at equally likely quantiles of a Gaussian in dB."""
    count = 1 << QUANTILE_BITS
    gaussian = NormalDist()
    return np.array(
        [10 ** (deviation_db * gaussian.inv_cdf((i + 0.5) / count) / 10) for i in range(count)]
    )


def select_quantiles(table: Floats, hashes: Keys) -> Floats:
    """Return the entry of `table` that the high `QUANTILE_BITS` of each hash select."""
    return table.take((hashes >> _QUANTILE_SHIFT).view(np.int64))
