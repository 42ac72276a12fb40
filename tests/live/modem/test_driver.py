"""The driver on an emulator in the same process, whose radio requests the test records."""

import asyncio
import contextlib
import time
from dataclasses import replace

import pytest
import serial

from cellmesh.channel.medium import Medium
from cellmesh.live.clock import MeshClock
from cellmesh.live.messages import CarrierSensed, SenseCarrier, SetListening, Transmit
from cellmesh.live.modem import connection, driver, kiss
from cellmesh.live.modem.connection import ModemError
from cellmesh.live.modem.emulator import ModemEmulator
from cellmesh.live.request_scheduler import RequestScheduler
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import RadioConfig
from tests.support.live_mesh import TIMEOUT_S
from tests.support.serial_modem import write_modem_scenario

RADIO = RadioConfig(915, 7, 500, 5, 32)
PAYLOAD = bytes(range(1, 256))  # With both bytes that need an escape.


class ModemFixture:
    def __init__(self, directory, radio=RADIO):
        self.clock = MeshClock.start_at(0, 1)
        self.port_path = directory / "modem.tty"
        self.requests, self.results = asyncio.Queue(), asyncio.Queue()
        self.modem = ModemEmulator(
            self.port_path, 0, RADIO, 22, self.clock, self.requests.put_nowait
        )
        self.driver = driver.ModemDriver(
            str(self.port_path), radio, self.clock, self.results.put_nowait
        )

    async def start_driver(self):
        await self.driver.connect()
        self.task = asyncio.create_task(self.driver.run())

    def submit_packet(self, payload, delay_us=200_000, tx_power_dbm=22):
        request = Transmit(0, self.clock.read_us() + delay_us, payload, tx_power_dbm)
        self.driver.submit_request(request)
        return request

    async def transmit_packet(self, payload, **options):
        """Return the driver's request and the modem's. A busy machine may need several attempts."""
        while True:
            request = self.submit_packet(payload, **options)
            with contextlib.suppress(TimeoutError):
                return request, await asyncio.wait_for(self.requests.get(), 1)

    def write_to_port(self, data):
        with serial.Serial(str(self.port_path)) as port:
            port.write(data)


@pytest.fixture
def run_test(tmp_path):
    def run_with_modem(test, radio=RADIO):
        async def run_main():
            with contextlib.closing((fixture := ModemFixture(tmp_path, radio)).modem):
                async with asyncio.timeout(TIMEOUT_S):
                    await test(fixture)

        asyncio.run(run_main())

    return run_with_modem


def test_frames_have_their_power_and_are_never_early(run_test):
    async def check(fixture):
        await fixture.start_driver()
        for tx_power_dbm in (22, -5, 10):
            request, sent = await fixture.transmit_packet(PAYLOAD, tx_power_dbm=tx_power_dbm)
            assert (sent.payload, sent.tx_power_dbm) == (PAYLOAD, tx_power_dbm)
            assert sent.time_us >= request.time_us

    run_test(check)


def test_received_packet_has_the_signals_power_and_is_never_early(run_test):
    async def check(fixture):
        await fixture.start_driver()
        time_us = fixture.clock.read_us()
        fixture.modem.receive_packet(time_us, PAYLOAD, -117)
        frame = await fixture.results.get()
        assert (frame.payload, frame.rssi_dbm) == (PAYLOAD, -117)
        assert frame.time_us >= time_us
        assert fixture.clock.read_us() >= time_us + 22_000  # The UART's time for 255 bytes.

    run_test(check)


def test_packet_that_missed_its_slot_is_never_sent(run_test):
    async def check(fixture):
        await fixture.start_driver()
        fixture.submit_packet(b"late before its first byte", -100_000)
        fixture.submit_packet(b"late before its last byte")
        await asyncio.sleep(0.05)
        time.sleep(0.3)  # The process stalls.
        assert (await fixture.transmit_packet(b"on time"))[1].payload == b"on time"
        assert fixture.driver.counts.late >= 2

    run_test(check)


def test_packet_that_a_killed_driver_left_unfinished_is_never_sent(run_test):
    async def check(fixture):
        fixture.write_to_port(
            kiss.encode_hardware_frame(kiss.Hardware.SET_RADIO, kiss.encode_radio(RADIO))
            + kiss.encode_frame(kiss.Command.FULL_DUPLEX, b"\x01")
            + kiss.encode_frame(kiss.Command.TX_DELAY, b"\x00")
            + kiss.encode_frame(kiss.Command.DATA, b"x")[:-1]
        )
        await asyncio.sleep(0.05)
        await fixture.start_driver()
        assert (await fixture.transmit_packet(b"new"))[1].payload == b"new"

    run_test(check)


def test_rebooted_modem_is_configured_again(run_test, caplog):
    async def check(fixture):
        await fixture.start_driver()
        fixture.write_to_port(kiss.encode_hardware_frame(kiss.Hardware.REBOOT))
        assert (await fixture.transmit_packet(b"after"))[1].payload == b"after"

    run_test(check)
    assert "it has lost its settings" in caplog.text


@pytest.mark.parametrize("is_locked", [False, True])
def test_carrier_sense_reads_the_receivers_lock(run_test, is_locked):
    async def check(fixture):
        await fixture.start_driver()
        fixture.driver.submit_request(SenseCarrier(0, fixture.clock.read_us()))
        assert not (await fixture.requests.get()).uses_cad
        fixture.modem.complete_lock_query(is_locked)
        assert (await fixture.results.get()).is_busy == is_locked

    run_test(check)


def test_modem_with_another_preamble_is_refused(run_test):
    async def check(fixture):
        with pytest.raises(ModemError, match="preamble or modem setting differs"):
            await fixture.driver.connect()

    run_test(check, replace(RADIO, preamble_symbols=16))


def test_port_that_is_in_use_or_silent_is_refused(run_test, monkeypatch):
    async def check(fixture):
        with (
            serial.Serial(str(fixture.port_path), exclusive=True),
            pytest.raises(ModemError, match="another program uses it"),
        ):
            await fixture.driver.connect()
        monkeypatch.setattr(connection, "MAX_ATTEMPT_COUNT", 1)
        monkeypatch.setattr(fixture.modem, "_handle_frame", lambda *arguments: None)
        with pytest.raises(ModemError, match="no answer to PING"):
            await fixture.driver.connect()

    run_test(check)


def test_only_cad_detects_a_frame_whose_preamble_was_missed(tmp_path):
    results = []
    scenario = load_scenario(write_modem_scenario(tmp_path / "scenario"))
    scheduler = RequestScheduler(Medium(scenario), results.append)
    scheduler.handle_message(0, SetListening([0, 1, 2], True))
    scheduler.handle_message(0, Transmit(1, 0, PAYLOAD, 22))
    scheduler.handle_message(100_000, SetListening([3], True))
    for node, uses_cad in (2, False), (3, False), (3, True):
        scheduler.handle_message(200_000, SenseCarrier(node, 200_000, uses_cad))
    scheduler.resolve_results(2_000_000)
    assert [each.is_busy for each in results if isinstance(each, CarrierSensed)] == [
        True,
        False,
        True,
    ]
