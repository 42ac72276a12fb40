"""The periodic search for anything that this node holds and the log lacks.

It repairs lost forwards, merges partitions, and lets any node carry copies onward.
"""

from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.cells.rows import POSITION, TELEMETRY
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.log import UNKNOWN, Log
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.replication.uplink import Uplink
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.frames import EpochFloor, Notice, NoticeKind

# A row younger than this is probably still on its way, or its owner will send it again.
REPEATER_ROW_GRACE_US = 60 * SECOND_US
RADIO_ROW_GRACE_US = 100 * SECOND_US
TREE_ROW_GRACE_US = 200 * SECOND_US
TREE_AUDIT_INTERVAL_US = 60 * SECOND_US
# A restarted owner writes position and telemetry again within this many ticks.
REWRITE_TICK_COUNT = 5
UNANSWERED_REQUEST_COUNT = 3
MAX_ANNOUNCEMENT_COUNT = 8  # In one audit.
MAX_QUERY_COUNT = 4  # In one audit.


class Audit:
    def __init__(self, state: NodeState, intake: Intake, uplink: Uplink) -> None:
        self._state = state
        self._intake = intake
        self._uplink = uplink
        self._next_audit_us = 0
        self._suspect_ids: set[MessageId] = set()

    def audit_log(self, now_us: int) -> None:
        state, log = self._state, self._state.follower.log
        if log is None or not log.is_current:
            return
        if state.pace.is_large_tree and not state.is_sequencer:
            # The log lags by many hops, so much only seems to be missing from it.
            if now_us < self._next_audit_us:
                return
            self._next_audit_us = now_us + TREE_AUDIT_INTERVAL_US
        is_volunteer = state.should_volunteer()
        if is_volunteer:
            self._audit_rows(log, now_us)
            self._audit_entries(now_us)
        self._announce_missing_entries(is_volunteer, now_us)
        if not log.is_complete:  # Receipts can wait until this node has caught up.
            return
        entries = state.outbox.list_unconfirmed_entries(now_us)
        entries = [entry for entry in entries if state.replica.is_alive(entry.recipient)]
        for entry in entries[:MAX_QUERY_COUNT]:
            state.custody.add_item(Notice(NoticeKind.QUERY, entry.id), now_us, now_us)

    def _audit_rows(self, log: Log, now_us: int) -> None:
        state = self._state
        grace_us = REPEATER_ROW_GRACE_US if state.context.is_repeater else RADIO_ROW_GRACE_US
        grace_us = 0 if state.is_sequencer else grace_us + state.publisher.report_delay_us
        # With phases, repeaters hold the same rows, and radios have no airtime to spare.
        is_volunteer = not state.pace.is_phased or state.context.is_repeater or state.is_sequencer
        if state.pace.is_large_tree and not state.is_sequencer:
            # Every node on a row's path holds it, and its owner retries: only carry what is old.
            grace_us += TREE_ROW_GRACE_US
        for record, logged in zip(state.replica.records, log.rows, strict=True):
            if (
                record is None
                or logged is UNKNOWN
                or (record.row is logged and not record.retained)
            ):
                continue
            row, age_us = record.row, now_us - record.evidence_us
            if row.supersedes(logged):
                is_overdue = grace_us <= age_us or (row.is_ended and age_us > grace_us // 3)
                if (
                    is_overdue
                    and is_volunteer
                    and age_us < GONE_TIMEOUT_US
                    and row.address not in state.custody.rows
                ):
                    delay_us = state.neighbours.draw_volunteer_delay_us()
                    state.custody.add_row(row.address, now_us + delay_us, now_us)
            elif logged is not None and logged.session_id != row.session_id:
                # The log has another session that the replica has no proof to prefer.
                floor = EpochFloor(row.address, logged.epoch, logged.session_id)
                if record.is_shown and state.is_sequencer:
                    self._intake.volunteer_item(floor, now_us)
            for correction in state.replica.list_corrections(row.address):
                if row.tick >= REWRITE_TICK_COUNT or correction.kind not in (POSITION, TELEMETRY):
                    self._intake.volunteer_item(correction, now_us)

    def _audit_entries(self, now_us: int) -> None:
        """Offer the last entry of each stream that the heads miss; readers ask for the rest.

        The preface goes with it, because without one no reader can order or deliver the stream.
        """
        state, log = self._state, self._state.follower.log
        suspect_ids, self._suspect_ids = self._suspect_ids, set()
        for sender in sorted(state.unaudited_senders):
            if log is None or log.heads[sender] is UNKNOWN:
                continue
            is_settled = True
            for stream in state.rings.list_streams(sender):
                numbers = [n for n, entry in stream.entries.items() if entry.body is not None]
                if not numbers:
                    continue
                entry = stream.entries[max(numbers)]
                is_logged = state.is_entry_logged(entry.id)
                is_settled &= bool(is_logged)
                if is_logged or (is_logged is None and state.inbox.is_fetching(sender)):
                    continue
                if state.pace.is_large_tree and entry.id not in suspect_ids:
                    self._suspect_ids.add(entry.id)  # It may be on its way; see the next audit.
                    continue
                if stream.preface and (preface := stream.get_entry(1)) is not None:
                    self._intake.volunteer_item(preface, now_us)
                self._intake.volunteer_item(entry.as_original(), now_us)
            if is_settled:
                state.unaudited_senders.remove(sender)

    def _announce_missing_entries(self, is_volunteer: bool, now_us: int) -> None:
        """Ask the whole mesh for entries that neighbours did not supply."""
        state = self._state
        overdue_entries = [
            missing
            for missing in state.inbox.missing_entries.values()
            if missing.is_announcement_due(now_us, state.is_sequencer)
            and (is_volunteer or missing.request_count >= UNANSWERED_REQUEST_COUNT)
        ]
        overdue_entries.sort(key=lambda missing: (not missing.is_blocking, missing.announced_us))
        for missing in overdue_entries[:MAX_ANNOUNCEMENT_COUNT]:
            self._intake.volunteer_item(Notice(NoticeKind.MISSING, missing.id), now_us)
