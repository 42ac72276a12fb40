import contextlib
import hashlib
from importlib import resources

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellmesh.protocol.text import codec, compress_text, decompress_text
from cellmesh.protocol.text.range_coder import RangeDecoder, RangeEncoder

# Model-written, and absent from the training text.
UNSEEN_TEXTS = {
    "Tender 4 is refilling at the quarry pond, back in 15 minutes": 0.45,
    "does anybody know whether the upper road is still blocked?": 0.45,
    "PULL EVERYONE OFF THE WEST SLOPE": 0.55,
    "El camión está atascado junto al río": 0.7,
    "Дорога перекрыта, идём пешком": 0.5,
    "道路已经封闭我们正在返回": 0.8,
}


@settings(deadline=None)
@given(st.text(max_size=50) | st.text("etaoin shrdluETI019.,!", max_size=200))
def test_round_trip_costs_at_most_one_extra_byte(text):
    data = compress_text(text)
    assert decompress_text(data) == text
    assert len(data) <= len(text.encode()) + 1


@pytest.mark.parametrize("text", ["", "\0", "a" * 200, "\x01\x7f" * 100, "\U0010ffff" * 50])
def test_extreme_text_round_trips(text):
    assert decompress_text(compress_text(text)) == text


@pytest.mark.parametrize(("text", "max_ratio"), UNSEEN_TEXTS.items())
def test_unseen_text_shrinks(text, max_ratio):
    assert len(compress_text(text)) <= max_ratio * len(text.encode())


@pytest.mark.parametrize(
    ("text", "expected_hex"),
    [
        ("", ""),
        ("Copy, on our way.", "2c6fb939"),
        ("ETA 12 min", "3b3d0d1871"),
        ("\x01", "ff01"),
    ],
)
def test_code_matches_the_documented_vectors(text, expected_hex):
    assert compress_text(text).hex() == expected_hex
    assert decompress_text(bytes.fromhex(expected_hex)) == text


def test_model_1_is_frozen():
    model_bytes = resources.files(codec.__package__).joinpath("model-1.msgpack").read_bytes()
    expected = "2abb849d6b776c13f3b7a5ef96edb75cca293c793fd06bcaeed519db22e1d8c0"
    assert hashlib.sha256(model_bytes).hexdigest() == expected


@settings(deadline=None)
@given(st.binary(max_size=260))
def test_arbitrary_data_gives_bounded_text_or_value_error(data):
    with contextlib.suppress(ValueError):
        assert len(decompress_text(data).encode()) <= 200


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b"\xf0abc", "unknown text model version"),
        (b"\xff\xc3", "utf-8"),
        (b"\xff" + b"a" * 201, "size_bytes=201"),
        (codec.encode_utf8(codec._MODEL, b"a b " * 51), "size_bytes=201"),
        (codec.encode_utf8(codec._MODEL, b"abc\xc3"), "utf-8"),
    ],
)
def test_malformed_data_is_refused(data, expected):
    with pytest.raises(ValueError, match=expected):
        decompress_text(data)


def test_oversized_text_is_refused():
    with pytest.raises(ValueError, match="size_bytes=202"):
        compress_text("é" * 101)


@given(st.lists(st.integers(0, 2), max_size=100))
def test_range_code_round_trips_within_a_byte_of_its_information(indexes):
    weights, information_bits = (1, 5, 2), (3, 0.679, 2)
    encoder = RangeEncoder()
    for index in indexes:
        encoder.encode_index(weights, index)
    code = encoder.build_code()
    decoder = RangeDecoder(code)
    assert [decoder.decode_index(weights) for _ in indexes] == indexes
    assert len(code) <= sum(information_bits[index] for index in indexes) / 8 + 1
