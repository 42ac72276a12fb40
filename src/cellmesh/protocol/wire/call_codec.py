"""Bit coding of an emergency cell's call, and of a log of calls."""

from cellmesh.protocol.calls import NO_CALL, UNNUMBERED_PREFIX, CallValue, pack_call, unpack_call
from cellmesh.protocol.core.call_log import LogValue, join_logs
from cellmesh.protocol.core.records import SESSION_ID_BITS
from cellmesh.protocol.values import MAX_EMERGENCY_SIZE_BYTES
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.text_codec import read_text, write_text

MAX_LOG_SIZE = 256
MAX_STAMP_DIFFERENCE_CODE = 1 << 50
STAMP_DIFFERENCE_ORDER = 16


def _write_fields(writer: BitWriter, call: CallValue, previous: CallValue) -> None:
    writer.write_flag(call.is_active)
    if not writer.write_flag(call.session_id == previous.session_id):
        writer.write_bits(call.session_id, SESSION_ID_BITS)
    writer.write_unsigned(call.number, 1)
    if not writer.write_flag(call.text == previous.text):
        write_text(writer, call.text)


def _read_fields(reader: BitReader, previous: CallValue) -> CallValue:
    is_active = reader.read_flag()
    session_id = previous.session_id if reader.read_flag() else reader.read_bits(SESSION_ID_BITS)
    if session_id < 0:
        raise MalformedFrameError("a fragmented call refers to its frame")
    number = reader.read_unsigned(1)
    text = previous.text if reader.read_flag() else read_text(reader, MAX_EMERGENCY_SIZE_BYTES)
    call = CallValue(session_id, number, text, is_active)
    if not number and call[:2] != (unpack_call(UNNUMBERED_PREFIX + text) or call)[:2]:
        raise MalformedFrameError(f"{session_id=} of a call of number=0 does not match its text")
    return call


def write_call(writer: BitWriter, value: str, frame_session_id: int) -> None:
    call = unpack_call(value)
    writer.write_flag(call is not None)
    if call is not None:
        _write_fields(writer, call, CallValue(frame_session_id, 0, "", False))


def read_call(reader: BitReader, frame_session_id: int) -> str:
    if not reader.read_flag():
        return NO_CALL
    return pack_call(_read_fields(reader, CallValue(frame_session_id, 0, "", False)))


def write_call_log(writer: BitWriter, log: LogValue, stamp: int) -> None:
    omitted_count, versions = log
    writer.write_unsigned(omitted_count)
    writer.write_unsigned(len(versions) - 1)
    previous = CallValue(0, 0, "", False)
    for next_stamp, value in versions:
        call = unpack_call(value)
        assert call is not None
        writer.write_signed(next_stamp - stamp, STAMP_DIFFERENCE_ORDER)
        _write_fields(writer, call, previous)
        stamp, previous = next_stamp, call


def read_call_log(reader: BitReader, stamp: int) -> LogValue:
    omitted_count, versions, call = reader.read_unsigned(), [], CallValue(0, 0, "", False)
    for _ in range(reader.read_unsigned(0, MAX_LOG_SIZE) + 1):
        stamp += reader.read_signed(STAMP_DIFFERENCE_ORDER, MAX_STAMP_DIFFERENCE_CODE)
        call = _read_fields(reader, call)
        versions.append((stamp, pack_call(call)))
    log = (omitted_count, tuple(versions))
    if join_logs(log, log) != log:
        raise MalformedFrameError("a call log has unordered, repeated or excess entries")
    return log
