"""The calls that 0.5.0 has raised. Those with one text share a `call_id`."""

import pytest
from msgspec.structs import replace

from cellmesh.client.model import Call, Cell, Emergency, Version
from cellmesh.gateways.bridge.calls import CallTracker
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert
from cellmesh.gateways.bridge.store import BridgeStore
from cellmesh.gateways.meshtastic.calls import CallReporter, get_call_key, list_ended_keys
from cellmesh.gateways.web.incident.log import IncidentLog
from cellmesh.gateways.web.incident.records import Event
from cellmesh.gateways.web.incident.store import IncidentStore
from tests.gateways.test_incident_log import ANA, list_alarms, list_keys, record_view, reopen_log
from tests.support.open_bugs import check_limit, expect_miss

CALL_ID = "00000000-0"  # Of the empty text.


def create_call_view(epoch, is_active=True, cell_call_id=CALL_ID):
    cell = Cell(Emergency(is_active, "", cell_call_id), Version(epoch, epoch, 0), 30)
    return replace(ANA, emergency=cell, calls=(Call(CALL_ID, "", is_active),))


FIRST_CALL = create_call_view(10)
# A node that missed the clear of 0.5.0, which names no call, has logged the first call.
FIRST_END = create_call_view(20, False, None)
SECOND_CALL = create_call_view(30)
SECOND_END = create_call_view(40, False)


def open_format_1_log(tmp_path, ended_at):
    store = IncidentStore(tmp_path / "incident.sqlite")
    fields = {"version": (10, 0), "acknowledged_at": 2.0, "ended_at": ended_at}
    store.add_event(Event("emergency/1/10/0", "emergency", "ana", 1.0, **fields))
    store.flush()
    return IncidentLog(store)


def open_feed(tmp_path, *records):
    store = BridgeStore(tmp_path / "tak.sqlite", lambda: True)
    for record in records:
        store.set_record(record.key, record)
    store.flush()
    return Feed(store)


def announce_views(feed, *views):
    """Return the alerts that the server has not had."""
    tracker = CallTracker(feed)
    tracker.is_reading_history = False
    for view in views:
        tracker.record_view(view, None, lambda cell: None)
    alerts = [each for each in feed.list_items(Alert) if not feed.is_shown(each)]
    feed.record_shown(alerts)
    feed.store.flush()
    return alerts


@pytest.mark.parametrize("earlier_views", [[FIRST_CALL], [FIRST_END], [FIRST_CALL, FIRST_END]])
def test_second_call_raises_one_alarm_on_the_page(tmp_path, earlier_views):
    log = IncidentLog(IncidentStore(tmp_path / "incident.sqlite"))
    for view in earlier_views:
        record_view(log, view)
    log.acknowledge_alarms(list_keys(log))
    record_view(log, SECOND_CALL)
    assert list_alarms(log) == [("", True, True)]
    log.acknowledge_alarms(list_keys(log))
    log = reopen_log(log)
    for view in (FIRST_CALL, SECOND_CALL, SECOND_END, SECOND_CALL):  # As after restores.
        record_view(log, view)
    assert list_alarms(log) == []


def test_second_call_ends_the_alarm_of_format_1(tmp_path):
    log = open_format_1_log(tmp_path, None)
    record_view(log, FIRST_CALL)
    assert list_alarms(log) == [("", False, True)]
    record_view(log, SECOND_CALL)
    assert list_alarms(reopen_log(log)) == [("", True, True)]


def test_cleared_alarm_of_format_1_does_not_return_at_a_restart(tmp_path):
    log = open_format_1_log(tmp_path, None)
    record_view(log, SECOND_END)
    log = reopen_log(log)
    for view in (SECOND_END, FIRST_CALL):
        record_view(log, view)
    assert list_alarms(log) == []


