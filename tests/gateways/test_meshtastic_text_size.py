"""Labels keep a text within Meshtastic's payload size."""

from types import SimpleNamespace

import pytest

from cellmesh.client.model import InboxMessage, SentMessage
from cellmesh.gateways.meshtastic.schema import decode_message
from cellmesh.gateways.meshtastic.translation import MAX_TEXT_SIZE_BYTES, Translator
from cellmesh.protocol.values import MAX_MESSAGE_SIZE_BYTES

TEXT = "delayed 5 min".ljust(MAX_MESSAGE_SIZE_BYTES, "x")


@pytest.mark.parametrize("is_earlier", [False, True])
@pytest.mark.parametrize(("delay_s", "expected"), [(None, "time"), (3_599_940, "999")])
def test_labels_fit_beside_the_longest_text(is_earlier, delay_s, expected):
    translator = Translator(0, ())
    translator.set_info(SimpleNamespace(channels=(), migrated_inbox=None))
    message = InboxMessage(1, 5, "id", "ana", 1, "base", TEXT, None, delay_s, False, True)
    packet = decode_message("FromRadio", *translator.encode_inbox_item(message, is_earlier)).packet
    assert len(packet.decoded.payload) <= MAX_TEXT_SIZE_BYTES
    labels, _, text = packet.decoded.payload.decode().rpartition("] ")
    assert (text, labels.startswith("[earlier]")) == (TEXT, is_earlier)
    assert "order" in labels
    assert expected in labels


def test_label_that_cannot_be_abbreviated_precedes_the_whole_text():
    translator, channel = Translator(0, ()), "#" + "c" * 30
    translator.set_info(SimpleNamespace(channels=(), migrated_inbox=None))
    message = InboxMessage(1, 5, "id", "ana", 1, channel, TEXT, 1, 90, urgent=True)
    packets = [
        decode_message("FromRadio", each).packet for each in translator.encode_inbox_item(message)
    ]
    notice = f"[cellmesh] Next text: urgent, {channel}, delayed 2 min"
    assert [each.decoded.payload.decode() for each in packets] == [notice, TEXT, TEXT]
    assert len({each.id for each in packets}) == 3


def test_earlier_expiry_notice_fits_and_has_the_send_time():
    message = SentMessage("id", 1234, "ana", TEXT, "pending", is_expired=True)
    payload = Translator(0, ()).encode_expiry_notice(message, 1, is_earlier=True)
    packet = decode_message("FromRadio", payload).packet
    assert (len(packet.decoded.payload), packet.rx_time) == (MAX_TEXT_SIZE_BYTES, 1234)
    assert packet.decoded.payload.decode().endswith("…")
