"""Under carrier sense, queues what a neighbour's open request shows that it lacks.

The neighbours on the tree answer at once. Any other holder answers a need that persists, after a
random delay, unless it hears another node do so. Repair therefore works on a broken tree too.
"""

from dataclasses import replace

from cellmesh.protocol.cells.records import Form
from cellmesh.protocol.cells.rows import TICK_US
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.replication.backlog import Priority
from cellmesh.protocol.replication.inventory import Difference, Inventory
from cellmesh.protocol.replication.load import BUSY_LOAD
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import (
    SESSION_TAG_BITS,
    Content,
    Entry,
    Item,
    MissingRange,
    Notice,
    NoticeKind,
    Topic,
)

REPLY_S = 1.5  # The airtime of a full reply. Volunteers wait for two.
NEED_MEMORY_S = 100
# A need is answered each time up to this count, and then less often: the answer may be useless.
PROMPT_ANSWER_COUNT = 5
LATE_ANSWER_INTERVAL = 3
VOLUNTEER_NEED_COUNT = 2
VOLUNTEER_CROWD_SIZE = 2.5
BUSY_NEED_COUNT = 4
VOLUNTEER_MARGIN_DB = 2
WEAK_VOLUNTEER_NEED_COUNT = 4
SERVICE_S = 40  # A volunteer that has served a neighbour answers it at once for this long.
MAX_RANGE_ENTRY_COUNT = 32
MAX_GUESS_COUNT = 2  # The newest entries are what is missing, unless the streams differ.
MAX_GUESSED_ENTRY_COUNT = 6  # For a neighbour that holds nothing of a sender.
MAX_QUEUED_COUNT = 160
MIN_PROOF_TICK = 2  # A reader with an earlier row cannot prove the session of a short record.
FRESH_EVIDENCE_US = 400 * SECOND_US  # Younger evidence needs no repair if the cells are equal.
SHUTDOWN_AGE_US = 150 * SECOND_US
MAX_ROW_AGE_US = 870 * SECOND_US


