"""The options and failures that `cellmesh gateway tak` and `cellmesh gateway mqtt` share."""

import asyncio
import contextlib
import signal
import sqlite3
import subprocess
import sys
import threading

import pytest
from yarl import URL

from cellmesh.cli.gateway import _run_in_thread, _run_until_terminated, gateway_command
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import open_bridge, parse_server_url
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.mqtt.gateway import DEFAULT_PORTS, create_settings


@pytest.fixture
def locator(stub_node):
    return locate_node(stub_node.data_directory, "base")


@pytest.mark.parametrize("kind", ["tak", "mqtt"])
def test_default_server_is_on_loopback(kind):
    (option,) = (each for each in gateway_command.commands[kind].params if "--url" in each.opts)
    assert URL(option.default).host == "127.0.0.1"


@pytest.mark.parametrize(
    "text",
    [
        *("", "127.0.0.1:1883", "udp://127.0.0.1", "mqtt://", "mqtt://a..b", "mqtt://a/topic"),
        *("mqtt://a:0", "mqtt://a:70000", "mqtt://a:x", "mqtt://user:secret@a"),
    ],
)
def test_invalid_url_is_refused(text):
    with pytest.raises(InputError, match=r"--url must be mqtt://HOST\[:PORT\]"):
        parse_server_url(text, DEFAULT_PORTS)


@pytest.mark.parametrize("prefix", ["", "a/", "a/#", "+", "$SYS", "a\n", "a" * 257])
def test_invalid_prefix_is_refused(locator, prefix):
    with pytest.raises(InputError, match="--prefix"):
        create_settings(locator, "mqtt://127.0.0.1", None, prefix)


def test_second_gateway_for_a_node_is_refused(locator):
    with (
        open_bridge(locator, "tak"),
        pytest.raises(InputError, match="already running"),
        open_bridge(locator, "tak"),
    ):
        pass


def test_later_format_is_refused(locator):
    path = locator.get_state_path("mqtt", "sqlite")
    path.parent.mkdir()
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 3")
    with pytest.raises(InputError, match="format_version=3"), open_bridge(locator, "mqtt"):
        pass


@pytest.mark.parametrize(("kind", "module"), [("tak", "pytak"), ("mqtt", "paho")])
def test_missing_extra_is_named(tmp_path, kind, module):
    script = f"import sys; sys.modules[{module!r}] = None; import cellmesh.cli.main as m; m.main()"
    command = [sys.executable, "-c", script, "gateway", kind, "--data-directory", tmp_path]
    result = subprocess.run([*command, "--node", "base"], capture_output=True, text=True)
    assert result.returncode == 2
    assert f"install cellmesh with its extra `{kind}`" in result.stderr


def test_signal_does_not_interrupt_the_thread_of_a_gateway():
    interrupted_event, finished_event = threading.Event(), threading.Event()

    def serve():
        signal.raise_signal(signal.SIGUSR1)
        interrupted_event.wait()
        finished_event.set()

    handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            _run_in_thread(serve)
    finally:
        signal.signal(signal.SIGUSR1, handler)
    interrupted_event.set()
    assert finished_event.wait(120)
    with pytest.raises(ZeroDivisionError):
        _run_in_thread(lambda: 1 / 0)


def test_sigterm_ends_a_gateway_whose_wake_up_socket_is_full():
    async def flood_and_wait():
        loop = asyncio.get_running_loop()
        for _ in range(10_000):
            loop.call_soon_threadsafe(int)
        signal.raise_signal(signal.SIGTERM)
        await asyncio.sleep(30)
        raise AssertionError("SIGTERM was lost")

    _run_until_terminated(flood_and_wait())
