"""A client that waits for changes stays interruptible."""

import _thread
import contextlib
import socket
import threading

import pytest

from cellmesh.client.connection import Connection


@pytest.fixture
def connection(tmp_path, monkeypatch):
    """Its peer never sends."""
    monkeypatch.chdir(tmp_path)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("peer")
        listener.listen()
        with contextlib.closing(Connection(tmp_path / "peer", "peer", 1)) as connection:
            yield connection


def test_signal_that_interrupts_no_system_call_ends_the_wait(connection):
    """`interrupt_main` has the effect of a SIGINT that arrives just before `recv`."""
    watchdog = threading.Timer(60, connection.close)
    watchdog.start()
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.2, _thread.interrupt_main).start()
        connection.read_line(None)
    assert connection.socket.fileno() != -1
    watchdog.cancel()


@pytest.mark.parametrize("timeout_s", [0, 0.8])
def test_wait_ends_at_its_timeout(connection, timeout_s):
    assert connection.read_line(timeout_s) is None
