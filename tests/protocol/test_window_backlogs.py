"""A sender spends its windows on records that no relay has, while their echoes are slow."""

import pytest

from cellmesh.protocol.access.contention import ECHO_ROUNDS
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.core.records import Message
from cellmesh.protocol.sync.fragments import Fragmenter
from cellmesh.protocol.sync.in_flight import LOAD_ROUNDS, MARGIN_RANGE_DB, SENDER_COUNT_RANGE
from cellmesh.protocol.sync.offers import Offers
from cellmesh.protocol.sync.window import Window
from tests.support.raw_text import create_raw_text

LAP_ROUNDS = 6
WEAK_MARGIN_DB, STRONG_MARGIN_DB = MARGIN_RANGE_DB


class Sender:
    """The window of one node, whose rounds the test plays."""

    def __init__(self, node, monkeypatch):
        self.node, self.grid = node, node.grid
        self._fragmenter = Fragmenter(node.context.network)
        offers = Offers(node.context, node.grid)
        self.window = Window(node.context, node.grid, node.state, self._fragmenter, offers)
        monkeypatch.setattr(node.context.rng, "random", lambda: 0.0)  # Any chance is taken.

    def play_round(self):
        """Return the numbers of the messages that the node sends in the next window."""
        node, grid = self.node, self.grid
        node.timeline.advance(grid.round_us / 1e6)
        slot = grid.find_slot(SlotKind.WINDOW, grid.find_next_slot(node.mesh_us))
        if not self.window.draw_access(slot, False, node.now_us):
            return []
        body = node.framer.create_frame(slot).body
        self.window.add_records(body, node.now_us)
        self.window.note_attempt(body, slot)
        return [each.number for each in self._fragmenter.list_message_ids(body.items)]

    def acknowledge_message(self, message):
        self.window.note_echo(message, self.node.now_us)
        self.node.state.note_held_elsewhere(message)

    def hear_many_senders(self, template: Message, sender_count=SENDER_COUNT_RANGE[1]):
        """The store dates a message by its key, so all these count as new."""
        for owner in range(100, 100 + sender_count):
            message = template._replace(owner=owner)
            self.node.state.store._sent_us[message.key] = self.node.now_us
            self.window.note_record(message, self.node.now_us)


@pytest.fixture
def sender(ana, monkeypatch):
    monkeypatch.setattr(ana.grid, "lap_us", LAP_ROUNDS * ana.grid.round_us)
    return Sender(ana, monkeypatch)


def start_backlog(sender, size_bytes):
    """Return messages that wait behind one which a relay has just echoed."""
    first = sender.node.send_message("#all", "first")
    assert sender.play_round() == [first.number]
    sender.acknowledge_message(first)
    return [sender.node.send_message("#all", create_raw_text(size_bytes)) for _ in range(8)]


def test_backlog_goes_on_while_echoes_are_due_and_repeats_after_a_lap(sender):
    numbers = [each.number for each in start_backlog(sender, 22)]
    frames = [sender.play_round() for _ in range(LAP_ROUNDS + 1)]
    assert frames == [[each] for each in (*numbers[:LAP_ROUNDS], numbers[0])]


def test_next_long_message_follows_the_last_fragment(sender):
    first, second, *_ = (each.number for each in start_backlog(sender, 40))
    assert [sender.play_round() for _ in range(4)] == [[first], [first], [second], [second]]


def test_echo_of_a_later_window_repeats_the_earlier_one_at_once(sender):
    first, second, third, *_ = start_backlog(sender, 22)
    assert [sender.play_round() for _ in range(2)] == [[first.number], [second.number]]
    sender.acknowledge_message(second)
    assert [sender.play_round() for _ in range(2)] == [[first.number], [third.number]]


