"""Custody transfer without rounds: each hop retries until the next one confirms.

The next hop confirms by forwarding at once, which the sender overhears, or else with an empty
offer that names the sender. Only an origin retries from end to end. Rows wait a little at their
first hop and then join any offer that passes, so one frame sweeps a whole branch of the tree.
"""

from cellmesh.protocol.cells.rows import Row
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.replication.custody import Task, is_urgent
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packing
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import Entry, Item, Offer, OfferHeader

CONFIRMATION_DELAY_US = 20_000
CONFIRMATION_TIMEOUT_US = 1_500_000  # After this long the sender is about to retry anyway.
ESCALATION_SLACK = 6  # A first escalation brings in only the nodes that are no further out.
NEAR_RANK = 4  # The sequencer hears many of the radios that a repeater of this rank hears.
REPEATER_RANK_SLACK = 2  # A repeater backs up radios that are this much nearer the sequencer.
RADIO_BACKUP_COUNT = 2  # About this many of the radios in range back up an escalated offer.
PROMPT_ATTEMPT_COUNT = 4
BACKOFF_BASE = 1.6
MAX_OWN_RETRY_US = 25 * SECOND_US  # A weak owner needs many attempts before it counts as gone.
MAX_BACKOFF_FACTOR = 8
ROUND_TRIP_PER_RANK_US = 1_200_000


