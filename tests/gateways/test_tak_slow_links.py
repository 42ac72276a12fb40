"""A slow or frozen link to the TAK server, and what the history costs the users' links."""

import asyncio
import io
import socket
import time
from types import SimpleNamespace

import pytest

from cellmesh.client.model import InboxMessage
from cellmesh.gateways.bridge.bridge import SERVER_TIMEOUT_S
from cellmesh.gateways.bridge.feed import HISTORY_SIZE
from cellmesh.gateways.bridge.items import Entry, Outage
from cellmesh.gateways.tak.connection import TakConnection
from cellmesh.gateways.tak.parsing import get_timestamp
from cellmesh.gateways.tak.replay import FIRST_BACKOFF_INTERVAL_S, ReplayLog
from tests.support.live_mesh import wait_until
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway
from tests.support.stub_node import create_view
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


@pytest.mark.parametrize(
    ("event_count", "answered_ping_count", "is_confirmed"),
    [(10, 0, True), (10, 1, False), (100, 0, False)],
)
def test_only_stored_events_postpone_the_timeout_of_a_pong(
    monkeypatch, event_count, answered_ping_count, is_confirmed
):
    """`event_count` events arrive 10 s apart before the pong, on a clock that the test advances."""
    marker, pong = (format_event("u", each, "").encode() for each in ("a-f-G", "t-x-c-t-r"))
    clock = SimpleNamespace(now_s=0, monotonic=lambda: clock.now_s, time=lambda: 1 + clock.now_s)
    monkeypatch.setattr("cellmesh.gateways.tak.connection.time", clock, raising=False)

    async def exchange_events():
        asyncio.get_running_loop().time = clock.monotonic
        reader = asyncio.StreamReader()
        connection = TakConnection(reader, io.BytesIO())
        receiver = asyncio.create_task(connection.receive_events(lambda event: None))
        for events in [[pong]] * answered_ping_count + [[marker] * event_count + [pong]]:
            sender = asyncio.create_task(connection.send_events([], b"<ping/>", lambda: None))
            for event in events:
                for _ in range(10):  # The connection handles the last event, or its timeout.
                    await asyncio.sleep(0)
                clock.now_s += 10
                reader.feed_data(event)
            (error,) = await asyncio.gather(sender, return_exceptions=True)
        receiver.cancel()
        assert error is None if is_confirmed else isinstance(error, TimeoutError)
        assert connection.first_event_time == 11

    asyncio.run(exchange_events())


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


def test_users_who_join_together_share_the_replays_of_a_full_history():
    log, items = ReplayLog(), [Outage(index, 0) for index in range(HISTORY_SIZE)]
    for index, item in enumerate(items):  # Their repeats are due at all times.
        log.record_item(item, None)
        log.take_replay(index - HISTORY_SIZE)
    replay_times_s, event_count = [], 0
    for now_s in range(100):
        if now_s < 60:
            log.record_report(f"user {now_s}", 300, now_s)
        replayed_items = log.take_replay(now_s, now_s >= log.replay_time_s)
        event_count += len(replayed_items)
        replay_times_s += [now_s] * (replayed_items == items)
    assert event_count <= 5 * HISTORY_SIZE
    assert all(any(0 <= each - join_s <= 25 for each in replay_times_s) for join_s in range(60))


@pytest.mark.parametrize("return_time_s", [2080, 3000])  # Its last report is current, or stale.
def test_missed_urgent_message_does_not_wait_for_the_rate_limit(return_time_s):
    def take_items(now_s):
        return log.take_replay(now_s, now_s >= log.replay_time_s) + log.take_urgent_replay(now_s)

    log = ReplayLog()
    for index in range(HISTORY_SIZE):
        log.record_item(Outage(index, 0), None)
    for now_s in (0, 1000, 1030, 1060, 2000, 2030):
        log.record_report("returning", 60, now_s)
        take_items(now_s)
    entries = [
        Entry(InboxMessage(1, 0, text, "ana", 1, "#all", text, urgent=text == "mayday"))
        for text in ("before", "mayday", "after")
    ]
    for entry in entries:
        log.record_item(entry, None)
    log.record_report("new", 60, return_time_s - 1)
    assert len(take_items(return_time_s - 1)) > HISTORY_SIZE
    log.record_report("returning", 60, return_time_s)
    assert take_items(return_time_s) == entries[:2]
    log.record_report("returning", 60, return_time_s + 1)
    assert take_items(return_time_s + 1) == []
    assert log.urgent_replay_time_s == return_time_s + 5
    assert take_items(return_time_s + 25)[-3:] == entries