@pytest.mark.parametrize(("view", "is_active"), [(SECOND_CALL, True), (SECOND_END, False)])
def test_call_that_format_1_has_ended_raises_no_alarm_but_a_later_one_does(
    tmp_path, view, is_active
):
    log = open_format_1_log(tmp_path, 3.0)
    for earlier_view in (FIRST_CALL, FIRST_END):
        record_view(log, earlier_view)
    assert list_alarms(log) == []
    record_view(log, view)
    assert list_alarms(log) == [("", True, is_active)]


@pytest.mark.parametrize("earlier_views", [[FIRST_CALL], [FIRST_END], [FIRST_CALL, FIRST_END]])
@pytest.mark.parametrize("has_format_1_alert", [False, True])
def test_second_call_is_announced_once_by_a_bridge(tmp_path, earlier_views, has_format_1_alert):
    stored = Alert(1, "ana", True, "", Version(10, 10, 0), None, None, False, is_converted=True)
    feed = open_feed(tmp_path, *[stored] * has_format_1_alert)
    announce_views(feed, *earlier_views)
    (alert,) = announce_views(feed, SECOND_CALL)
    assert alert.is_active and not alert.is_converted
    feed = open_feed(tmp_path)
    assert announce_views(feed, FIRST_CALL, SECOND_CALL) == []
    assert [each.key for each in feed.list_items(Alert) if each.is_active] == [alert.key]
    assert announce_views(feed, SECOND_END, SECOND_CALL) == []
    assert not any(each.is_active for each in feed.list_items(Alert))


@pytest.mark.parametrize("earlier_view", [FIRST_CALL, FIRST_END])
@pytest.mark.parametrize("has_reconnected", [False, True])
def test_second_call_is_a_new_meshtastic_alert(earlier_view, has_reconnected):
    reporter = CallReporter()
    earlier_notices = list(reporter.generate_notices(earlier_view, frozenset()))
    read_keys = frozenset(each.key for each in earlier_notices if has_reconnected)
    reporter = CallReporter() if has_reconnected else reporter
    (notice,) = reporter.generate_notices(SECOND_CALL, read_keys)
    assert notice.is_alert and "ended" not in notice.text
    assert notice.packet_key not in [each.packet_key for each in earlier_notices]
    for view in (FIRST_CALL, SECOND_CALL):
        assert list(reporter.generate_notices(view, read_keys)) == []
    (notice,) = reporter.generate_notices(SECOND_END, read_keys)
    assert notice.key == get_call_key(1, CALL_ID, False)


def test_old_copy_does_not_revive_a_call_that_was_first_seen_ended(tmp_path):
    log = IncidentLog(IncidentStore(tmp_path / "incident.sqlite"))
    record_view(log, SECOND_END)
    log.acknowledge_alarms(list_keys(log))
    log = reopen_log(log)
    record_view(log, SECOND_CALL)
    assert list_alarms(log) == []

    announce_views(open_feed(tmp_path), SECOND_END)
    assert announce_views(open_feed(tmp_path), SECOND_CALL) == []

    reporter, read_keys = CallReporter(), frozenset(list_ended_keys([SECOND_END]))
    list(reporter.generate_notices(SECOND_END, frozenset()))
    assert list(reporter.generate_notices(SECOND_CALL, frozenset())) == []
    assert not any(x.is_alert for x in CallReporter().generate_notices(SECOND_CALL, read_keys))
    (notice,) = CallReporter().generate_notices(create_call_view(50), read_keys)
    assert notice.is_alert


@expect_miss("format 1 of a bridge store has only the last version of each emergency cell")
def test_call_that_format_1_has_ended_is_not_announced_by_a_bridge(tmp_path):
    stored = Alert(1, "ana", False, "", Version(20, 20, 0), None, None, False, is_converted=True)
    alerts = announce_views(open_feed(tmp_path, stored), FIRST_END)
    assert not any(each.is_active for each in alerts)
    check_limit([sum(not each.is_converted for each in alerts)], promised=0, tolerated=1)
