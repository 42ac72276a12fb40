"""Text to bytes and back: range coding under the static model, or raw UTF-8 if that is shorter."""

import contextlib
import functools
from importlib import resources

import msgspec

from cellmesh.protocol.text.model import (
    BOUNDARY_SYMBOL,
    DIGIT_SYMBOL,
    FOLDING_TABLE,
    CaseHistory,
    ModelTables,
    TextModel,
    is_letter,
)
from cellmesh.protocol.text.range_coder import RangeDecoder, RangeEncoder, RangeExhaustedError
from cellmesh.protocol.values import MAX_MESSAGE_SIZE_BYTES

MODEL_VERSION = 1
MODEL_FILE_NAME = f"model-{MODEL_VERSION}.msgpack"
RAW_PREFIX = b"\xff"
# First bytes below 0xF0 select model 1, at a cost of 0.09 bits. Later models take 0xF0 to 0xFE.
FIRST_RESERVED_BYTE = 0xF0
_VERSION_WEIGHTS = (FIRST_RESERVED_BYTE, 256 - FIRST_RESERVED_BYTE)
_DIGIT_WEIGHTS = (1,) * 10
_CASE_BIT = 0x20
# Nodes that share an interpreter code the same recent texts.
_CACHE_ENTRY_COUNT = 1024

# Loaded on import, so that a parent process loads it once for all its forks.
_MODEL = TextModel(
    msgspec.msgpack.decode(
        resources.files(__package__).joinpath(MODEL_FILE_NAME).read_bytes(), type=ModelTables
    )
)


@functools.lru_cache(_CACHE_ENTRY_COUNT)
def compress_text(text: str) -> bytes:
    """Return at most one byte more than the UTF-8 of `text`. The caller carries the length."""
    utf8 = text.encode()
    _validate_size(len(utf8))
    if not utf8:
        return b""
    with contextlib.suppress(RangeExhaustedError):
        code = encode_utf8(_MODEL, utf8) or b"\0"
        if len(code) <= len(utf8):
            return code
    return RAW_PREFIX + utf8


@functools.lru_cache(_CACHE_ENTRY_COUNT)
def decompress_text(data: bytes) -> str:
    """Invert `compress_text`. Raise ValueError if `data` is malformed or its text is too long."""
    if not data or data.startswith(RAW_PREFIX):
        utf8 = data[1:]
        _validate_size(len(utf8))
        return utf8.decode()
    if data[0] >= FIRST_RESERVED_BYTE:
        raise ValueError(f"first_byte={data[0]:#x} selects an unknown text model version")
    _validate_size(len(data))
    return _decode_utf8(_MODEL, data).decode()


def encode_utf8(model: TextModel, utf8: bytes) -> bytes:
    encoder = RangeEncoder()
    encoder.encode_index(_VERSION_WEIGHTS, 0)
    history = bytearray([BOUNDARY_SYMBOL])
    cases = CaseHistory()
    for byte in (*utf8, BOUNDARY_SYMBOL):
        symbol = FOLDING_TABLE[byte]
        for symbols, weights in model.iterate_distributions(history):
            if (index := symbols.find(symbol)) >= 0:
                encoder.encode_index(weights, index)
                break
            encoder.encode_index(weights, len(symbols))
        if is_letter(symbol):
            is_upper = byte != symbol
            case_weights = model.get_case_weights(cases.compute_context(history, symbol))
            encoder.encode_index(case_weights, is_upper)
            cases.append_case(is_upper)
        elif symbol == DIGIT_SYMBOL:
            encoder.encode_index(_DIGIT_WEIGHTS, byte - DIGIT_SYMBOL)
        history.append(symbol)
    return encoder.build_code()


def _decode_utf8(model: TextModel, code: bytes) -> bytearray:
    decoder = RangeDecoder(code)
    decoder.decode_index(_VERSION_WEIGHTS)
    history = bytearray([BOUNDARY_SYMBOL])
    cases = CaseHistory()
    utf8 = bytearray()
    while (symbol := _decode_symbol(model, decoder, history)) != BOUNDARY_SYMBOL:
        byte = symbol
        if is_letter(symbol):
            case_weights = model.get_case_weights(cases.compute_context(history, symbol))
            is_upper = decoder.decode_index(case_weights) == 1
            cases.append_case(is_upper)
            byte -= is_upper * _CASE_BIT
        elif symbol == DIGIT_SYMBOL:
            byte += decoder.decode_index(_DIGIT_WEIGHTS)
        utf8.append(byte)
        _validate_size(len(utf8))
        history.append(symbol)
    return utf8


def _decode_symbol(model: TextModel, decoder: RangeDecoder, history: bytearray) -> int:
    for symbols, weights in model.iterate_distributions(history):
        if (index := decoder.decode_index(weights)) < len(symbols):
            return symbols[index]
    raise AssertionError("the empty context lists every symbol and has no escape")


def _validate_size(size_bytes: int) -> None:
    if size_bytes > MAX_MESSAGE_SIZE_BYTES:
        raise ValueError(
            f"text size_bytes={size_bytes} exceeds max_size_bytes={MAX_MESSAGE_SIZE_BYTES}"
        )
