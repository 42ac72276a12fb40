"""Short records name no session and omit cells. No order of arrival may yield a wrong version."""

import random
from collections import Counter
from typing import NamedTuple

import pytest

from cellmesh.protocol.cells.owner import Owner
from cellmesh.protocol.cells.records import OMISSION_TICK_COUNT, Form, describe_row
from cellmesh.protocol.cells.rows import CELL_KINDS, POSITION, STATUS, TELEMETRY, TICK_US, Row
from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.interface import BootContext, OwnerState
from cellmesh.protocol.node import CellNode
from cellmesh.protocol.values import pack_telemetry
from cellmesh.protocol.wire.frames import Content, Header, Liveness, Role
from tests.support.valley import Sender, get_node_state

OWNER, READER, CARRIER = range(3)
MAX_DRIFT = 20e-6


class Snapshot(NamedTuple):
    row: Row
    tick_start_us: int  # In true time.


def describe_versions(row):
    return row.session_id, row.tick, row.cells


class Link:
    """An owner, a reader, and a carrier that can send any past row with its true age.

    Each copy that the reader shows is checked against all that the owner has written.
    """

    def __init__(self, provisionings, seed=0):
        self._provisionings = provisionings
        self._rng = random.Random(seed)
        self._owner_rate = 1 + self._rng.choice((-MAX_DRIFT, MAX_DRIFT))
        self._reader_rate = 1 + self._rng.choice((-MAX_DRIFT, MAX_DRIFT))
        self._network = provisionings[OWNER].network
        self._disk = {}
        self._counters = {}  # The last of each session.
        self._session_ids = []  # In boot order.
        self._written_copies = set()
        self._whole_versions = set()
        self._floors = {}  # By cell kind. They outlast the reader's restarts.
        self._write_count = 0
        self.now_us = 0
        self.snapshots = []
        self.shown_counts = Counter()  # By the form of the record that was sent last.
        self.restart_reader()
        self.restart_owner()

    @property
    def _owner_us(self):
        return int((self.now_us - self._owner_boot_us) * self._owner_rate)

    @property
    def _reader_us(self):
        return int((self.now_us - self._reader_boot_us) * self._reader_rate)

    def advance(self, duration_s):
        self.now_us += int(duration_s * SECOND_US)

    def restart_reader(self):
        self._reader = CellNode(BootContext(self._provisionings[READER], {}, self._rng, 0, {}))
        self._reader_boot_us = self.now_us
        self.send_content(Content())  # The carrier's later frames are on time.

    def restart_owner(self, is_wiped=False):
        if is_wiped:
            self._disk.clear()
        boot = BootContext(self._provisionings[OWNER], dict(self._disk), self._rng, 0, {})
        self._context = NodeContext(boot)
        self._owner, self._owner_boot_us = Owner(self._context), self.now_us
        self._session_ids.append(self._owner.row.session_id)
        return self.take_snapshot()

    def write_cell(self, kind):
        count = self._write_count = self._write_count + 1
        values = {POSITION: (count, -count), TELEMETRY: pack_telemetry(count % 101, count // 101)}
        self._owner.write_cell(self._owner_us, kind, values.get(kind, str(count)))
        return self.take_snapshot()

    def take_snapshot(self):
        self._owner.advance_tick(self._owner_us)
        row = self._owner.row
        if (effects := self._context.take_effects()) is not None:
            self._disk.update((record.key, record.value) for record in effects.records)
        self._written_copies.update(row.copies)
        self._whole_versions.add(describe_versions(row))
        start_us = self._owner_boot_us + int(row.tick * TICK_US / self._owner_rate)
        self.snapshots.append(Snapshot(row, start_us))
        return self.snapshots[-1]

    def seal_record(self, snapshot, form, has_texts=True, extra_age_s=0):
        age_us = self.now_us - snapshot.tick_start_us + extra_age_s * SECOND_US
        record = describe_row(snapshot.row, form, age_us, has_texts)
        return self._seal_carrier_frame(Content(records=(record,)))

    def send_record(self, snapshot, form, has_texts=True, extra_age_s=0):
        payload = self.seal_record(snapshot, form, has_texts, extra_age_s)
        self.shown_counts[form] += self.receive_frame(payload)

    def send_content(self, content):
        self.receive_frame(self._seal_carrier_frame(content))

    def seal_own_record(self, form, has_texts=True):
        row = self.take_snapshot().row
        sender = Sender(self._network, OWNER, row.session_id, row.epoch)
        content = Content(own_record=describe_row(row, form, 0, has_texts))
        return self._seal_frame(sender, self._owner_us, content)

    def send_own_record(self, form, has_texts=True):
        for _ in range(2):  # The second frame is on time.
            self.receive_frame(self.seal_own_record(form, has_texts))

    def receive_frame(self, payload):
        """Return how many copies the frame made readable."""
        self.now_us += self._network.radio.airtime_us[len(payload)]
        self._reader.receive_frame(self._reader_us, payload, -90)
        effects = self._reader.take_effects()
        shown_copies = [] if effects is None else effects.shown_copies
        for copy in shown_copies:
            assert copy in self._written_copies
            version = self._session_ids.index(copy.session_id), copy.sequence
            assert version >= self._floors.get(copy.kind, version)
            self._floors[copy.kind] = version
        if (record := get_node_state(self._reader).replica.records[OWNER]) is not None:
            assert describe_versions(record.whole_row) in self._whole_versions
            assert set(record.row.copies) <= {None, *self._written_copies}
        return len(shown_copies)

    def get_owner(self):
        return self._reader.get_owner(self._reader_us, OWNER)

    def read_cell(self, kind):
        view = self.get_owner().cells.get(kind)
        return view and view.copy

    def _seal_carrier_frame(self, content):
        return self._seal_frame(Sender(self._network, CARRIER, 1, 1), self.now_us, content)

    def _seal_frame(self, sender, uptime_us, content):
        counter = max(uptime_us // SECOND_US, self._counters.get(sender.session_id, -1) + 1)
        self._counters[sender.session_id] = counter
        return sender.seal_frame(counter, Header(Role.OFFER), content)


@pytest.fixture
def link(provisionings):
    """The reader shows a position and a status of an owner that has run for 5 minutes."""
    link = Link(provisionings)
    link.advance(300)
    link.write_cell(STATUS)
    link.send_record(link.write_cell(POSITION), Form.COMPLETE)
    assert link.read_cell(POSITION) and link.read_cell(STATUS)
    return link


def play_random_history(link, rng):
    """Each history has its own time scale, from boot loops to absences of 20 minutes."""
    delays_s = rng.choice(((0, 0.1, 2, 29.5), (0, 2, 15, 30, 61), (1, 30, 200, 1200)))
    restart_probability = rng.choice((0.02, 0.1, 0.3))
    for _ in range(150):
        link.advance(rng.choice(delays_s))
        if rng.random() < restart_probability:
            link.restart_owner(is_wiped=rng.random() < 0.1)
        if rng.random() < 0.02:
            link.restart_reader()
        for kind in CELL_KINDS:
            if rng.random() < (0.6 if kind == POSITION else 0.1):
                link.write_cell(kind)
        link.take_snapshot()
        snapshot = rng.choice(link.snapshots[-rng.choice((1, 1, 4, 20, 1000)) :])
        form, has_texts = rng.choice(list(Form)), rng.random() < 0.5
        if form is Form.FIX and None in (
            each.row.cells[POSITION] for each in (snapshot, link.snapshots[-1])
        ):
            form = Form.BRIEF
        if rng.random() < 0.15:
            link.send_own_record(form, has_texts)
        elif rng.random() < 0.7:
            link.send_record(snapshot, form, has_texts, rng.choice((0, 0, 0, 20, 300)))


@pytest.mark.parametrize("seed_count", [100, pytest.param(3000, marks=pytest.mark.slow)])
def test_no_history_of_restarts_and_old_carriers_yields_a_wrong_version(provisionings, seed_count):
    shown_counts = Counter()
    for seed in range(seed_count):
        link = Link(provisionings, seed)
        play_random_history(link, random.Random(seed))
        shown_counts += link.shown_counts
    assert min(shown_counts[form] for form in Form) > seed_count


@pytest.mark.parametrize("form", [Form.FIX, Form.BRIEF], ids=lambda form: form.name)
class TestSessionProof:
    def test_record_of_the_held_session_is_used(self, link, form):
        link.advance(60)
        snapshot = link.write_cell(POSITION)
        link.send_record(snapshot, form)
        assert link.read_cell(POSITION) == snapshot.row.copies[POSITION]

    @pytest.mark.parametrize("uptime_s", [0, 1, 299, 330, 3000])
    def test_record_of_the_next_session_is_not_used(self, link, form, uptime_s):
        expected = link.read_cell(POSITION)
        link.restart_owner()
        link.advance(uptime_s)
        for extra_age_s in (0, 300, 600):
            link.send_record(link.write_cell(POSITION), form, extra_age_s=extra_age_s)
        assert link.read_cell(POSITION) == expected

    @pytest.mark.parametrize("uptime_s", [0, 1, 31, 299, 330])
    def test_record_of_the_previous_session_is_not_used(self, link, form, uptime_s):
        link.advance(30)
        previous = link.write_cell(POSITION)
        link.restart_owner()
        link.advance(uptime_s)
        current = link.write_cell(POSITION)
        link.send_record(current, Form.COMPLETE)
        link.send_record(previous, form)
        assert link.read_cell(POSITION) == current.row.copies[POSITION]

    @pytest.mark.parametrize(
        ("frame_count", "previous_uptime_s", "replay_uptime_s"),
        [(1, 3300, 305), (1, 300, 305), (2, 3300, 305), (2, 300, 420)],
    )
    def test_replayed_record_of_the_previous_session_is_not_used(
        self, link, form, frame_count, previous_uptime_s, replay_uptime_s
    ):
        """The reader has accepted no later frame of the carrier, so it accepts the replay.

        A second frame is on time. It is detectable only if the two uptimes differ.
        """
        link.advance(previous_uptime_s - 300)
        payloads = [link.seal_record(link.write_cell(POSITION), form) for _ in range(frame_count)]
        link.restart_owner()
        link.advance(150)
        current = link.write_cell(POSITION)
        link.send_own_record(Form.COMPLETE)
        link.advance(replay_uptime_s - 150)
        for payload in payloads:
            link.receive_frame(payload)
        assert link.read_cell(POSITION) == current.row.copies[POSITION]

    def test_record_is_not_used_for_a_replayed_session(self, link, form):
        """`Link` fails if the reader shows the new position under the old session's id."""
        payloads = [link.seal_own_record(Form.COMPLETE) for _ in range(2)]
        link.restart_owner()
        link.advance(3000)
        link.restart_reader()
        link.advance(60)
        for payload in payloads:
            link.receive_frame(payload)
        for _ in range(2):
            link.send_record(link.write_cell(POSITION), form)

    def test_record_is_not_used_for_a_session_whose_replay_matches_its_uptime(self, link, form):
        """One replayed frame would make the old session seem to start with the new one."""
        payload = link.seal_own_record(Form.COMPLETE)
        link.restart_owner()
        link.advance(240)
        link.restart_reader()
        link.advance(60)
        link.receive_frame(payload)
        link.advance(5)
        link.send_record(link.write_cell(POSITION), form)
        assert link.read_cell(POSITION) is None


@pytest.mark.parametrize("tick_count", [31, 32, 33, 34, 63, 64, 65, 66, 128, 129])
def test_brief_record_yields_a_whole_row_only_if_it_omits_no_missed_write(link, tick_count):
    """The status is rewritten within the tick of the row that the reader holds."""
    link.advance(5)
    held = link.write_cell(POSITION)
    link.send_record(held, Form.COMPLETE)
    missed = link.write_cell(STATUS)
    assert missed.row.tick == held.row.tick
    link.advance(30 * tick_count)
    latest = link.write_cell(POSITION)
    link.send_record(latest, Form.BRIEF)
    expected = missed if tick_count <= OMISSION_TICK_COUNT else held
    assert link.read_cell(STATUS) == expected.row.copies[STATUS]
    assert link.read_cell(POSITION) == latest.row.copies[POSITION]


def test_brief_record_needs_only_a_row_from_after_the_writes_that_it_omits(link):
    link.advance(30 * 100)
    link.send_record(link.write_cell(POSITION), Form.COMPLETE)
    link.advance(30 * 60)
    link.write_cell(POSITION)
    latest = link.write_cell(TELEMETRY)
    link.send_record(latest, Form.BRIEF)
    assert link.read_cell(TELEMETRY) == latest.row.copies[TELEMETRY]


def test_reference_to_a_missed_text_keeps_the_old_version_of_it(link):
    expected = link.read_cell(STATUS)
    link.advance(30)
    snapshot = link.write_cell(STATUS)
    link.send_record(snapshot, Form.BRIEF, has_texts=False)
    assert link.read_cell(STATUS) == expected
    link.send_record(snapshot, Form.BRIEF)
    assert link.read_cell(STATUS) == snapshot.row.copies[STATUS]


def test_whole_row_that_arrives_after_a_later_fix_keeps_the_fix(link):
    link.advance(30)
    whole = link.write_cell(STATUS)
    link.advance(60)
    fix = link.write_cell(POSITION)
    link.send_record(fix, Form.FIX)
    link.send_record(whole, Form.BRIEF)
    assert link.read_cell(STATUS) == whole.row.copies[STATUS]
    assert link.read_cell(POSITION) == fix.row.copies[POSITION]


def test_restarted_reader_shows_nothing_until_it_has_a_whole_row_from_after_its_boot(link):
    old = link.take_snapshot()
    link.advance(30)
    link.send_record(link.write_cell(STATUS), Form.BRIEF)
    link.restart_reader()
    link.advance(60)
    link.send_record(old, Form.COMPLETE)
    latest = link.write_cell(POSITION)
    link.send_record(latest, Form.FIX)
    link.send_record(latest, Form.BRIEF, has_texts=False)
    link.send_own_record(Form.FIX)
    link.send_content(Content(liveness=Liveness(0, (range(OWNER, OWNER + 1),))))
    assert (link.get_owner().state, link.get_owner().cells) == (OwnerState.CATCHING_UP, {})
    link.send_record(latest, Form.BRIEF)
    assert link.read_cell(STATUS) == latest.row.copies[STATUS]
