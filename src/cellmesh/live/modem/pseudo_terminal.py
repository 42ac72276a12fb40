"""The modem's end of an emulated serial line: a pseudo-terminal with a UART's delay."""

import asyncio
import contextlib
import os
import tty
from collections.abc import Callable
from pathlib import Path

from cellmesh.live.clock import MeshClock
from cellmesh.live.modem import kiss

CHUNK_SIZE_BYTES = 16  # Like the FIFO of a UART, the host gets this many bytes at a time.

_READ_SIZE_BYTES = 4096


class PseudoTerminal:
    """`handle_byte` gets each byte with the time, possibly a later one, at which it is complete."""

    def __init__(
        self, port_path: Path, clock: MeshClock, handle_byte: Callable[[int, int], None]
    ) -> None:
        self._port_path = port_path
        self._clock = clock
        self._handle_byte = handle_byte
        self._input_idle_us = 0.0
        self._output: asyncio.Queue[tuple[int, bytes]] = asyncio.Queue()
        # The host's end stays open here, so that a read does not fail while no host is attached.
        self._modem_descriptor, self._host_descriptor = os.openpty()
        tty.setraw(self._host_descriptor)
        os.set_blocking(self._modem_descriptor, False)
        port_path.unlink(missing_ok=True)
        # After a kill, a link to /dev/pts/N would lead to the next terminal that gets that number.
        port_path.symlink_to(f"/proc/{os.getpid()}/fd/{self._host_descriptor}")
        asyncio.get_running_loop().add_reader(self._modem_descriptor, self._read_input)
        self._output_task = asyncio.create_task(self._write_output())

    def close(self) -> None:
        self._output_task.cancel()
        asyncio.get_running_loop().remove_reader(self._modem_descriptor)
        self._port_path.unlink(missing_ok=True)
        os.close(self._modem_descriptor)
        os.close(self._host_descriptor)

    def send_bytes(self, time_us: int, data: bytes) -> None:
        """The first bit leaves at `time_us`, or after the earlier output."""
        self._output.put_nowait((max(time_us, self._clock.read_us()), data))

    def _read_input(self) -> None:
        data = os.read(self._modem_descriptor, _READ_SIZE_BYTES)
        self._input_idle_us = max(self._input_idle_us, self._clock.read_us())
        for byte in data:
            self._input_idle_us += kiss.BYTE_DURATION_US
            self._handle_byte(byte, round(self._input_idle_us))

    async def _write_output(self) -> None:
        idle_us = 0
        while True:
            time_us, data = await self._output.get()
            idle_us = max(idle_us, time_us)
            for offset in range(0, len(data), CHUNK_SIZE_BYTES):
                chunk = data[offset : offset + CHUNK_SIZE_BYTES]
                idle_us += kiss.compute_serial_duration_us(len(chunk))
                await self._clock.sleep_until(idle_us)
                with contextlib.suppress(BlockingIOError):  # No host reads, so the bytes are lost.
                    os.write(self._modem_descriptor, chunk)
