import random

import numpy as np
import pytest

from tests.support.channel import create_layout, create_listening_medium, create_node

SIZE_BYTES = 11
AIRTIME_US = 247_808
TURNAROUND_US = 5_000
SYMBOL_US = 8_192
LOCK_US = 5 * SYMBOL_US
RECEIVER = 0


def create_medium(*east_positions_m, **channel):
    """Create a receiver at 0 m and further nodes along a line. The range is 2.16 km."""
    nodes = [create_node(f"n{index}", east) for index, east in enumerate((0, *east_positions_m))]
    return create_listening_medium(create_layout(nodes, **channel))


def list_received_senders(medium, requests, receiver=RECEIVER):
    """Transmit each (time_us, sender[, power_dbm]); return the senders that `receiver` hears."""
    frames = [
        medium.start_transmission(time_us, sender, SIZE_BYTES, *(power or [22]))
        for time_us, sender, *power in requests
    ]
    return [f.sender for f in frames if receiver in medium.end_transmission(f).receivers]


def test_frame_reaches_nodes_above_sensitivity_with_rounded_rssi():
    medium = create_medium(1_000, 2_150, 2_170)
    frame = medium.start_transmission(100, 0, SIZE_BYTES, 22)
    assert (frame.start_us, frame.end_us) == (5_100, 5_100 + AIRTIME_US)
    receivers, rssi_dbm = medium.end_transmission(frame)
    assert (receivers.tolist(), rssi_dbm.tolist()) == ([1, 2], [-118, -131])


@pytest.mark.parametrize(("power_dbm", "expected"), [(9, [1]), (8, [])])
def test_lower_power_shortens_the_range(power_dbm, expected):
    assert list_received_senders(create_medium(1_000), [(0, 1, power_dbm)]) == expected


@pytest.mark.parametrize(("weak_dbm", "expected"), [(15.9, [1]), (16.1, [])])
def test_capture_needs_6_db(weak_dbm, expected):
    requests = [(0, 1), (100_000, 2, weak_dbm)]
    assert list_received_senders(create_medium(500, -500), requests) == expected


@pytest.mark.parametrize(("third_us", "expected"), [(AIRTIME_US - 1, []), (AIRTIME_US, [1])])
def test_capture_uses_the_summed_power_at_each_instant(third_us, expected):
    # Each interferer is 7 dB weaker and below sensitivity. They matter only where both overlap.
    requests = [(0, 2, 15), (100_000, 1), (third_us, 3, 15)]
    assert list_received_senders(create_medium(2_000, -2_000, -2_000), requests) == expected


@pytest.mark.parametrize(
    ("delay_us", "expected"),
    [(0, [2]), (LOCK_US - 1, [2]), (LOCK_US, []), (AIRTIME_US - 1, []), (AIRTIME_US, [1, 2])],
)
def test_stronger_frame_takes_over_only_before_the_lock(delay_us, expected):
    assert list_received_senders(create_medium(1_500, -200), [(0, 1), (delay_us, 2)]) == expected


def test_frame_below_sensitivity_does_not_lock_the_receiver():
    assert list_received_senders(create_medium(2_500, -200), [(0, 1), (100_000, 2)]) == [2]


@pytest.mark.parametrize(
    ("requests", "expected"),
    [
        ([(0, 1), (AIRTIME_US + TURNAROUND_US - 1, RECEIVER)], []),
        ([(0, 1), (AIRTIME_US + TURNAROUND_US, RECEIVER)], [1]),
        ([(0, RECEIVER), (AIRTIME_US + TURNAROUND_US - 1, 1)], []),
        ([(0, RECEIVER), (AIRTIME_US + TURNAROUND_US, 1)], [1]),
    ],
)
def test_half_duplex_includes_the_turnaround(requests, expected):
    assert list_received_senders(create_medium(500), requests) == expected


def test_hidden_terminals_sense_no_carrier_and_collide():
    medium = create_medium(1_500, -1_500)
    first = medium.start_transmission(0, 1, SIZE_BYTES, 22)
    assert medium.sense_carrier(100_000, RECEIVER)
    assert not medium.sense_carrier(100_000, 2)
    assert list_received_senders(medium, [(100_000, 2)]) == []
    assert medium.end_transmission(first).receivers.size == 0


def test_frame_at_the_minimum_power_is_received():
    medium = create_medium(50)
    frame = medium.start_transmission(0, 1, SIZE_BYTES, -9)
    assert medium.end_transmission(frame).receivers.tolist() == [RECEIVER]


def test_carrier_sense_needs_the_frame_during_all_five_symbols():
    medium = create_medium(500)
    frame = medium.start_transmission(0, 1, SIZE_BYTES, 22)
    assert not medium.sense_carrier(frame.start_us + 5 * SYMBOL_US - 1, RECEIVER)
    assert medium.sense_carrier(frame.start_us + 5 * SYMBOL_US, RECEIVER)
    medium.end_transmission(frame)
    assert medium.sense_carrier(frame.end_us, RECEIVER)
    assert not medium.sense_carrier(frame.end_us + 1, RECEIVER)


def test_carrier_sense_misses_at_the_configured_rate():
    medium = create_medium(500, carrier_sense_miss_probability=0.1)
    medium.start_transmission(0, 1, SIZE_BYTES, 22)
    results = [medium.sense_carrier(time_us, RECEIVER) for time_us in range(50_000, 55_000)]
    assert np.mean(results) == pytest.approx(0.9, abs=0.015)


