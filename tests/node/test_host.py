import random

import pytest

from cellmesh.analysis.history.recorder import NodeRecorder
from cellmesh.errors import InputError
from cellmesh.node.clock import NodeClock
from cellmesh.node.host import (
    SIMULATED_SYNC_DURATION_US,
    ContractViolationError,
    HostState,
    NodeHost,
    NodeUnavailableError,
)
from cellmesh.node.protocols import parse_options
from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.effects import Effects, MessageDelivered, StoreRecord
from cellmesh.protocol.values import MessageId, WriteRefusedError
from cellmesh.simulation.provisioning import provision_scenario
from cellmesh.storage.simulated import SimulatedStore
from cellmesh.storage.store import StoreError
from tests.support.probe_node import PassiveNode, create_line_scenario, create_transmission

SECOND_US = 1_000_000
SYNC_END_US = SECOND_US + SIMULATED_SYNC_DURATION_US


class RecordingDriver:
    def __init__(self):
        self.calls = []

    def transmit(self, time_us, transmission):
        self.calls.append(("transmit", time_us))

    def sense_carrier(self, time_us):
        self.calls.append(("sense_carrier", time_us))

    def handle_stop(self, time_us, error):
        self.calls.append(("stop", time_us, type(error)))


@pytest.fixture
def driver():
    return RecordingDriver()


@pytest.fixture
def host(driver):
    provisioning = provision_scenario(create_line_scenario(1), random.Random(1))[0]
    recorder = NodeRecorder(lambda chunk: None)
    host = NodeHost(provisioning, PassiveNode, {}, SimulatedStore(), recorder, NodeClock(), driver)
    host.boot(0, random.Random(1))
    run_until(host, SECOND_US)
    return host


def run_until(host, end_us):
    while host.due_us < end_us:
        host.step(host.due_us)


def start_synced_transmission(host):
    delivery = MessageDelivered(MessageId(1, 2, 3), "n1", "#all", "text")
    host.node.timer_effects.append(
        Effects([StoreRecord("key", b"value")], [], [], [delivery], create_transmission(b"frame"))
    )
    host.step(SECOND_US)


def test_transmission_follows_the_sync_of_records_and_inbox(host, driver):
    start_synced_transmission(host)
    run_until(host, SYNC_END_US)
    assert driver.calls == []
    assert host.store.get_inbox_size() == 0
    run_until(host, SYNC_END_US + 1)
    assert driver.calls == [("transmit", SYNC_END_US)]
    assert host.store.open()["key"] == b"value"
    assert host.store.get_inbox_size() == 1


def test_inputs_during_a_sync_are_queued_in_order(host):
    start_synced_transmission(host)
    host.receive_frame(SECOND_US + 1, 0, b"a", -90)
    host.complete_carrier_sense(SECOND_US + 2, True)
    assert host.node.inputs == [("timer", SECOND_US)]
    run_until(host, 2 * SECOND_US)
    assert host.node.inputs[1:] == [
        ("frame", SECOND_US + 1, b"a", -90),
        ("carrier_sense", SYNC_END_US, True),
    ]


def test_crash_during_a_sync_loses_the_write_and_tells_the_client(host):
    results = []
    host.write(SECOND_US, StatusWrite("first"), results.append)
    host.write(SECOND_US + 1, StatusWrite("queued"), results.append)
    host.crash(SYNC_END_US - 1)
    assert [type(result) for result in results] == [NodeUnavailableError] * 2
    assert list(host.store.open()) == ["epoch"]


def test_writes_are_answered_in_order_after_their_syncs(host):
    results = []
    for text in ("first", "x" * 33, "third"):
        host.write(SECOND_US, StatusWrite(text), results.append)
    assert results == []
    run_until(host, 2 * SECOND_US)
    assert isinstance(results[1], WriteRefusedError)
    assert [results[0].value, results[2].value] == ["first", "third"]


def test_failed_sync_stops_the_node_without_transmitting(host, driver):
    host.store.is_full = True
    start_synced_transmission(host)
    run_until(host, 2 * SECOND_US)
    assert driver.calls == [("stop", SYNC_END_US, StoreError)]
    assert host.state is HostState.STOPPED
    assert host.store.get_inbox_size() == 0


def test_paused_node_hears_nothing_and_its_clock_keeps_running(host, driver):
    start_synced_transmission(host)
    host.pause(SECOND_US + 1)
    host.receive_frame(2 * SECOND_US, 0, b"a", -90)
    run_until(host, 9 * SECOND_US)
    assert driver.calls == []
    host.resume(9 * SECOND_US)
    run_until(host, 10 * SECOND_US)
    assert driver.calls == [("transmit", 9 * SECOND_US)]
    assert host.node.inputs == [("timer", SECOND_US)]


def test_shutdown_is_forced_within_30_seconds(host, driver):
    host.begin_shutdown(SECOND_US)
    run_until(host, 31 * SECOND_US)
    assert host.state is HostState.STOPPED
    assert [call[0] for call in driver.calls] == ["stop"]


def test_deadline_before_the_reaction_delay_is_a_contract_violation(host):
    def react_early(arrival_us, payload, rssi_dbm):
        host.node.next_deadline_us = arrival_us + 999

    host.node.reaction_delay_us = 1000
    host.node.receive_frame = react_early
    with pytest.raises(ContractViolationError, match="next_deadline_us"):
        host.receive_frame(SECOND_US, 0, b"a", -90)


def test_timer_that_stays_due_is_a_contract_violation(host):
    host.node.timer_effects = [None] * 2000
    host.step(SECOND_US)
    with pytest.raises(ContractViolationError, match="handle_timer"):
        run_until(host, 2 * SECOND_US)


@pytest.mark.parametrize("drift_ppb", [-20_000, 0, 7, 20_000])
def test_clock_conversions_are_tight(drift_ppb):
    clock = NodeClock(drift_ppb, boot_us=123)
    rng = random.Random(drift_ppb)
    for _ in range(1000):
        monotonic_us, duration_us = rng.randrange(10**12), rng.randrange(10**7)
        time_us = clock.to_true_us(monotonic_us)
        assert clock.to_monotonic_us(time_us - 1) < monotonic_us <= clock.to_monotonic_us(time_us)
        later_us = clock.to_true_us(clock.to_monotonic_us(time_us + 1) + duration_us)
        assert max(later_us - (time_us + 1), 0) >= clock.to_min_true_duration_us(duration_us)


def test_option_needs_a_key_and_a_value():
    assert parse_options(["a=1", "b=x=y"]) == {"a": "1", "b": "x=y"}
    with pytest.raises(InputError, match="KEY=VALUE"):
        parse_options(["a"])
