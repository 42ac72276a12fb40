"""A slow or frozen link to the TAK server, and what the history costs the users' links."""

import asyncio
import socket

from cellmesh.gateways.bridge.bridge import SERVER_TIMEOUT_S
from cellmesh.gateways.tak.connection import TakConnection
from tests.support.tak_user import format_event


def test_each_timeout_covers_only_what_a_slow_link_can_carry():
    chat, ping = format_event("c", "b-t-f", "x" * 600).encode(), b"<ping/>"

    async def measure_windows():
        near_socket, far_socket = socket.socketpair()
        reader, writer = await asyncio.open_connection(sock=near_socket)
        far_reader, far_writer = await asyncio.open_connection(sock=far_socket, limit=2**20)
        connection, sizes_bytes, confirmed_sizes_bytes = TakConnection(reader, writer), [], []
        receiver = asyncio.create_task(connection.receive_events(lambda event: None))
        sender = asyncio.create_task(
            connection.send_events(
                [chat] * 500, ping, lambda: confirmed_sizes_bytes.append(sum(sizes_bytes))
            )
        )
        while sum(sizes_bytes) < 500 * len(chat):
            sizes_bytes.append(len(await far_reader.readuntil(ping)) - len(ping))
            far_writer.write(format_event("pong", "t-x-c-t-r", "").encode())
            for _ in range(10):  # The connection handles the pong.
                await asyncio.sleep(0)
        await sender
        receiver.cancel()
        for each in (writer, far_writer):
            each.close()
            await each.wait_closed()
        assert confirmed_sizes_bytes == [500 * len(chat)]
        return sizes_bytes

    assert max(asyncio.run(measure_windows())) * 8 / SERVER_TIMEOUT_S <= 9600
