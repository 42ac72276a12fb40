"""Random traffic through the medium, against a per-receiver reading of the reception rules."""

import random
from itertools import groupby

import pytest

from tests.support.channel import create_layout, create_listening_medium, create_node

NODE_COUNT = 24
TURNAROUND_US = 5_000
LOCK_US = 40_960
SENSITIVITY_MW = 10**-13.15
CAPTURE_RATIO = 10**0.6


def create_traffic(seed, **channel):
    """Return a scenario and (time_us, sender, size_bytes, power_dbm) requests, often in bursts."""
    rng = random.Random(seed)
    nodes = [
        create_node(
            f"node-{index}",
            0,
            track=[(time_s, rng.uniform(0, 4e3), rng.uniform(0, 4e3)) for time_s in (0, 60)],
        )
        for index in range(NODE_COUNT)
    ]
    requests, idle_from_us, time_us = [], [0] * NODE_COUNT, 0
    for _ in range(400):
        time_us += rng.choice([0, 0, 300, LOCK_US, 247_808, rng.randrange(600_000)])
        sender = rng.randrange(NODE_COUNT)
        if time_us >= idle_from_us[sender]:
            requests.append((time_us, sender, rng.choice([1, 11, 11, 60]), rng.choice([12, 22])))
            idle_from_us[sender] = time_us + 700_000
    return create_layout(nodes, seed, shadowing_db=6, **channel), requests


def is_deaf(frames, receiver, first_us, last_us):
    return any(
        frame.sender == receiver
        and frame.start_us - TURNAROUND_US < last_us
        and frame.end_us + TURNAROUND_US > first_us
        for frame in frames
    )


def list_reference_receptions(frames, power_mw, receiver):
    """`power_mw` maps each frame to its power at `receiver`."""
    received, locked = [], None
    for frame in frames:
        lock_us = frame.start_us + LOCK_US
        if power_mw[frame] < SENSITIVITY_MW or is_deaf(frames, receiver, lock_us, lock_us):
            continue
        if locked and is_deaf(frames, receiver, locked.start_us + LOCK_US, lock_us):
            locked = None
        is_taken_over = any(
            frame.start_us <= other.start_us < lock_us and power_mw[other] > power_mw[frame]
            for other in frames
        )
        if is_taken_over or (locked and locked.end_us > lock_us):
            continue
        was_locked = locked and locked.end_us > frame.start_us
        locked = frame
        others = [
            other
            for other in frames
            if other is not frame
            and other.start_us < frame.end_us
            and other.end_us > frame.start_us
        ]
        instants_us = [max(frame.start_us, other.start_us) for other in others]
        is_captured = all(
            power_mw[frame]
            >= CAPTURE_RATIO * sum(power_mw[o] for o in others if o.start_us <= t < o.end_us)
            for t in instants_us
        )
        is_listening = not is_deaf(frames, receiver, frame.start_us, frame.end_us)
        if is_captured and is_listening and not was_locked:
            received.append(frame)
    return received


@pytest.mark.parametrize("seed", range(4))
def test_medium_matches_the_per_receiver_reference(seed):
    scenario, requests = create_traffic(seed)
    medium = create_listening_medium(scenario)
    frames = [medium.start_transmission(*request) for request in requests]
    receivers = {frame: medium.end_transmission(frame).receivers for frame in frames}
    assert sum(map(len, receivers.values())) > 500
    gains = {f: medium.propagation.compute_gains([f.sender], [f.start_us])[0] for f in frames}
    for receiver in range(NODE_COUNT):
        power_mw = {f: gains[f][receiver] * 10 ** (f.tx_power_dbm / 10) for f in frames}
        expected = list_reference_receptions(frames, power_mw, receiver)
        assert [frame for frame in frames if receiver in receivers[frame]] == expected


def test_call_order_at_equal_times_changes_no_result():
    scenario, requests = create_traffic(
        1, fading_db=3, loss_probability=0.2, carrier_sense_miss_probability=0.3
    )

    def run_traffic(order_seed):
        rng = random.Random(order_seed)
        medium = create_listening_medium(scenario)
        frames, carrier_results = {}, {}
        for time_us, group in groupby(requests, key=lambda request: request[0]):
            calls = [*group, *range(NODE_COUNT)]
            rng.shuffle(calls)
            for call in calls:
                if isinstance(call, int):
                    carrier_results[time_us, call] = medium.sense_carrier(time_us, call)
                else:
                    frames[call] = medium.start_transmission(*call)
        receptions = {
            request: [array.tolist() for array in medium.end_transmission(frame)]
            for request, frame in frames.items()
        }
        return receptions, carrier_results

    assert run_traffic(1) == run_traffic(2)
