"""The requests of hundreds of radios must not destroy the reports whose slots they share."""

import random

from cellmesh.protocol.access.congestion import MAX_REQUEST_SHARE, RequestAdmission

RADIO_COUNT = 600
CAPTURE_PROBABILITY = 0.12  # Of a report, at one relay.
REPORTS_PER_TURN = 10


def measure_request_share(requester_count):
    """Return the share of requests in the last five of ten cycles, if each radio wants one."""
    rng = random.Random(1)
    radios = [RequestAdmission(rng) for _ in range(RADIO_COUNT)]
    relays = [RequestAdmission(rng) for _ in range(20)]
    frames = []
    for index in range(10 * RADIO_COUNT):
        radio = radios[index % RADIO_COUNT]
        radio.start_cycle()
        has_request = rng.randrange(RADIO_COUNT) < requester_count and radio.is_admitted(False)
        for is_request in [False] + [True] * has_request:
            frames.append(is_request)
            for relay in relays:
                if rng.random() < CAPTURE_PROBABILITY:
                    relay.note_report(is_request)
        if index % REPORTS_PER_TURN == 0:
            is_congested = rng.choice(relays).is_congested()
            for each in radios:
                each.note_turn(is_congested)
    return sum(frames[len(frames) // 2 :]) / (len(frames) // 2)


def test_requests_of_all_radios_are_limited_to_a_small_share_of_the_frames():
    assert MAX_REQUEST_SHARE / 2 < measure_request_share(RADIO_COUNT) < 2 * MAX_REQUEST_SHARE


def test_requests_of_a_few_radios_are_all_admitted():
    assert measure_request_share(18) > 0.8 * 18 / (RADIO_COUNT + 18)