class Supplier:
    def __init__(self, state: NodeState, inventory: Inventory) -> None:
        self._state = state
        self._context = state.context
        self._inventory = inventory
        self._needs: dict[tuple[object, ...], tuple[int, int]] = {}  # (count, last time)
        self._offers: dict[Item | int, tuple[int, bool]] = {}  # (requester, is volunteered)
        self._served_us: dict[int, int] = {}
        self._requester: Neighbour
        self._is_responsible = False
        self._volunteer_count = 0
        self._due_us = self._now_us = 0
        self.reply_us = NEVER_US  # When the last request is to be answered, ahead of the ration.

    def begin_answer(self, requester: Neighbour, is_responsible: bool, now_us: int) -> None:
        """The requester's parent answers first, then its children, then volunteers."""
        context = self._context
        served_us = self._served_us.get(requester.address, DISTANT_PAST_US)
        self._requester, self._now_us = requester, now_us
        self._is_responsible = is_responsible or now_us < served_us + context.scale_delay_us(
            SERVICE_S
        )
        # In a crowd, and on a busy channel, few nodes answer a need that is not yet old.
        crowd_share = len(self._state.neighbours.table) / VOLUNTEER_CROWD_SIZE
        self._volunteer_count = VOLUNTEER_NEED_COUNT + int(context.rng.random() * crowd_share)
        self._volunteer_count += BUSY_NEED_COUNT * (
            self._state.load.get_uplink_load(now_us) > BUSY_LOAD
        )
        window_s = 3 + len(self._state.neighbours.table) / 2
        if not self._is_responsible:
            delay_us = context.draw_delay_us(2 * REPLY_S, 2 * REPLY_S + window_s)
        elif requester.route is not None and requester.route.parent == context.address:
            delay_us = context.draw_delay_us(0.02, 0.1)
        else:
            delay_us = context.draw_delay_us(0.3, 0.6)
        self._due_us, self.reply_us = now_us + delay_us, NEVER_US

    def supply_row(self, address: int, form: Form) -> None:
        is_held = address == self._context.address or self._state.replica.records[address]
        if is_held and self._admit_need(address, form):
            self._offer_row(address, form)

    def supply_range(self, missing: MissingRange) -> None:
        for stream in self._state.rings.list_streams(missing.sender):
            if stream.session_id % (1 << SESSION_TAG_BITS) == missing.session_tag:
                entries = stream.list_entries(missing.first_number, missing.entry_count)
                if entries and self._admit_need(*missing[:3], entries[0].id.number):
                    self._offer_items(entries[:MAX_RANGE_ENTRY_COUNT])

    def supply_row_difference(self, difference: Difference) -> None:
        if difference.own_counter is None:
            return
        address, lead = difference.address, difference.lead
        age_us = self._inventory.get_row_age_us(address, self._now_us)
        record = self._state.replica.records[address]
        is_shutdown = record is not None and record.row.is_ended and age_us < SHUTDOWN_AGE_US
        is_heartbeat = lead and difference.is_hash_equal and not is_shutdown
        if age_us > MAX_ROW_AGE_US or (
            is_heartbeat and age_us + lead * TICK_US < FRESH_EVIDENCE_US
        ):
            return
        task = self._state.backlog.rows.get(address)
        if lead and task is not None and not task.send_count:
            return
        if is_shutdown and task is None and lead >= 0 and difference.other_counter is not None:
            self._offer_row(address, Form.COMPLETE)  # Its owner no longer repeats it.
        count = self._admit_need(Topic.ROWS, address, difference.other_counter, lead < 0)
        # A lead that neither side removes is between two sessions.
        is_young = lead > 0 and difference.own_counter - lead < MIN_PROOF_TICK
        if count > (2 if lead > 0 else 3) or (count and (is_young or not lead)):
            self._offer_row(address, Form.COMPLETE)
        elif count and lead > 0:
            self._offer_row(address, Form.BRIEF)

    def note_content(self, content: Content, sender: int) -> None:
        """Withdraw the offers that another node, or the requester itself, has just sent."""
        backlog = self._state.backlog
        for key in self._list_offered_keys(content):
            requester, is_volunteered = self._offers[key]
            task = backlog.rows.get(key) if isinstance(key, int) else backlog.items.get(key)
            if task is None or task.priority is not Priority.REPAIR:
                del self._offers[key]
            elif sender in task.holders and (is_volunteered or sender == requester):
                del self._offers[key]
                if isinstance(key, int):
                    del backlog.rows[key]
                else:
                    del backlog.items[key]

    def note_sent(self, content: Content, now_us: int) -> None:
        for key in self._list_offered_keys(content):
            requester, is_volunteered = self._offers.pop(key)
            if is_volunteered and isinstance(key, Entry):
                self._served_us[requester] = now_us

    def expire_history(self, now_us: int) -> None:
        backlog, since_us = self._state.backlog, now_us - self._get_memory_us()
        self._needs = {key: need for key, need in self._needs.items() if need[1] > since_us}
        self._offers = {
            key: offer
            for key, offer in self._offers.items()
            if key in backlog.items or key in backlog.rows
        }

    def _get_memory_us(self) -> int:
        return self._context.scale_delay_us(NEED_MEMORY_S)

    def _list_offered_keys(self, content: Content) -> set[Item | int]:
        if not self._offers:
            return set()
        return self._offers.keys() & {*content.items, *(each.address for each in content.records)}

    def _admit_need(self, *subject: object) -> int:
        """Return how often the requester has shown this need, or 0 if this node stays silent."""
        key = (self._requester.address, *subject)
        count, seen_us = self._needs.get(key, (0, DISTANT_PAST_US))
        count = count + 1 if self._now_us - seen_us < self._get_memory_us() else 1
        self._needs[key] = (count, self._now_us)
        if count > PROMPT_ANSWER_COUNT and count % LATE_ANSWER_INTERVAL:
            return 0
        if self._is_responsible:
            return count
        if count < self._volunteer_count:
            return 0
        if count >= WEAK_VOLUNTEER_NEED_COUNT:
            self._needs[key] = (1, self._now_us)  # Other volunteers take their turns.
            return count
        margin_db = self._state.neighbours.estimate_link_margin_db(self._requester, self._now_us)
        return count if margin_db >= VOLUNTEER_MARGIN_DB else 0

    def supply_ring_difference(self, difference: Difference) -> bool:
        """Send the newest entries. If that does not help, send the heads, and return True."""
        if (entry_count := difference.own_counter) is None:
            return False
        rings, sender, lead = self._state.rings, difference.address, difference.lead
        count = self._admit_need(Topic.HEADS, sender, entry_count)
        if difference.other_counter is None and entry_count <= MAX_GUESSED_ENTRY_COUNT:
            lead = entry_count
        items: list[Item] = []
        if lead > 0 and 0 < count <= MAX_GUESS_COUNT:
            for stream in rings.list_streams(sender)[::-1]:
                if lead > 0:
                    items[:0] = stream.list_entries(max(1, stream.entry_count - lead + 1), 0)
                lead -= stream.entry_count
        if count > 1 or (count and not items and difference.lead >= 0):
            for head in rings.list_heads(sender):
                stream = rings.streams[sender][head.session_id]
                # A preface decides which streams count as heads.
                items += stream.list_entries(1, 1) if stream.preface else ()
                items.append(Notice(NoticeKind.HEAD, stream.get_id(head.entry_count)))
        self._offer_items(items)
        return count > 1

    def _note_reply(self) -> None:
        if self._is_responsible:
            self.reply_us = self._due_us

    def _offer_items(self, items: list[Item] | list[Entry]) -> None:
        backlog = self._state.backlog
        for item in items[: max(0, MAX_QUEUED_COUNT - len(backlog.items))]:
            task = backlog.items.get(item)
            self._note_reply()
            if task is None:
                self._offers[item] = (self._requester.address, not self._is_responsible)
                backfill = replace(item, is_backfill=True) if isinstance(item, Entry) else item
                backlog.add_item(backfill, Priority.REPAIR, self._due_us, self._now_us, 1)
            elif self._is_responsible and not task.awaits_acknowledgement:
                task.holders.discard(self._requester.address)
                task.due_us, task.send_count = min(task.due_us, self._due_us), 0

    def _offer_row(self, address: int, form: Form) -> None:
        backlog = self._state.backlog
        task = backlog.rows.get(address)
        if task is None or task.send_count:
            self._note_reply()
        if task is not None and not task.send_count:
            task.form = max(task.form, form)
        elif task is None or self._is_responsible:
            self._offers[address] = (self._requester.address, not self._is_responsible)
            backlog.add_row(address, form, Priority.REPAIR, self._due_us, self._now_us, 1)
