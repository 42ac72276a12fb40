"""The emulator under openhop-core, an independent host for MeshCore's KISS modem."""

import contextlib
import queue
import time

import pytest
from openhop_core.hardware.kiss_modem_wrapper import KissModemWrapper

from tests.support.live_mesh import TIMEOUT_S, wait_until
from tests.support.serial_modem import create_modem_mesh, get_port_path

NODES_CSV = "name,kind,latitude,longitude\nana,handheld,39.37,-121.02\nben,handheld,39.38,-121.02\n"
LINKS_CSV = "from,to,path_loss_db\nana,ben,144\n"  # At 22 dBm, 8 dB below the noise floor.
RADIO_CONFIG = {
    "frequency": 915_000_000,
    "bandwidth": 250_000,
    "spreading_factor": 11,
    "coding_rate": 5,
}
PAYLOAD = bytes(range(1, 256))


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    directory = tmp_path_factory.mktemp("openhop")
    options = {"preset": "LongFast", "nodes": NODES_CSV, "links": LINKS_CSV}
    mesh = create_modem_mesh(directory, "ana", "ben", **options)
    path = mesh.scenario / "scenario.toml"
    path.write_text(path.read_text().replace("[channel]", "[channel]\nfading_db = 0"))
    with mesh:
        yield mesh


@contextlib.contextmanager
def connect_host(mesh, name, **settings):
    """Yield the host of a modem that has just been powered on, and a queue of its packets."""
    for action in ("kill", "start"):
        mesh.run_drill(action, name)
    packets = queue.Queue()
    host = KissModemWrapper(
        str(get_port_path(mesh, name)),
        on_frame_received=lambda data, rssi, snr: packets.put((data, rssi, snr)),
        radio_config=RADIO_CONFIG | settings,
        post_open_delay_ms=0,
    )
    try:
        assert host.connect()
        yield host, packets
    finally:
        host.disconnect()


def test_host_reads_the_modems_settings(mesh):
    with connect_host(mesh, "ana", power=17) as (host, _):
        assert host.ping()
        assert (host.modem_version, len(host.modem_identity)) == (2, 32)
        assert host.get_radio_config() == RADIO_CONFIG
        assert host.get_tx_power() == 17
        assert host.get_noise_floor() == -114
        assert host.get_airtime(11) == 313  # (16 + 4.25 + 18) symbols of 8.192 ms.
        assert host.set_signal_report(False) and host.get_signal_report() is False
        assert host.get_battery() is None  # The error response for a command that it lacks.


def test_packet_crosses_the_channel_with_csma_and_noise(mesh):
    with connect_host(mesh, "ana") as (ana, _), connect_host(mesh, "ben") as (ben, packets):
        assert not ben.is_channel_busy()
        start_s = time.monotonic()
        assert ana.send_frame_and_wait(PAYLOAD, timeout=TIMEOUT_S)
        assert time.monotonic() - start_s > 2.1  # The airtime.
        assert packets.get(timeout=TIMEOUT_S) == (PAYLOAD, -113, -8)
        assert ana.send_frame(PAYLOAD)
        wait_until(ben.is_channel_busy)
        assert packets.get(timeout=TIMEOUT_S)[0] == PAYLOAD
        assert not ben.is_channel_busy()


def test_modem_with_another_setting_receives_nothing(mesh):
    with (
        connect_host(mesh, "ana", kiss_full_duplex=True) as (ana, _),
        connect_host(mesh, "ben", spreading_factor=10) as (ben, packets),
    ):
        assert ana.send_frame_and_wait(b"first", timeout=TIMEOUT_S)
        assert ana.send_frame_and_wait(b"second", timeout=TIMEOUT_S)
        assert packets.empty()
        assert ben.configure_radio(spreading_factor=11)
        assert ana.send_frame_and_wait(b"third", timeout=TIMEOUT_S)
        assert packets.get(timeout=TIMEOUT_S)[0] in (b"second", b"third")
