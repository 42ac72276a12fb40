"""A slow or frozen link to the TAK server, and what the history costs the users' links."""

import asyncio
import socket
import time

from cellmesh.gateways.bridge.bridge import SERVER_TIMEOUT_S
from cellmesh.gateways.tak.connection import TakConnection
from cellmesh.gateways.tak.parsing import get_timestamp
from tests.support.live_mesh import wait_until
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway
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


def test_outage_ends_when_the_server_answers(stub_node):
    with (
        ScriptedTakServer() as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        server.accept_connection()
        wait_until(lambda: server.ping_count > 1)
        server.close_connection()
        server.wait_for_connection_request()
        time.sleep(0.5)  # The gateway has connected, and the server is frozen.
        resume_time = time.time()
        server.accept_connection()
        server.wait_for_chat("The gateway was disconnected")
    notice = next(e for e in server.events if "disconnected" in e.findtext("detail/remarks", ""))
    assert get_timestamp(notice, "time") > resume_time - 0.001  # It is the outage's end.
