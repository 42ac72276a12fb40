"""What a radio among many repeaters requests, after which summaries."""

import pytest

from cellmesh.protocol.access.coverage import Coverage
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.recipients import get_channel_code
from cellmesh.protocol.core.records import TELEMETRY
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.sync.offers import Offers
from cellmesh.protocol.sync.repair import Reception, Repair
from cellmesh.protocol.sync.row_selection import RowSelector
from cellmesh.protocol.values import pack_telemetry
from cellmesh.protocol.wire.frames import ALL_TOPIC, CELLS_TOPIC, Filter, Summary

REPEATER_COUNT = 12


class DenseNode:
    def __init__(self, stack, is_relay=False):
        self.stack = stack
        self.offers = Offers(stack.context, stack.grid)
        self.offers.relay_count = REPEATER_COUNT
        self.repair = Repair(stack.context, stack.grid, stack.state, self.offers, lambda *_: None)
        self.repair.set_role(is_relay, stack.now_us)
        self.repair.note_repeater_count(REPEATER_COUNT, stack.now_us)
        self.repair.absences.note_summary(stack.mesh_us, stack.now_us)

    def merge_records(self, *records):
        self.stack.merge_records(*records)
        for old, new in self.stack.state.take_changes():
            self.repair.note_change(old, new, self.stack.now_us)

    def receive_summary(self, relay, topic, is_recent=False):
        """Take the next summary of all of `topic`, or of its records of the last minutes."""
        self.stack.timeline.advance(5)
        summarizer, now_us = relay.repair.summarizer, relay.stack.now_us
        body = relay.stack.create_body(now_us=now_us)
        if is_recent:
            summarizer.note_recent_record(topic, now_us)
            summarizer.add_recent_summary(body, [topic], now_us)
        else:
            summarizer.add_summaries(body, [topic], 1, 0, now_us)
        (item,) = body.items
        assert isinstance(item, Summary)
        self.repair.receive_summary(item, Reception(body.origin, 1, 0), self.stack.now_us)

    def advance_in_contact(self, duration_s):
        for _ in range(duration_s // 10):
            self.stack.timeline.advance(10)
            self.repair.absences.note_summary(self.stack.mesh_us, self.stack.now_us)

    def take_requests(self):
        """Return what this node sends once all its requests are due."""
        self.advance_in_contact(30)
        body = self.stack.create_body(SlotKind.WINDOW, self.stack.now_us)
        self.repair.add_requests(body, 0, self.stack.now_us)
        return body.items


@pytest.fixture
def relay(ridge):
    return DenseNode(ridge, is_relay=True)


@pytest.fixture
def reader(ben):
    return DenseNode(ben)


@pytest.fixture
def topic(network):
    return get_channel_code(network, "#all")


def is_requested(message, requests, relay):
    keys = [
        entry.records[0].key
        for each in requests
        if isinstance(each, Filter)
        for entry in relay.repair.index.list_entries(each.topic, each.start, each.end)
    ]
    return message.key in keys


def test_no_summary_hides_a_missing_message(ana, relay, reader, topic):
    relay.merge_records(message := ana.send_message("#all", "missed"))
    reader.advance_in_contact(60)
    for _ in range(150):  # A hash alone matches once in 32 times.
        reader.repair = DenseNode(reader.stack).repair
        reader.receive_summary(relay, topic)
        assert is_requested(message, reader.take_requests(), relay)


def test_reader_seldom_sends_a_filter_to_a_relay_that_has_less(ana, cho, relay, reader, topic):
    messages = [each.send_message("#all", "text") for each in (ana, cho)]
    reader.merge_records(*messages)
    relay.merge_records(messages[0])
    reader.advance_in_contact(60)
    request_count = 0
    for _ in range(300):
        reader.receive_summary(relay, topic)
        request_count += bool(reader.take_requests())
    assert 0 < request_count < 75


def test_partly_answered_request_is_repeated_until_the_count_is_reached(
    ana, cho, relay, reader, topic
):
    first, second = (each.send_message("#all", "text") for each in (ana, cho))
    relay.merge_records(first, second)
    reader.advance_in_contact(60)
    reader.receive_summary(relay, topic)
    assert reader.take_requests()
    reader.merge_records(first)
    assert is_requested(second, reader.take_requests(), relay)
    reader.merge_records(second)
    assert reader.repair.get_due_us() == NEVER_US


def test_reader_that_no_relay_hears_sends_its_request_eight_times(ana, relay, reader, topic):
    relay.merge_records(ana.send_message("#all", "missed"))
    reader.advance_in_contact(60)
    reader.receive_summary(relay, topic)
    assert sum(bool(reader.take_requests()) for _ in range(40)) == 8


def test_difference_in_new_records_keeps_an_older_one(ana, cho, relay, reader, topic):
    relay.merge_records(old := ana.send_message("#all", "old"))
    reader.advance_in_contact(600)
    relay.merge_records(cho.send_message("#all", "new"))
    reader.advance_in_contact(60)
    reader.receive_summary(relay, topic)
    reader.receive_summary(relay, topic, is_recent=True)
    assert is_requested(old, reader.take_requests(), relay)


@pytest.mark.parametrize("is_relay_at_first", [False, True])
def test_returned_reader_requests_all_its_topics_after_one_summary(
    ana, cho, relay, reader, topic, timeline, is_relay_at_first
):
    timeline.advance(100)
    messages = [ana.send_message(recipient, "text") for recipient in ("#crew", "ben")]
    relay.merge_records(*messages, status := cho.write_status("on the ridge"))
    timeline.advance(500)
    relay.merge_records(cho.send_message("#all", "text"))
    timeline.advance(60)
    reader.repair.set_role(is_relay_at_first, reader.stack.now_us)
    reader.receive_summary(relay, topic, is_recent=True)
    if is_relay_at_first:
        reader.repair.set_role(False, reader.stack.now_us)
        reader.receive_summary(relay, ALL_TOPIC)
    requests = reader.take_requests()
    assert all(is_requested(each, requests, relay) for each in (*messages, status))


def test_reader_requests_nothing_after_an_absence_in_which_nothing_was_sent(
    relay, reader, timeline
):
    timeline.advance(600)
    reader.receive_summary(relay, CELLS_TOPIC)
    assert reader.take_requests() == []


def test_missing_cell_after_a_start_of_the_mesh_causes_no_request_for_mail(cho, relay, reader):
    relay.merge_records(cho.write_status("on the ridge"))
    reader.stack.timeline.advance(600)
    reader.receive_summary(relay, CELLS_TOPIC)
    assert [each.topic for each in reader.take_requests()] == [CELLS_TOPIC]


def test_reader_requests_every_hole_of_a_chain_at_once(ana, reader):
    *direct, last = (ana.send_message(each, "text") for each in ("cho", "cho", "cho", "#all"))
    reader.merge_records(direct[1], last)
    assert reader.take_requests() == [MissingMessages(ana.address, (1, 3), None)]


@pytest.mark.parametrize("is_held_by_relay", [False, True])
def test_overheard_message_is_offered_only_if_the_summaries_lack_it(
    ana, cho, relay, reader, topic, is_held_by_relay
):
    overheard, other = (each.send_message("#all", "text") for each in (ana, cho))
    reader.merge_records(overheard, other)
    reader.repair.overheard.add_record(overheard)
    relay.merge_records(other, *[overheard] * is_held_by_relay)
    reader.advance_in_contact(60)
    for _ in range(4):
        reader.receive_summary(relay, topic)
    assert reader.offers.list_records() == [overheard] * (not is_held_by_relay)


@pytest.mark.parametrize("is_stored_by_repeater", [False, True])
def test_returned_radio_offers_what_only_a_radio_has_acknowledged(
    cho, relay, reader, timeline, is_stored_by_repeater
):
    message = reader.stack.send_acknowledged_message("#all", "from the canyon")
    reader.merge_records()
    (holder := DenseNode(cho, is_relay=True)).merge_records(message)
    reader.repair.note_copy(message, cho.address, True, reader.stack.now_us)
    if is_stored_by_repeater:
        reader.repair.note_copy(message, relay.stack.address, False, reader.stack.now_us)
    timeline.advance(600)
    reader.receive_summary(holder, message.recipient)
    reader.receive_summary(relay, CELLS_TOPIC)
    assert reader.offers.list_records() == [message] * (not is_stored_by_repeater)


def test_summary_that_ends_before_a_new_message_does_not_postpone_the_next(ana, relay, topic):
    summarizer, stack = relay.repair.summarizer, relay.stack
    relay.merge_records(ana.send_message("#all", "text"))
    summarizer.note_recent_record(topic, stack.now_us)
    for _ in range(2):
        body = stack.create_body(now_us=stack.now_us)
        summarizer.add_recent_summary(body, [topic], stack.now_us + SECOND_US)
        assert [item.counts for item in body.items] == [(0,)]


@pytest.mark.parametrize(("quiet_s", "expected"), [(0, Form.FIX), (120, Form.FULL)])
def test_telemetry_goes_before_a_position_once_no_cell_is_written(
    ana, ben, ridge, quiet_s, expected
):
    coverage = Coverage(ridge.context, ridge.grid, ridge.state.store)
    selector = RowSelector(ridge.context, ridge.grid, ridge.state, coverage)
    ridge.timeline.advance(60)
    ana.write_position(45.1)
    ben.state.write_cell(TELEMETRY, pack_telemetry(50, 20), ben.now_us)
    rows = [ana.state.get_row(ana.address, Form.FIX, ana.now_us)]
    rows.append(ben.state.get_row(ben.address, Form.FULL, ben.now_us))
    selector.note_rows(rows, ridge.state.merge_rows(rows, ridge.now_us), 0, ridge.now_us)
    ridge.timeline.advance(quiet_s)
    assert selector.list_rows(1, ridge.now_us)[0][0].form is expected


def test_relay_summarizes_the_range_in_which_another_has_fewer_records(ana, cho, relay):
    holder = DenseNode(cho, is_relay=True)
    holder.merge_records(ana.send_message("#all", "text"))
    holder.advance_in_contact(60)
    holder.receive_summary(relay, ALL_TOPIC)
    holder.repair.summarizer.add_splits(body := cho.create_body(now_us=cho.now_us), 0)
    assert [(item.topics, item.counts) for item in body.items] == [((ALL_TOPIC,), (1,))]


def test_radio_that_hears_one_of_many_repeaters_keeps_requesting(ana, relay, reader, topic):
    relay.merge_records(ana.send_message("#all", "missed"))
    reader.advance_in_contact(120)
    reader.offers.relay_count = 1
    reader.repair.note_repeater_count(1, reader.stack.now_us)
    assert not reader.repair.absences.is_dense
    reader.receive_summary(relay, topic)
    reader.repair.note_repeater_count(1, reader.stack.now_us)
    assert sum(bool(reader.take_requests()) for _ in range(40)) == 8
    assert reader.repair.absences.is_dense  # So it asks its peers too.
    reader.repair.note_repeater_count(1, reader.stack.now_us)
    assert not reader.repair.absences.is_dense


def test_radio_behind_a_radio_among_many_repeaters_asks_its_peers(cho, reader, topic):
    reader.advance_in_contact(120)
    reader.repair.note_repeater_count(0, reader.stack.now_us)
    reader.receive_summary(DenseNode(cho, is_relay=True), topic)
    reader.repair.note_repeater_count(0, reader.stack.now_us)
    assert reader.repair.absences.is_dense
    assert not reader.repair.summarizer.has_counts


def test_radio_of_a_long_canyon_repeats_its_request_for_cells(cho, relay, reader, monkeypatch):
    monkeypatch.setattr(reader.stack.grid, "is_small", False)
    relay.merge_records(cho.write_status("on the ridge"))
    relay.repair.summarizer.has_counts, reader.offers.relay_count = False, 2
    reader.advance_in_contact(120)
    reader.repair.note_repeater_count(2, reader.stack.now_us)
    reader.receive_summary(relay, CELLS_TOPIC)
    assert sum(bool(reader.take_requests()) for _ in range(10)) == 3
