"""How long a call for help waits behind the history. The tests count bytes and simulated time."""

import asyncio
import io

from cellmesh.client.model import InboxMessage
from cellmesh.gateways.bridge.feed import HISTORY_SIZE
from cellmesh.gateways.bridge.items import Entry, Outage
from cellmesh.gateways.tak.connection import TakConnection
from cellmesh.gateways.tak.replay import MIN_REPLAY_INTERVAL_S, ReplayLog
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.tak_user import format_event

LINK_RATE_BPS = 64_000


@expect_miss("journal/bug-tak-slow-link-never-settles.md")
def test_call_overtakes_a_history_on_a_slow_link():
    """A call follows all bytes that the gateway has written before the first pong."""
    chats = [format_event("c", "b-t-f", "x" * 600).encode()] * HISTORY_SIZE

    async def write_until_first_pong():
        connection = TakConnection(asyncio.StreamReader(), stream := io.BytesIO())
        sender = asyncio.create_task(connection.send_events(chats, b"<ping/>", lambda: None))
        for _ in range(10):  # The connection writes what it may.
            await asyncio.sleep(0)
        sender.cancel()
        return stream.getvalue()

    written = asyncio.run(write_until_first_pong())
    assert written.startswith(chats[0])
    check_limit([8 * len(written) / LINK_RATE_BPS], promised=10, tolerated=60)


@expect_miss("journal/bug-tak-rate-limit-holds-urgent-message.md")
def test_new_user_gets_an_earlier_urgent_message_despite_the_rate_limit():
    log, call = ReplayLog(), Entry(InboxMessage(1, 0, "1", "ana", 1, "#all", "help", urgent=True))
    for item in [*(Outage(index, 0) for index in range(HISTORY_SIZE - 1)), call]:
        log.record_item(item, None)

    def has_call(now_s):
        items = log.take_replay(now_s, now_s >= log.replay_time_s)
        return call in items + log.take_urgent_replay(now_s)

    log.record_report("first", 60, 0)
    assert has_call(0)
    log.record_report("second", 60, 1)
    delay_s = next((each for each in range(60) if has_call(1 + each)), None)
    check_limit([delay_s], promised=MIN_REPLAY_INTERVAL_S, tolerated=25)
