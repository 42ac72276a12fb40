import asyncio
import contextlib
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from cellmesh.errors import InputError
from cellmesh.simulation import transport
from cellmesh.simulation.transport import Address, AuthenticationError, FramingCodec, Mode

TOKEN = "0123456789abcdef"


async def start_live_connection(stream, is_server):
    await transport.start_live_connection(asyncio.Protocol(), stream, TOKEN, is_server)


def connect_without_certificate(address):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(list(Mode))
    return context.wrap_socket(socket.create_connection(address, 30))


def test_listener_refuses_other_tokens_modes_and_programs_and_then_accepts():
    with transport.open_listener(Address("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        listener.settimeout(30)
        address = Address(*listener.getsockname())
        accepted = pool.submit(transport.accept_connection, listener, TOKEN)
        with pytest.raises(AuthenticationError, match="tokens differ"):
            transport.connect(address, TOKEN.upper())
        with socket.create_connection(address) as stream:
            stream.sendall(b"GET / HTTP/1.1\r\n\r\n")
        with pytest.raises(AuthenticationError, match="omit --data-directory"):
            asyncio.run(start_live_connection(socket.create_connection(address), is_server=False))
        with (
            pytest.raises(ssl.SSLError, match="CERTIFICATE_REQUIRED"),
            connect_without_certificate(address) as stream,
        ):
            stream.recv(1)
        with (
            contextlib.closing(transport.connect(address, TOKEN)) as client,
            contextlib.closing(accepted.result()) as server,
        ):
            message = bytes(range(256)) * 4096
            sent = pool.submit(server.send_message, message)
            assert client.receive_message() == message
            sent.result()


@pytest.mark.parametrize(
    ("serve_stream", "is_refusal", "expected"),
    [
        (lambda stream: asyncio.run(start_live_connection(stream, True)), True, "a live mesh"),
        (lambda stream: stream.sendall(b"cellmesh-link/1\n" + bytes(32)), True, "this version"),
        (lambda stream: stream.shutdown(socket.SHUT_WR), False, "EOF"),
    ],
)
def test_client_distinguishes_refusal_from_lost_connection(serve_stream, is_refusal, expected):
    with transport.open_listener(Address("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        result = pool.submit(transport.connect, Address(*listener.getsockname()), TOKEN)
        with listener.accept()[0] as stream:
            pool.submit(serve_stream, stream).exception()
            error = result.exception()
    assert expected in str(error)
    assert isinstance(error, AuthenticationError) == is_refusal


def test_silent_peer_ends_live_handshake(monkeypatch):
    monkeypatch.setattr(transport, "HANDSHAKE_TIMEOUT_S", 0.2)
    with (
        transport.open_listener(Address("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname(), 30) as client,
    ):
        with pytest.raises(TimeoutError):
            asyncio.run(start_live_connection(listener.accept()[0], is_server=True))
        assert client.recv(1) == b""


def test_messages_may_arrive_byte_by_byte():
    codec, messages = FramingCodec(), []
    for byte in codec.encode_message(b"") + codec.encode_message(b"text"):
        codec.feed_bytes(bytes([byte]))
        if (message := codec.pop_message()) is not None:
            messages.append(message)
    assert messages == [b"", b"text"]


def test_address_defaults_to_loopback():
    assert transport.parse_address("7000") == ("127.0.0.1", 7000)
    assert str(transport.parse_address("[::1]:7000")) == "[::1]:7000"
    with pytest.raises(InputError, match="HOST:PORT"):
        transport.parse_address("localhost:70000")


def test_short_token_is_refused(monkeypatch):
    monkeypatch.setenv(transport.TOKEN_VARIABLE, "short")
    with pytest.raises(InputError, match=transport.TOKEN_VARIABLE):
        transport.read_token()