class Forwarding:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self._unconfirmed = Packing()  # The last offer.
        self._passed_us: dict[Item | tuple[int, ...], int] = {}  # Records that the next hop took.
        self.confirmation_us = NEVER_US
        self.confirmed_address = 0

    def collect_report(self, address: int, now_us: int) -> None:
        if address not in self._state.custody.rows:
            self._state.custody.add_row(address, now_us + self._draw_hold_us(False, now_us), now_us)

    def receive_offer(
        self, offer: Offer, dated_rows: list[tuple[Row, int]], sender: Neighbour, now_us: int
    ) -> None:
        state, header, batch = self._state, offer.header, offer.batch
        row_count = len(batch.deltas) + len(batch.rows)
        if not (row_count or batch.items):
            self._receive_confirmation(header, sender, now_us)
            return
        is_named = header.next_hop == self._context.address or (
            state.is_sequencer and header.next_hop is None
        )
        if header.is_escalated:
            sender.struggling_us = now_us
        sender.child_us = now_us if is_named else -NEVER_US
        is_backup = not is_named and self._is_backup(header, sender, now_us)
        is_taken = is_named or is_backup or state.is_sequencer
        is_ahead = not is_taken and header.rank <= state.get_rank(now_us)
        is_sweep = any(
            address != sender.address
            for address in (
                *(d.address for d in batch.deltas),
                *(r.row.address for r in batch.rows),
            )
        )
        tasks = []
        for row, evidence_us in dated_rows:
            self._intake.merge_row(row, evidence_us, now_us, is_held_by_peer=True)
            if row.address == self._context.address:
                if row.order == state.owner.row.order:
                    sender.failure_count = 0
                    self._confirm_own_row(now_us)
            elif (task := state.custody.rows.get(row.address)) and (is_ahead or task.is_forced):
                held = state.replica.get_row(row.address)
                if held is None or not held.supersedes(row):
                    self._release_row(row.address, task, sender, now_us)
            elif (is_named or state.is_sequencer or (is_backup and not is_sweep)) and (
                task := self._take_row(row, is_named, is_sweep, now_us)
            ):
                tasks.append(task)
        for item in batch.items:
            self._intake.merge_offered_item(item, now_us)
            if state.is_sequencer:
                self._intake.accept_item(item, now_us)
            elif is_ahead and (task := state.custody.items.get(item)):
                self._release_item(item, task, sender, now_us)
            elif is_taken and (task := self._take_item(item, is_named, is_sweep, now_us)):
                tasks.append(task)
        for task in tasks:
            task.source = sender.address
        is_forwarding = not state.is_sequencer and any(
            is_urgent(item, task) and task.due_us <= now_us
            for item in batch.items
            if (task := state.custody.items.get(item))
        )
        # A lone row is confirmed by its forward. If its base is unknown here, it must come whole.
        is_awaited = is_sweep or bool(batch.items) or (bool(dated_rows) and not tasks)
        is_awaited |= state.pace.is_large_tree and bool(batch.rows) and not state.is_sequencer
        if is_named and is_awaited and not is_forwarding:
            self.confirmation_us = now_us + CONFIRMATION_DELAY_US
            self.confirmed_address = sender.address

    def take_confirmation(self, now_us: int) -> int | None:
        """Return the address of the node whose offer is still worth confirming."""
        due_us, self.confirmation_us = self.confirmation_us, NEVER_US
        return self.confirmed_address if 0 <= now_us - due_us < CONFIRMATION_TIMEOUT_US else None

    def get_forward_us(self) -> int:
        """Return when a record is due that a neighbour relies on this node to forward."""
        custody = self._state.custody
        tasks = (*custody.rows.values(), *custody.items.values())
        return min((task.due_us for task in tasks if task.is_named), default=NEVER_US)

    def release_held_tasks(self, now_us: int) -> None:
        """Let the records that only wait for company join the offer that is being built."""
        custody = self._state.custody
        is_collector = self._context.is_repeater and self._state.get_rank(now_us) > NEAR_RANK
        for task in (*custody.rows.values(), *custody.items.values()):
            if not task.attempt_count and (task.is_named or (is_collector and task.source is None)):
                task.due_us = min(task.due_us, now_us)

    def note_offer(self, packing: Packing, airtime_us: int, now_us: int) -> None:
        self._unconfirmed = packing
        if packing.has_own_row:
            self.note_own_row(now_us)
        timeout_us = airtime_us * 3 // 2 + self._context.draw_delay_us(1.0, 2.2)
        for record, task in (*packing.row_tasks, *packing.item_tasks):
            is_message = isinstance(record, Entry) and not task.is_forced
            retry_us = self._back_off(timeout_us, task.attempt_count, is_message)
            task.due_us = now_us + airtime_us + retry_us
            task.attempt_count += 1

    def note_own_row(self, now_us: int) -> None:
        """The next block confirms a row, unless the first hop's forward does."""
        publisher = self._state.publisher
        timeout_us = self._state.pace.row_interval_us + self._context.draw_delay_us(0, 1.5)
        timeout_us += publisher.overload_delay_us // 4
        retry_us = self._back_off(timeout_us, publisher.attempt_count, False)
        publisher.note_sent(now_us, min(retry_us, max(timeout_us, MAX_OWN_RETRY_US)))

    def _back_off(self, timeout_us: int, attempt_count: int, is_urgent: bool) -> int:
        """The first failures are ordinary collisions. Small meshes can afford several retries."""
        prompt_count = 1 + 2 * is_urgent if self._state.pace.is_large_tree else PROMPT_ATTEMPT_COUNT
        exponent = min(max(0, attempt_count - prompt_count), 8)
        return int(timeout_us * min(BACKOFF_BASE**exponent, MAX_BACKOFF_FACTOR))

    def _receive_confirmation(self, header: OfferHeader, sender: Neighbour, now_us: int) -> None:
        custody = self._state.custody
        if header.next_hop == self._context.address:
            packing, self._unconfirmed = self._unconfirmed, Packing()
            sender.failure_count = 0
            if packing.has_own_row and self._state.publisher.attempt_count:
                self._confirm_own_row(now_us)
            row_tasks, item_tasks = packing.row_tasks, packing.item_tasks
        else:  # The offer that this node backs up has arrived.
            row_tasks = [(a, t) for a, t in custody.rows.items() if self._backs_up(t, header)]
            item_tasks = [(i, t) for i, t in custody.items.items() if self._backs_up(t, header)]
        for address, task in row_tasks:
            self._release_row(address, task, sender, now_us)
        for item, task in item_tasks:
            self._release_item(item, task, sender, now_us)

    @staticmethod
    def _backs_up(task: Task, confirmation: OfferHeader) -> bool:
        return (
            not task.is_named and task.source is not None and task.source == confirmation.next_hop
        )

    def _take_row(self, row: Row, is_named: bool, is_sweep: bool, now_us: int) -> Task | None:
        state = self._state
        if not state.is_row_unlogged(row) or self._was_passed(self._get_key(row), now_us):
            return None
        base = state.follower.get_logged_row(row.address)
        is_prompt = is_sweep or (base is not None and row.has_urgent_change(base))
        hold_us = 0 if is_named and is_prompt else self._draw_hold_us(is_named, now_us)
        task = state.custody.add_row(row.address, now_us + hold_us, now_us)
        task.is_named |= is_named
        return task

    def _take_item(self, item: Item, is_named: bool, is_sweep: bool, now_us: int) -> Task | None:
        custody = self._state.custody
        is_message = isinstance(item, Entry) and not item.is_backfill
        if self._was_passed(item, now_us) or (item in custody.items and not is_named):
            return None
        if is_message and isinstance(item, Entry) and self._state.is_entry_logged(item.id):
            return None
        if is_named:
            hold_us = 0 if is_message or is_sweep else self._draw_hold_us(True, now_us)
        elif is_message:
            hold_us = SECOND_US + self._draw_backup_delay_us()
        else:
            hold_us = self._draw_hold_us(False, now_us)
        custody.add_item(item, now_us + hold_us, now_us, is_named)
        return custody.items.get(item)

    def _release_row(self, address: int, task: Task, holder: Neighbour, now_us: int) -> None:
        if self._state.custody.rows.get(address) is task:
            del self._state.custody.rows[address]
            if task.attempt_count and (row := self._state.replica.get_row(address)) is not None:
                self._note_passed(self._get_key(row), holder, now_us)

    def _release_item(self, item: Item, task: Task, holder: Neighbour, now_us: int) -> None:
        if task.attempt_count:
            self._note_passed(item, holder, now_us)
        if task.is_own:
            task.overheard_count += 1
            factor = min(task.overheard_count, MAX_BACKOFF_FACTOR // 2)
            factor *= 2 if self._state.pace.is_large_tree else 1
            task.due_us = now_us + factor * self._get_round_trip_us(now_us)
            task.attempt_count = 0
        else:
            self._state.custody.items.pop(item, None)

    def _confirm_own_row(self, now_us: int) -> None:
        publisher = self._state.publisher
        publisher.attempt_count = min(publisher.attempt_count, 1)
        timeout_us = self._get_round_trip_us(now_us) + 2 * self._state.pace.row_interval_us
        timeout_us += publisher.overload_delay_us // 2
        publisher.postpone_retry(now_us + timeout_us)

    def _note_passed(self, key: Item | tuple[int, ...], holder: Neighbour, now_us: int) -> None:
        holder.failure_count = 0
        self._passed_us = {
            old: passed_us
            for old, passed_us in self._passed_us.items()
            if self._was_passed(old, now_us)
        }
        self._passed_us[key] = now_us

    def _was_passed(self, key: Item | tuple[int, ...], now_us: int) -> bool:
        """A repeated offer is only confirmed. That also ends any routing loop."""
        passed_us = self._passed_us.get(key)
        return passed_us is not None and now_us - passed_us < self._get_round_trip_us(now_us)

    @staticmethod
    def _get_key(row: Row) -> tuple[int, ...]:
        return row.address, row.session_id, *row.order

    def _get_round_trip_us(self, now_us: int) -> int:
        return 5 * SECOND_US + ROUND_TRIP_PER_RANK_US * min(self._state.get_rank(now_us), 60)

    def _draw_hold_us(self, is_named: bool, now_us: int) -> int:
        state = self._state
        if state.is_sequencer:
            return 0
        interval_s = state.pace.row_interval_us / SECOND_US
        if is_named or (self._context.is_repeater and state.get_rank(now_us) > NEAR_RANK):
            return self._context.draw_delay_us(0.4 * interval_s, 0.85 * interval_s)
        return state.pace.row_interval_us + self._draw_backup_delay_us()

    def _draw_backup_delay_us(self) -> int:
        if self._context.is_repeater:
            return self._state.neighbours.draw_volunteer_delay_us()
        return self._context.draw_delay_us(0.3, 3)

    def _is_backup(self, header: OfferHeader, sender: Neighbour, now_us: int) -> bool:
        state, log = self._state, self._state.follower.log
        if log is None or not log.is_current:
            return False  # It cannot tell what the log lacks.
        rank = state.get_rank(now_us)
        if self._context.is_repeater and not sender.is_repeater and header.next_hop is None:
            return rank < header.rank + REPEATER_RANK_SLACK
        parent = self._get_parent(now_us)
        if parent is None or parent is sender or parent.failure_count:
            return False
        if not header.is_escalated or rank >= header.rank - ESCALATION_SLACK:
            return False
        return self._context.is_repeater or (
            state.duty.has_reserve(now_us)
            and self._context.rng.random() * len(state.neighbours.table) < RADIO_BACKUP_COUNT
        )

    def _get_parent(self, now_us: int) -> Neighbour | None:
        return self._state.neighbours.get_route(now_us)[1]
