"""Which texts the next Meshtastic client gets, from a gateway process with its real timeouts."""

import contextlib
import json
import signal
import socket
import time

import pytest
from meshtastic.protobuf.portnums_pb2 import PortNum

from cellmesh.client import NodeClient
from cellmesh.gateways.follower import TIMER_INTERVAL_S
from cellmesh.gateways.meshtastic.read_tracker import MIN_READER_DURATION_S
from tests.support.gateways import (
    read_line_containing,
    run_gateway,
    run_meshtastic_cli,
    start_meshtastic_cli,
)
from tests.support.live_mesh import (
    TIMEOUT_S,
    LiveMesh,
    create_backup,
    restore_backup,
    restore_node_afterwards,
    wait_until,
)
from tests.support.meshtastic_client import BASE, BEN, Error, create_admin_packet, open_client

READER_DURATION_S = MIN_READER_DURATION_S + TIMER_INTERVAL_S
# As beee6b0 encodes `meshtastic-ADDRESS.json`.
RELEASED_STATE = (
    '{"position":["580bcbadbca1f983",2,1799475891.25],"expired_message_ids":[],"format_version":1}'
)


def start_gateway(stub_node):
    return run_gateway("meshtastic", stub_node.data_directory, stub_node.name)


@contextlib.contextmanager
def open_reader(gateway, config_ids=(5,)):
    with open_client(gateway) as client:
        for config_id in config_ids:
            client.read_handshake(config_id)
        yield client


def read_entry(client):
    """Read a text and the sender's list entry that follows it, which leaves no unread data."""
    text = client.read_text()
    assert next(client.messages).HasField("node_info")
    return text


def read_all_texts(gateway, stub_node):
    """Return the texts that a new client gets before a new inbox entry."""
    marker = f"marker {len(stub_node.inbox)}"
    stub_node.deliver_message(1, "#all", marker)
    with open_reader(gateway) as client:
        return list(iter(lambda: read_entry(client), marker))


def read_backlog(gateway, stub_node):
    """Return the texts that no client has consumed."""
    return [text for text in read_all_texts(gateway, stub_node) if not text.startswith("[earlier]")]


def test_texts_reach_next_client_after_official_cli_hangs_and_is_killed(stub_node):
    with start_gateway(stub_node) as gateway:
        with start_meshtastic_cli(gateway, "--listen") as process:
            read_line_containing(process, "Connected to radio")
            process.send_signal(signal.SIGSTOP)
            stub_node.deliver_message(1, "base", "first")
            stub_node.deliver_message(2, "#all", "second")
            time.sleep(READER_DURATION_S)
            assert read_backlog(gateway, stub_node) == ["first", "second"]
        assert read_backlog(gateway, stub_node) == ["first", "second", "marker 2"]


def test_half_close_before_reset_consumes_nothing(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway) as client:
            stub_node.deliver_message(1, "base", "unread")
            time.sleep(READER_DURATION_S)
            client.send_message(disconnect=True)
            client.socket.shutdown(socket.SHUT_WR)
            time.sleep(0.25)
        assert read_backlog(gateway, stub_node) == ["unread"]


def test_read_texts_are_consumed_and_others_survive_gateway_restart(stub_node):
    stub_node.deliver_message(1, "#all", "before the first gateway")
    with start_gateway(stub_node) as gateway:
        stub_node.deliver_message(1, "#all", "while no client was connected")
        with open_reader(gateway) as client:
            assert read_entry(client) == "[earlier] before the first gateway"
            assert read_entry(client) == "while no client was connected"
            time.sleep(MIN_READER_DURATION_S)
        assert read_backlog(gateway, stub_node) == []  # Too short to consume its marker.
    stub_node.deliver_message(1, "#all", "while no gateway ran")
    with start_gateway(stub_node) as gateway:
        assert read_backlog(gateway, stub_node) == ["marker 2", "while no gateway ran"]


def test_expiry_notice_waits_for_next_reader(stub_node):
    with NodeClient(stub_node.data_directory, stub_node.name) as node:
        node.send_message("ben", "pull back")
    stub_node.set_message_state(0, "acknowledged", is_expired=True)
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway) as client:
            assert read_entry(client).endswith("stopped trying: pull back")
            time.sleep(MIN_READER_DURATION_S)
        assert read_backlog(gateway, stub_node) == []


def test_client_that_waits_for_acknowledgement_consumes_nothing(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway) as client:
            client.send_packet(b"never acknowledged")
            stub_node.deliver_message(1, "#all", "not printed")
            assert read_entry(client) == "not printed"
            time.sleep(MIN_READER_DURATION_S)
        assert read_backlog(gateway, stub_node) == ["not printed"]


