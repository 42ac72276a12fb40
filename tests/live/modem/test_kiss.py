"""The serial framing, and the signal's power through a modem's report."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellmesh.live.modem import kiss
from cellmesh.live.modem.driver import decode_signal_dbm
from cellmesh.live.modem.emulator import encode_signal_report
from cellmesh.scenario.model import RadioConfig


def decode_frames(data):
    """The time of each byte is its index."""
    decoder = kiss.KissDecoder()
    return list(filter(None, (decoder.feed_byte(byte, index) for index, byte in enumerate(data))))


def test_radio_setting_has_the_firmwares_bytes():
    frame = kiss.encode_hardware_frame(kiss.Hardware.SET_RADIO, kiss.encode_radio(RadioConfig()))
    assert frame == bytes.fromhex("C0 06 09 DB DC CA 89 36 90 D0 03 00 0B 05 C0")


@given(st.binary(), st.lists(st.sampled_from(b"\xc0\xdb\xdc\xdd\x00"), max_size=255).map(bytes))
def test_frame_is_decoded_after_any_noise(noise, data):
    frame = decode_frames(noise + kiss.encode_frame(kiss.Command.DATA, data))[-1]
    assert frame == (kiss.Command.DATA, data, len(noise) + 1)


def test_frame_without_its_opening_byte_is_not_dated_by_the_previous_frame():
    assert decode_frames(b"\xc0\x00a\xc0\x00b\xc0") == [(0, b"a", 1), (0, b"b", 4)]


def test_oversized_frame_is_discarded():
    data = kiss.encode_frame(0, bytes(512)) + kiss.encode_frame(0, bytes(511))
    assert [len(frame.data) for frame in decode_frames(data)] == [511]


def test_rssi_of_a_weak_packet_is_the_noise_floor():
    report = encode_signal_report(RadioConfig(), -130)
    assert kiss.SIGNAL_REPORT_FORMAT.unpack(report) == (-16 * 4, -114)


@pytest.mark.parametrize("radio", [RadioConfig(), RadioConfig(915, 7, 500), RadioConfig(915, 12)])
def test_driver_recovers_the_power_of_the_signal(radio):
    for signal_dbm in range(round(radio.sensitivity_dbm), -20):
        estimate_dbm = decode_signal_dbm(radio, encode_signal_report(radio, signal_dbm))
        assert abs(estimate_dbm - signal_dbm) <= 1