def test_turn_of_the_nearest_repeater_without_the_echo_repeats_the_window(sender):
    first, *_ = start_backlog(sender, 22)
    assert sender.play_round() == [first.number]
    sender.window.note_turn(STRONG_MARGIN_DB, sender.node.now_us + sender.grid.round_us // 2)
    assert sender.play_round() == [first.number]


def test_echo_of_an_earlier_window_ends_the_backoff(sender):
    messages = start_backlog(sender, 22)
    for _ in range(3):
        sender.play_round()
    sender.acknowledge_message(messages[0])
    assert sender.window.backoff.attempt_count == 0


def count_rounds_to_retry(sender):
    return next(count for count in range(1, LOAD_ROUNDS) if sender.play_round())


@pytest.mark.parametrize(
    ("is_loaded", "margin_db", "expected_count"),
    [(False, STRONG_MARGIN_DB, 1), (True, WEAK_MARGIN_DB, 2), (True, STRONG_MARGIN_DB, LAP_ROUNDS)],
)
def test_strong_sender_among_many_waits_a_lap_for_its_echo(
    sender, is_loaded, margin_db, expected_count
):
    message = sender.node.send_message("#all", "leaving now")
    sender.window.calls.margin_db = margin_db
    if is_loaded:
        sender.hear_many_senders(message)
    assert sender.play_round() == [message.number]
    assert count_rounds_to_retry(sender) == expected_count


@pytest.mark.parametrize(("margin_offset_db", "expected_count"), [(-10, LAP_ROUNDS), (3, 1)])
def test_turn_of_the_nearest_repeater_ends_the_wait(sender, margin_offset_db, expected_count):
    sender.hear_many_senders(sender.node.send_message("#all", "leaving now"))
    sender.window.calls.margin_db = STRONG_MARGIN_DB
    assert sender.play_round()
    turn_us = sender.node.now_us + sender.grid.round_us // 2
    sender.window.note_turn(STRONG_MARGIN_DB + margin_offset_db, turn_us)
    assert count_rounds_to_retry(sender) == expected_count


def test_usual_traffic_of_a_large_mesh_delays_no_retry(sender):
    sender.hear_many_senders(sender.node.send_message("#all", "leaving now"), sender_count=7)
    sender.window.calls.margin_db = STRONG_MARGIN_DB
    assert sender.play_round() and sender.play_round()


def test_load_leaves_the_backoff_of_a_short_lap_unchanged(sender, monkeypatch):
    monkeypatch.setattr(sender.grid, "lap_us", ECHO_ROUNDS * sender.grid.round_us)
    sender.hear_many_senders(sender.node.send_message("#all", "leaving now"))
    sender.window.calls.margin_db = STRONG_MARGIN_DB
    assert sender.play_round() and sender.play_round()


@pytest.mark.parametrize("cause", ["call", "shutdown"])
def test_call_and_shutdown_wait_for_no_echo(sender, cause):
    node = sender.node
    sender.hear_many_senders(node.send_message("#all", "leaving now"))
    sender.window.calls.margin_db = STRONG_MARGIN_DB
    if cause == "call":
        node.state.send_message("#all", "trapped", node.now_us, True, False)
    else:
        node.state.end_session(node.now_us)
    assert sender.play_round() and sender.play_round()


@pytest.mark.parametrize("has_message", [False, True])
def test_offers_leave_the_windows_after_a_call_to_messages(sender, ben, monkeypatch, has_message):
    node = sender.node
    call = ben.state.store.get_record(
        ben.state.send_message("#all", "trapped", ben.now_us, True, False)
    )
    node.merge_records(call, offered := ben.send_message("#all", "routine"), age_s=0)
    sender.window.note_record(call, node.now_us)
    sender.window._offers.add_record(offered, node.now_us)
    if has_message:
        node.send_message("#all", "leaving now")
    monkeypatch.setattr(node.context.rng, "random", lambda: 0.5)
    assert bool(sender.play_round()) is has_message
    node.timeline.advance(120)
    assert sender.play_round()