def test_client_without_nodes_consumes_only_texts_before_its_last_frame(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway, (69420,)) as client:
            stub_node.deliver_message(1, "#all", "read by the client")
            assert read_entry(client) == "read by the client"
            time.sleep(MIN_READER_DURATION_S)
            client.send_message(heartbeat={})
            assert next(client.messages).HasField("queueStatus")
            stub_node.deliver_message(1, "#all", "read by the port forwarder")
            assert read_entry(client) == "read by the port forwarder"
        assert read_backlog(gateway, stub_node) == ["read by the port forwarder"]


def test_text_that_reuses_a_read_cursor_after_restore_is_forwarded(tmp_path):
    def send_text(sender, text):
        with mesh.connect(sender) as node:
            message = node.send_message("ana", text)
            assert (
                node.wait_for_message(message.message_id, "delivered", TIMEOUT_S).state
                == "delivered"
            )

    with (
        LiveMesh(tmp_path) as mesh,
        run_gateway("meshtastic", mesh.data_directory, "ana") as gateway,
    ):
        create_backup(mesh, tmp_path / "backup")
        with open_reader(gateway, (69420, 69421)) as client:
            send_text("ben", "before the restore")
            assert client.read_text().endswith("before the restore")
            gateway.process.send_signal(signal.SIGSTOP)  # Until the new entry has the cursor.
            try:
                restore_backup(mesh, tmp_path / "backup")
                send_text("cho", "after the restore")
            finally:
                gateway.process.send_signal(signal.SIGCONT)
            assert client.read_text().endswith("after the restore")


def test_new_inbox_id_of_an_intact_inbox_repeats_no_text(tmp_path):
    def send_text(sender, recipient, text):
        with mesh.connect(sender) as node:
            node.send_message(recipient, text, idempotency_key=text)

    with (
        LiveMesh(tmp_path) as mesh,
        run_gateway("meshtastic", mesh.data_directory, "ana") as gateway,
        open_reader(gateway, (69420, 69421)) as client,
    ):
        send_text("ben", "ana", "before the backup")
        assert client.read_text().endswith("before the backup")
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"):
            send_text("ana", "ben", "lost in the restore")
        send_text("cho", "ana", "after the restore")
        assert client.read_text().endswith("after the restore")


@pytest.mark.parametrize("contents", ["{", '{"format_version": 9}'])
def test_unreadable_position_forwards_whole_inbox(stub_node, contents):
    stub_node.deliver_message(1, "#all", "first")
    (stub_node.data_directory / "gateways").mkdir()
    (stub_node.data_directory / "gateways" / "meshtastic-0.json").write_text(contents)
    with start_gateway(stub_node) as gateway:
        assert read_backlog(gateway, stub_node) == ["first"]
        assert "forwarding the whole inbox" in gateway.log_path.read_text()


def read_remaining_data(client):
    """Close in order, with nothing unread."""
    client.socket.shutdown(socket.SHUT_WR)
    list(client.messages)


def test_first_gateway_that_starts_before_its_node_skips_nothing(stub_node):
    stub_node.stop()
    with start_gateway(stub_node) as gateway:
        stub_node.start()
        stub_node.deliver_message(1, "base", "evacuate")
        assert read_backlog(gateway, stub_node) == ["evacuate"]


def test_client_that_waited_for_a_nak_consumes_nothing(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway) as client:
            client.send_packet(b"call", to=BEN)
            stub_node.deliver_message(1, "#all", "not printed")
            assert read_entry(client) == "not printed"
            time.sleep(MIN_READER_DURATION_S)
            stub_node.set_message_state(0, "acknowledged", is_expired=True)
            assert client.read_routing() == (77, BASE, Error.MAX_RETRANSMIT)
            assert "stopped trying" in read_entry(client)
            read_remaining_data(client)
        assert "not printed" in read_backlog(gateway, stub_node)


@pytest.mark.parametrize(
    "config_ids",
    [(5,), (69420,), (69420, 69421)],
    ids=["cli", "cli_without_nodes", "phone_app"],
)
def test_client_consumes_nothing_after_a_setting(stub_node, config_ids):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway, config_ids) as client:
            client.send_packet(**create_admin_packet(reboot_seconds=1))
            client.read_routing()
            stub_node.deliver_message(1, "#all", "hello")
            assert read_entry(client) == "hello"
            time.sleep(MIN_READER_DURATION_S + 0.5)
            client.send_message(heartbeat={})
            assert next(client.messages).HasField("queueStatus")
        assert read_backlog(gateway, stub_node) == ["hello"]


def test_client_that_leaves_just_after_a_late_setting_consumes_nothing(stub_node):
    with start_gateway(stub_node) as gateway:
        stub_node.deliver_message(1, "base", "not printed")
        with open_reader(gateway) as client:
            assert read_entry(client) == "not printed"
            time.sleep(MIN_READER_DURATION_S)
            client.send_packet(**create_admin_packet(reboot_seconds=1))
            client.read_routing()
        assert read_backlog(gateway, stub_node) == ["not printed"]