def collect_rssi_dbm(medium, first_frame_index, frame_count):
    frames = (
        medium.start_transmission(index * 1_000_000, 0, SIZE_BYTES, 22)
        for index in range(first_frame_index, first_frame_index + frame_count)
    )
    return [medium.end_transmission(frame).rssi_dbm for frame in frames]


def test_loss_follows_the_current_probability():
    medium = create_medium(*[500] * 100, loss_probability=0.05)
    assert sum(map(len, collect_rssi_dbm(medium, 0, 100))) == pytest.approx(9_500, abs=70)
    medium.set_loss_probability(100_000_000, 0.5)
    assert sum(map(len, collect_rssi_dbm(medium, 100, 100))) == pytest.approx(5_000, abs=150)
    medium.set_loss_probability(200_000_000, 1)
    assert sum(map(len, collect_rssi_dbm(medium, 200, 100))) == 0


def test_fading_is_drawn_for_each_frame_and_receiver():
    rssi_dbm = np.array(collect_rssi_dbm(create_medium(*[500] * 100, fading_db=3), 0, 100))
    assert rssi_dbm.mean() == pytest.approx(-106.1, abs=0.1)
    for axis in (0, 1):
        assert rssi_dbm.std(axis=axis, ddof=1).mean() == pytest.approx(3, abs=0.1)


def test_partition_neither_hears_nor_disturbs_until_healed():
    medium = create_medium(500, -500)
    medium.partition_nodes(0, [2])
    assert list_received_senders(medium, [(0, 1), (0, 2)]) == [1]
    medium.partition_nodes(1_000_000, [RECEIVER])
    assert list_received_senders(medium, [(1_000_000, 1), (1_000_000, 2)]) == []
    medium.heal_nodes(2_000_000, [RECEIVER])
    assert list_received_senders(medium, [(2_000_000, 1), (3_000_000, 2)]) == [1]
    medium.heal_nodes(4_000_000)
    assert list_received_senders(medium, [(4_000_000, 2)]) == [2]


def test_link_block_applies_in_one_direction():
    medium = create_medium(500)
    medium.set_link_blocked(0, 1, RECEIVER, True)
    assert list_received_senders(medium, [(0, 1)]) == []
    assert list_received_senders(medium, [(1_000_000, RECEIVER)], receiver=1) == [RECEIVER]
    medium.set_link_blocked(2_000_000, 1, RECEIVER, False)
    assert list_received_senders(medium, [(2_000_000, 1)]) == [1]


def test_receiver_must_listen_for_the_whole_frame():
    medium = create_medium(500)
    frame = medium.start_transmission(0, 1, SIZE_BYTES, 22)
    medium.set_listening(100_000, RECEIVER, False)
    medium.set_listening(100_001, RECEIVER, True)
    assert medium.end_transmission(frame).receivers.size == 0


@pytest.mark.parametrize("abort_us", [1_000, 20_000, 100_000])
def test_aborted_frame_is_lost_and_frees_the_channel(abort_us):
    medium = create_medium(200, -1_500)
    frame = medium.start_transmission(0, 1, SIZE_BYTES, 22)
    medium.abort_transmission(abort_us, frame)
    assert (frame.end_us, medium.end_transmission(frame).receivers.size) == (abort_us, 0)
    assert list_received_senders(medium, [(abort_us, 2)]) == [2]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ((10, 0, 0, 22), "payload_size_bytes=0"),
        ((10, 0, 256, 22), "payload_size_bytes=256"),
        ((10, 0, 11, 23), "tx_power_dbm=23"),
        ((10, 0, 11, -10), "tx_power_dbm=-10 of sender=0 is below min_tx_power_dbm=-9"),
        ((10, 1, 11, 22), "already transmitting"),
        ((9, 0, 11, 22), "now_us=9 precedes"),
    ],
)
def test_invalid_request_is_refused(arguments, expected):
    medium = create_medium(500)
    medium.start_transmission(10, 1, SIZE_BYTES, 22)
    with pytest.raises(ValueError, match=expected):
        medium.start_transmission(*arguments)


@pytest.mark.parametrize(
    ("is_slotted", "peak_load", "expected_peak"), [(False, 0.5, 0.184), (True, 1, 0.368)]
)
def test_aloha_throughput_peaks_at_the_theoretical_value(is_slotted, peak_load, expected_peak):
    sender_count, frame_count = 50, 10_000

    def measure_throughput(offered_load):
        rng = random.Random(1)
        duration_us = round(frame_count * AIRTIME_US / offered_load)
        times_us = sorted(rng.randrange(duration_us) for _ in range(frame_count))
        requests = [
            (time_us - is_slotted * (time_us % AIRTIME_US), 1 + index % sender_count)
            for index, time_us in enumerate(times_us)
        ]
        senders = list_received_senders(create_medium(*[500] * sender_count), requests)
        is_apart = np.diff([-np.inf, *(time_us for time_us, _ in requests), np.inf]) >= AIRTIME_US
        assert len(senders) == np.sum(is_apart[:-1] & is_apart[1:])
        return len(senders) * AIRTIME_US / duration_us

    peak = measure_throughput(peak_load)
    assert peak == pytest.approx(expected_peak, abs=0.015)
    assert measure_throughput(peak_load / 2) < peak > measure_throughput(peak_load * 2)