def test_gateway_repeats_an_urgent_message_between_two_full_replays(stub_node):
    def list_urgent_indexes():
        return [index for index, text in enumerate(server.list_chat_texts()) if "mayday" in text]

    def report_user(uid):
        contact = f'<contact callsign="{uid}" endpoint="*:-1:stcp"/>'
        server.send_events(format_event(uid, "a-f-G-U-C", contact))

    for index in range(HISTORY_SIZE - 1):
        stub_node.deliver_message(1, "#all", f"chat {index};")
    with (
        ScriptedTakServer() as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        start_time_s = time.monotonic()
        server.accept_connection()
        server.wait_for_chat(f"chat {HISTORY_SIZE - 2};")
        report_user("returning")
        wait_until(lambda: len(server.list_chat_texts()) >= 2 * (HISTORY_SIZE - 1))
        stub_node.deliver_message(1, "#all", "mayday", urgent=True)
        server.wait_for_chat("mayday")
        report_user("returning")
        # On a stalled machine, the history's first repeat may come between the two.
        may_have_repeat = time.monotonic() - start_time_s > FIRST_BACKOFF_INTERVAL_S / 2
        wait_until(lambda: len(list_urgent_indexes()) > 1)
    first_index, second_index, *_ = list_urgent_indexes()
    assert second_index == first_index + 1 or may_have_repeat


def test_users_who_join_together_share_the_refreshes_of_a_large_mesh(stub_node):
    stub_node.views += [create_view(address, f"r{address}") for address in range(4, 1000)]
    contact = '<contact callsign="Dana" endpoint="*:-1:stcp"/>'
    with (
        ScriptedTakServer() as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        server.accept_connection()
        wait_until(lambda: any(each.get("uid").endswith("-999") for each in server.events))
        start_time_s = time.monotonic()
        for index in range(6):
            server.send_events(format_event(f"user-{index}", "a-f-G-U-C", contact))
            stub_node.deliver_message(1, "#all", f"chat {index}")
            server.wait_for_chat(f"chat {index}")
        duration_s = time.monotonic() - start_time_s
        refresh_count = sum(each.get("uid").endswith("-999") for each in server.events)
    assert refresh_count <= 3 + duration_s / 50


@expect_miss("nothing tells the gateway that a user's link has lost the replays of its reports")
def test_chats_that_a_failing_link_has_lost_arrive_in_order_at_the_next_report():
    """The user's reports arrive every 10 s throughout, but nothing reaches it for 130 s."""
    log, items, arrival_times_s = ReplayLog(), {1: Outage(0, 1), 50: Outage(1, 2)}, {}
    for now_s in range(400):
        if now_s % 10 == 0:
            log.record_report("uid", 60, now_s)
        if now_s in items:
            log.record_item(items[now_s], None)
        for item in log.take_replay(now_s, now_s >= log.replay_time_s):
            if now_s > 130:
                arrival_times_s.setdefault(item, now_s)
    first_s, second_s = (arrival_times_s[each] for each in items.values())
    check_limit(
        [first_s - 130, second_s - 130, first_s - second_s + 10], promised=10, tolerated=130
    )


@expect_miss("a new user gets an earlier urgent message with the history, which has a rate limit")
def test_user_who_joins_after_another_gets_an_earlier_urgent_message_at_once():
    log, urgent = ReplayLog(), Entry(InboxMessage(1, 0, "1", "ana", 1, "#all", "help", urgent=True))
    items = [*(Outage(index, 0) for index in range(HISTORY_SIZE - 1)), urgent]
    for item in items:
        log.record_item(item, None)
    log.record_report("first", 300, 0)
    assert log.take_replay(0) == items
    log.record_report("second", 300, 1)
    for now_s in range(1, 100):
        replay = log.take_replay(now_s, now_s >= log.replay_time_s) + log.take_urgent_replay(now_s)
        if urgent in replay:
            break
    assert replay == items
    check_limit([now_s - 1], promised=5, tolerated=25)
