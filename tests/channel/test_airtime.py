import pytest

from cellmesh.channel.airtime import compute_airtime_us, compute_radio_timing
from cellmesh.scenario.model import RadioConfig


# The explicit-header vectors of ns-3 lorawan, The Things Stack, lora-rs and brocaar/lorawan.
@pytest.mark.parametrize(
    ("spreading_factor", "size_bytes", "expected_us"),
    [
        (7, 10, 41_216),
        (12, 50, 2_301_952),
        (9, 10, 144_384),
        (11, 10, 577_536),
        (7, 38, 82_176),
        (12, 0, 663_552),
        (12, 13, 1_155_072),
    ],
)
def test_airtime_matches_published_vectors(spreading_factor, size_bytes, expected_us):
    radio = RadioConfig(spreading_factor=spreading_factor, bandwidth_khz=125)
    assert compute_airtime_us(radio, size_bytes) == expected_us


# An implicit header without CRC omits 36 bits. At these sizes, that equals 4 fewer bytes.
@pytest.mark.parametrize(
    ("size_bytes", "expected_us"), [(1, 296_960), (96, 1_411_072), (196, 2_590_720)]
)
def test_coding_rate_and_preamble_match_radiolib_vectors(size_bytes, expected_us):
    radio = RadioConfig(coding_rate=8, preamble_symbols=16)
    assert compute_airtime_us(radio, size_bytes) == expected_us


@pytest.mark.parametrize(
    ("size_bytes", "expected_us"),
    [(16, 354_304), (32, 477_184), (56, 681_984), (128, 1_214_464), (255, 2_156_544)],
)
def test_airtime_table_matches_meshtastic_long_fast(size_bytes, expected_us):
    timing = compute_radio_timing(RadioConfig(preamble_symbols=16))
    assert timing.airtime_us[size_bytes] == expected_us


def test_default_timing_carries_four_small_frames_a_second():
    timing = compute_radio_timing(RadioConfig())
    assert timing.airtime_us[11] == 247_808
    assert (timing.symbol_us, timing.carrier_sense_us, timing.lock_us) == (8_192, 40_960, 40_960)