def test_client_that_reconnects_gets_its_acknowledgement_and_consumes_nothing(stub_node):
    with contextlib.ExitStack() as stack, start_gateway(stub_node) as gateway:
        client = stack.enter_context(open_reader(gateway))
        client.send_packet(b"call", to=BEN)
        client.read_handshake()  # Answered after the packet.
    stub_node.deliver_message(1, "#all", "not printed")
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway) as client:
            assert read_entry(client) == "not printed"
            time.sleep(MIN_READER_DURATION_S)
            stub_node.set_message_state(0, "delivered")
            stub_node.deliver_message(1, "#all", "after the receipt")
            packet = client.read_until(lambda message: message.HasField("packet"))[-1].packet
            assert (packet.decoded.portnum, packet.decoded.request_id) == (PortNum.ROUTING_APP, 77)
            assert read_entry(client) == "after the receipt"
        assert read_backlog(gateway, stub_node) == ["not printed", "after the receipt"]


def test_phone_that_is_lost_in_its_first_stage_consumes_nothing(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway, (69420,)) as client:
            stub_node.deliver_message(1, "#all", "read by the port forwarder")
            read_entry(client)
            time.sleep(MIN_READER_DURATION_S)
        assert read_backlog(gateway, stub_node) == ["read by the port forwarder"]


def test_heartbeat_that_crosses_a_text_does_not_consume_it(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway, (69420,)) as client:
            stub_node.deliver_message(1, "#all", "read by the client")
            read_entry(client)
            time.sleep(MIN_READER_DURATION_S)
            for text in ("in flight", "also in flight"):
                stub_node.deliver_message(1, "#all", text)
                read_entry(client)
            client.send_message(heartbeat={})
            assert next(client.messages).HasField("queueStatus")
        assert read_backlog(gateway, stub_node) == ["in flight", "also in flight"]


@pytest.mark.parametrize("has_released_file", [False, True])
def test_restore_before_the_first_read_skips_nothing(tmp_path, has_released_file):
    def deliver_texts(*texts):
        with mesh.connect("ben") as ben:
            for text in texts:
                message = ben.send_message("ana", text)
            assert ben.wait_for_message(message.message_id, "delivered", TIMEOUT_S).state == (
                "delivered"
            )

    with LiveMesh(tmp_path) as mesh:
        state_path = mesh.data_directory / "gateways" / "meshtastic-1.json"
        create_backup(mesh, tmp_path / "backup")
        deliver_texts("before the gateway")
        if has_released_file:  # As 5bce3e4 stored its first position.
            with mesh.connect("ana") as ana:
                position = [ana.get_info().inbox_id, 1, None]
            state_path.parent.mkdir()
            state = {"position": position, "expired_message_ids": [], "format_version": 1}
            state_path.write_text(json.dumps(state))
        with run_gateway("meshtastic", mesh.data_directory, "ana") as gateway:
            restore_backup(mesh, tmp_path / "backup")
            deliver_texts("first after the restore", "second after the restore")
            with open_reader(gateway) as client:
                assert client.read_text().endswith("first after the restore")
            wait_until(state_path.exists)  # Without it, the next gateway would skip both texts.


@pytest.mark.slow
def test_node_list_that_stays_connected_withholds_no_text(stub_node):
    with start_gateway(stub_node) as gateway:
        stub_node.deliver_message(1, "base", "not printed")
        run_meshtastic_cli(gateway, "--nodes", "--wait-to-disconnect", "15")
        assert read_all_texts(gateway, stub_node) == ["[earlier] not printed"]


def test_heartbeat_that_a_tunnel_has_delayed_consumes_nothing(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway, (69420, 69421)) as client:
            stub_node.deliver_message(1, "#all", "read by the port forwarder")
            read_entry(client)
            time.sleep(READER_DURATION_S)
            client.send_message(heartbeat={})  # The app sent it before the text.
            read_remaining_data(client)
        assert read_backlog(gateway, stub_node) == ["read by the port forwarder"]


@pytest.mark.parametrize("config_ids", [(5,), (69420, 69421)], ids=["cli", "phone_app"])
def test_consumed_texts_reach_every_later_client_with_a_label(stub_node, config_ids):
    with NodeClient(stub_node.data_directory, stub_node.name) as node:
        node.send_message("ben", "pull back")
    stub_node.set_message_state(0, "acknowledged", is_expired=True)
    with start_gateway(stub_node) as gateway:
        stub_node.deliver_message(1, "base", "not printed")
        with open_reader(gateway) as client:
            expected_texts = [f"[earlier] {read_entry(client)}" for _ in range(2)]
            time.sleep(MIN_READER_DURATION_S)
        stub_node.deliver_message(1, "base", "unread")
        with open_reader(gateway, config_ids) as client:
            for text in (*expected_texts, "unread"):
                assert read_entry(client) == text


