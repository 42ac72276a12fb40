"""The placement of late requests and late frames, on a clock that the test sets."""

import asyncio
from types import SimpleNamespace

import pytest

from cellmesh.channel.medium import Medium
from cellmesh.client.model import TransmissionCounts
from cellmesh.live.messages import (
    CarrierSensed,
    FrameEnded,
    FrameReceived,
    SenseCarrier,
    SetConditions,
    SetListening,
    Transmit,
)
from cellmesh.live.node_driver import STALL_LIMIT_US, NodeDriver
from cellmesh.live.request_scheduler import RequestScheduler
from cellmesh.node.host import NEVER_US
from cellmesh.scenario.loading import load_scenario
from tests.support.live_mesh import write_test_scenario

PAYLOAD = bytes(11)
FRAME_DURATION_US = 5_000 + 247_808  # The turnaround and the airtime.
CARRIER_SENSE_US = 5 * 8_192


@pytest.fixture
def channel(tmp_path):
    results = []
    scenario = load_scenario(write_test_scenario(tmp_path / "scenario"))
    scheduler = RequestScheduler(Medium(scenario), results.append)
    scheduler.handle_message(0, SetListening([0, 1, 2, 3], True))
    return scheduler, results


def list_frame_ends(results):
    return [result.time_us for result in results if isinstance(result, FrameEnded)]


def test_late_request_is_placed_at_its_timestamp(channel):
    scheduler, results = channel
    scheduler.handle_message(1_060_000, SenseCarrier(2, 1_050_000))
    scheduler.handle_message(1_061_000, Transmit(1, 1_000_000, PAYLOAD, 22))
    scheduler.resolve_results(2_000_000)
    assert results[0] == CarrierSensed(2, 1_050_000 + CARRIER_SENSE_US, True)
    assert list_frame_ends(results) == [1_000_000 + FRAME_DURATION_US]
    assert set(results[1].rssi_dbm_by_receiver) == {0, 2, 3}
    assert scheduler.counts == TransmissionCounts(on_time=1)


def test_late_sender_of_a_slot_is_placed_exactly_until_the_first_frame_ends(channel):
    scheduler, results = channel
    now_us = 1_000_000 + FRAME_DURATION_US - 1
    scheduler.handle_message(1_000_000, Transmit(1, 1_000_000, PAYLOAD, 22))
    scheduler.resolve_results(now_us)
    scheduler.handle_message(now_us, Transmit(3, 1_000_000, PAYLOAD, 22))
    scheduler.resolve_results(2_000_000)
    assert scheduler.counts == TransmissionCounts(on_time=2)
    assert not any(result.rssi_dbm_by_receiver.keys() & {1, 3} for result in results)


def test_request_behind_resolved_time_is_shifted_or_dropped(channel):
    scheduler, results = channel
    scheduler.handle_message(1_000_000, SenseCarrier(2, 1_000_000))
    scheduler.resolve_results(1_045_000)
    scheduler.handle_message(1_045_000, Transmit(1, 1_000_000, PAYLOAD, 22))
    scheduler.handle_message(1_045_000, Transmit(3, 500_000, PAYLOAD, 22))
    scheduler.resolve_results(2_000_000)
    assert list_frame_ends(results) == [1_000_000 + CARRIER_SENSE_US + FRAME_DURATION_US]
    assert scheduler.counts == TransmissionCounts(shifted=1, dropped=1)


def test_request_waits_for_end_of_own_frame(channel):
    scheduler, results = channel
    for time_us in (0, FRAME_DURATION_US - 20):
        scheduler.handle_message(time_us, Transmit(1, time_us, PAYLOAD, 22))
    scheduler.resolve_results(2_000_000)
    assert list_frame_ends(results) == [FRAME_DURATION_US, 2 * FRAME_DURATION_US]


def test_frame_of_killed_node_is_cut_off_and_partition_applies(channel):
    scheduler, results = channel
    scheduler.handle_message(0, Transmit(1, 0, PAYLOAD, 22))
    scheduler.handle_message(100_000, SetListening([1], False))
    scheduler.handle_message(200_000, SetConditions([0, 0, 5, 5], 0, 200_000))
    scheduler.handle_message(300_000, Transmit(2, 300_000, PAYLOAD, 22))
    scheduler.resolve_results(2_000_000)
    assert [list(result.rssi_dbm_by_receiver) for result in results] == [[3]]


def test_partition_that_is_read_late_applies_to_the_frames_after_it(channel):
    scheduler, results = channel
    scheduler.handle_message(5_000_000, SetConditions([0, 0, 5, 5], 0, 200_000))
    scheduler.handle_message(5_000_000, Transmit(2, 300_000, PAYLOAD, 22))
    scheduler.resolve_results(5_000_000)
    assert [list(result.rssi_dbm_by_receiver) for result in results] == [[3]]


class RecordingHost:
    def __init__(self, driver):
        network = SimpleNamespace(radio=SimpleNamespace(airtime_us=[0] * 256))
        self.provisioning = SimpleNamespace(member=SimpleNamespace(address=0), network=network)
        self.clock = SimpleNamespace(boot_us=500_000)
        self.due_us = NEVER_US
        self.inputs = []

    def step(self, time_us):
        self.inputs.append(("timer", time_us))
        self.due_us = NEVER_US

    def receive_frame(self, time_us, *frame):
        self.inputs.append(("frame", time_us))

    def complete_carrier_sense(self, time_us, is_busy):
        self.inputs.append(("busy" if is_busy else "idle", time_us))


def deliver_inputs(now_us, timer_us, frame_times_us, sense_time_us):
    """Return what the host gets when its process wakes at `now_us`."""

    async def run_driver():
        clock = SimpleNamespace(
            read_us=lambda: 0,
            to_mesh_duration_us=lambda duration_s: round(duration_s * 1e6),
            to_real_duration_s=lambda duration_us: duration_us / 1e6,
        )
        link = SimpleNamespace(send_droppable_message=lambda message: None)
        driver = NodeDriver(RecordingHost, clock, link)
        driver.host.due_us = timer_us
        clock.read_us = lambda: now_us
        driver.sense_carrier(sense_time_us)
        for _ in range(2):
            driver.complete_carrier_sense(CarrierSensed(0, sense_time_us, False))
        for time_us in frame_times_us:
            driver.receive_frame(FrameReceived(time_us, PAYLOAD, -90))
        driver.advance_to_now()
        return driver.host.inputs

    return asyncio.run(run_driver())


def test_slightly_late_inputs_keep_their_timestamps_and_order():
    assert deliver_inputs(1_030_000, 1_010_000, [400_000, 1_005_000, 1_045_000], 1_000_000) == [
        ("idle", 1_000_000),
        ("frame", 1_005_000),
        ("timer", 1_010_000),
        ("frame", 1_045_000),
    ]


def test_stalled_process_drops_buffered_frames_and_does_not_backdate():
    now_us = 1_000_000 + 60 * STALL_LIMIT_US
    assert deliver_inputs(now_us, 1_010_000, [1_045_000, now_us - 10], 1_000_000) == [
        ("timer", now_us),
        ("busy", now_us),
        ("frame", now_us - 10),
    ]
