import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from cellmesh.errors import InputError
from cellmesh.simulation import transport
from cellmesh.simulation.transport import Address, AuthenticationError, RecordCodec

TOKEN = "0123456789abcdef"


def test_listener_refuses_other_tokens_and_programs_and_then_accepts():
    with transport.open_listener(Address("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        listener.settimeout(30)
        address = Address(*listener.getsockname())
        accepted = pool.submit(transport.accept_connection, listener, TOKEN)
        with pytest.raises(AuthenticationError, match="tokens differ"):
            transport.connect(address, TOKEN.upper())
        with socket.create_connection(address) as stream:
            stream.sendall(b"GET / HTTP/1.1\r\n\r\n")
        with (
            contextlib.closing(transport.connect(address, TOKEN)) as client,
            contextlib.closing(accepted.result()) as server,
        ):
            message = bytes(range(256)) * 4096
            sent = pool.submit(server.send_message, message)
            assert client.receive_message() == message
            sent.result()


def create_codec_pair():
    return RecordCodec(b"a" * 32, b"b" * 32), RecordCodec(b"b" * 32, b"a" * 32)


def test_records_are_encrypted_and_may_arrive_byte_by_byte():
    sender, receiver = create_codec_pair()
    data = sender.encode_message(b"") + sender.encode_message(b"private key")
    assert b"private" not in data
    messages = []
    for byte in data:
        receiver.feed_bytes(bytes([byte]))
        if (message := receiver.pop_message()) is not None:
            messages.append(message)
    assert messages == [b"", b"private key"]


@pytest.mark.parametrize("defect", ["altered", "replayed", "oversized"])
def test_bad_record_is_refused(defect):
    sender, receiver = create_codec_pair()
    first, second = sender.encode_message(b""), sender.encode_message(b"text")
    bad_records = {
        "altered": second[:-1] + bytes([second[-1] ^ 1]),
        "replayed": first,
        "oversized": b"\xff" * 4,
    }
    receiver.feed_bytes(first + bad_records[defect])
    assert receiver.pop_message() == b""
    with pytest.raises(AuthenticationError):
        receiver.pop_message()


def test_address_defaults_to_loopback():
    assert transport.parse_address("7000") == ("127.0.0.1", 7000)
    assert str(transport.parse_address("[::1]:7000")) == "[::1]:7000"
    with pytest.raises(InputError, match="HOST:PORT"):
        transport.parse_address("localhost:70000")


def test_short_token_is_refused(monkeypatch):
    monkeypatch.setenv(transport.TOKEN_VARIABLE, "short")
    with pytest.raises(InputError, match=transport.TOKEN_VARIABLE):
        transport.read_token()