def test_client_gets_its_acknowledgement_after_a_dropped_connection(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway) as client:
            client.send_packet(b"call", to=BEN)
            read_remaining_data(client)
        stub_node.set_message_state(0, "delivered")
        stub_node.deliver_message(1, "#all", "after the receipt")
        with open_reader(gateway) as client:
            packet = client.read_until(lambda message: message.HasField("packet"))[-1].packet
        assert (packet.decoded.portnum, packet.decoded.request_id) == (PortNum.ROUTING_APP, 77)


def test_client_that_leaves_while_the_gateway_is_paused_consumes_nothing(stub_node):
    with start_gateway(stub_node) as gateway:
        stub_node.deliver_message(1, "base", "not printed")
        with open_reader(gateway) as client:
            assert read_entry(client) == "not printed"
            client.send_packet(b"x" * 201)  # Its NAK renews the deadline.
            client.read_routing()
            gateway.process.send_signal(signal.SIGSTOP)
        time.sleep(READER_DURATION_S)
        gateway.process.send_signal(signal.SIGCONT)
        assert read_backlog(gateway, stub_node) == ["not printed"]


def test_client_that_has_read_less_removes_no_label(stub_node):
    stub_node.deliver_message(1, "base", "before the first gateway")
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway, (69420,)) as client:
            read_entry(client)
            time.sleep(MIN_READER_DURATION_S - 1)  # Too soon after the text to prove its read.
            client.send_message(heartbeat={})
            read_remaining_data(client)
        assert read_backlog(gateway, stub_node) == []


def test_unread_text_of_a_restored_inbox_has_no_label(stub_node):
    stub_node.deliver_message(1, "base", "only in the backup")
    backup, stub_node.inbox = stub_node.inbox, []
    stub_node.deliver_message(1, "base", "before the first gateway")
    with start_gateway(stub_node) as gateway:
        stub_node.inbox = backup
        assert read_backlog(gateway, stub_node) == ["only in the backup"]


def test_unanswered_packet_of_an_earlier_command_prevents_no_label(stub_node):
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway) as client:
            client.send_packet(b"call", to=BEN)
            read_remaining_data(client)
        stub_node.deliver_message(1, "base", "send one engine")
        with open_reader(gateway) as client:
            assert read_entry(client) == "send one engine"
            time.sleep(MIN_READER_DURATION_S)
        assert read_backlog(gateway, stub_node) == []


def test_restore_that_loses_the_last_read_entry_keeps_the_other_labels(stub_node):
    for text in ("in the backup", "after the backup"):
        stub_node.deliver_message(1, "base", text)
    with start_gateway(stub_node) as gateway:
        stub_node.inbox = stub_node.inbox[:1]
        assert read_all_texts(gateway, stub_node) == ["[earlier] in the backup"]


def test_only_read_texts_have_a_label_after_each_of_two_restores(stub_node):
    with start_gateway(stub_node) as gateway:
        for text in ("in both backups", "unread"):
            stub_node.deliver_message(1, "base", text)
        first_backup, stub_node.inbox = stub_node.inbox, stub_node.inbox[:1]
        for text in ("in the second backup", "in no backup"):
            stub_node.deliver_message(1, "base", text)
        second_backup = stub_node.inbox[:2]
        with open_reader(gateway) as client:
            assert [read_entry(client) for _ in range(3)][-1] == "in no backup"
            time.sleep(MIN_READER_DURATION_S)
        assert read_backlog(gateway, stub_node) == []
    stub_node.inbox = first_backup
    with start_gateway(stub_node) as gateway:
        assert read_all_texts(gateway, stub_node) == ["[earlier] in both backups", "unread"]
        stub_node.inbox = second_backup
        assert read_backlog(gateway, stub_node) == []


def test_state_file_without_entry_ids_keeps_its_labels_across_a_restore(stub_node):
    for text in ("in the backup", "after the backup"):
        stub_node.deliver_message(1, "base", text)
    state = json.loads(RELEASED_STATE)
    state["position"][2] = stub_node.inbox[1].received_at
    (stub_node.data_directory / "gateways").mkdir()
    (stub_node.data_directory / "gateways" / "meshtastic-0.json").write_text(json.dumps(state))
    stub_node.deliver_message(1, "base", "unread")
    with start_gateway(stub_node) as gateway:
        assert read_backlog(gateway, stub_node) == ["unread"]
        stub_node.inbox = stub_node.inbox[:1]
        assert read_all_texts(gateway, stub_node) == ["[earlier] in the backup"]
