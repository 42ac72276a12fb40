"""The order labels of messages that follow those of a replaced disk on the page."""

import time

import pytest
from msgspec.structs import replace

from tests.support.gateways import get_json, run_gateway
from tests.support.live_mesh import wait_until


def read_warnings(gateway):
    entries = get_json(gateway, "/api/messages")["entries"]
    return {entry["text"]: entry["delay_warning"] for entry in entries}


@pytest.mark.parametrize(
    ("message_id", "sender", "age_s", "expected"),
    [
        ("1-0000000a-9", "ana", 30, "late"),
        ("1-0000000a-11", "ana", 30, None),
        ("1-0000000b-1", "ana", 30, "order unknown"),
        ("1-0000000b-1", "ana", 0, None),
        ("2-0000000b-1", "ben", 30, None),
    ],
)
def test_message_below_a_later_one_of_a_replaced_disk_is_labelled(
    stub_node, message_id, sender, age_s, expected
):
    stub_node.deliver_message(1, "base", "road closed")
    shown = stub_node.inbox[0] = replace(stub_node.inbox[0], message_id="1-0000000a-10")
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        wait_until(lambda: read_warnings(gateway))
        stub_node.stop()
        now = time.time()
        fields = {"text": "road open", "received_at": now, "sent_at": now - age_s, "delay_s": age_s}
        stub_node.inbox = [replace(shown, message_id=message_id, sender=sender, **fields)]
        stub_node.inbox_id = "second-disk"
        stub_node.start()
        wait_until(lambda: len(read_warnings(gateway)) == 2)
        assert read_warnings(gateway) == {"road closed": None, "road open": expected}
