"""Which other owners are alive, and which of their cells a client may read.

A cell is readable while its owner is alive and it is vouched for: it, or an earlier version, is
proven to have been its owner's newest at a recent time after this node's boot. It is then not older
than anything that this node showed before, whatever happened to its disk. An owner's guess is an
exception: see `shown_texts.py`. Any other stored cell is `last_known`. All times are lower bounds
on the monotonic clock.
"""

from collections.abc import Iterable, Sequence

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.core.clock import CLOCK_KEY, MILLISECOND_US, WALL_MARGIN_US, MeshClock
from cellmesh.protocol.core.columns import create_table
from cellmesh.protocol.core.directory import Directory
from cellmesh.protocol.core.ends import (
    END_MARGIN_US,
    Ends,
    compute_written_us,
    find_text_hash,
    has_last_cells,
)
from cellmesh.protocol.core.records import (
    BASIC_KINDS,
    CLIENT_KINDS,
    END,
    LOSS,
    POSITION,
    ROW_KINDS,
    SECOND_MS,
    TELEMETRY,
    Cell,
    create_copy,
    is_newer_cell,
    is_urgent,
    list_last_cells,
)
from cellmesh.protocol.core.rows import FULL_FORM, TICK_MS, TICK_US, Form, Row, build_row
from cellmesh.protocol.core.shown_texts import ShownTexts, find_covering_loss, may_be_misordered
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.core.text_hashes import (
    TEXT_KINDS_MASK,
    compute_named_mask,
    list_guessed_cells,
)
from cellmesh.protocol.core.write_times import get_write_time_bounds, is_earlier_write
from cellmesh.protocol.effects import GoneWithdrawn, OwnerGone
from cellmesh.protocol.interface import CellView, OwnerState, OwnerView
from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Member

GONE_TIMEOUT_US = 900 * SECOND_US
SHUTDOWN_NOTICE_US = 120 * SECOND_US  # Every reader reports a clean shutdown within this time.
LAST_CELLS_TIMEOUT_US = 80 * SECOND_US  # A reader waits so long for the text cells of an end.
MAX_CONTACT_GAP_US = 60 * SECOND_US  # Of a longer time without a frame, the rest is no contact.
STAMP_ERROR_US = TICK_US + WALL_MARGIN_US  # A stamp is this near to the time of its write.
SILENCE_STORE_INTERVAL_US = 30 * SECOND_US
GONE_KEY = "gone"
SILENCES_KEY = "silences"
ALL_KINDS_MASK = sum(1 << kind for kind in CLIENT_KINDS)


class Presence:
    """`catch_up_us` is the time in which a node in contact gets evidence of each running owner."""

    def __init__(
        self,
        context: NodeContext,
        clock: MeshClock,
        store: RecordStore,
        directory: Directory,
        catch_up_us: int,
    ) -> None:
        self._context = context
        self._clock = clock
        self._store = store
        self._directory = directory
        self.catch_up_us = catch_up_us
        self.heard_us = [DISTANT_PAST_US] * MAX_NODE_COUNT
        self.returned_us: dict[int, int] = {}  # When each owner last booted, or ended a silence.
        self._contact_us, self._contact_duration_us = NEVER_US, 0
        self.row_written_us = DISTANT_PAST_US  # When a row last brought a recent write.
        self.jumped_us = DISTANT_PAST_US  # When this node last left a lagging clock.
        self.lagging_offset_us = 0  # Of that clock.
        self.disowned_cells: list[Cell] = []  # A later row of the last frame lacked each.
        # By kind and owner: when the held version, or an earlier one, was the owner's newest.
        self._proofs_us = create_table(BASIC_KINDS, DISTANT_PAST_US)
        self._received_us = create_table(BASIC_KINDS, 0)  # Each held version is older than that.
        self._min_proofs_us: dict[tuple[int, int], int] = {}  # By owner and kind, after a fork.
        self._text_hashes = [0] * MAX_NODE_COUNT  # Of the full row that proves the telemetry.
        self._last_rows: list[Row | None] = [None] * MAX_NODE_COUNT  # Most rows are repeats.
        self._vouched_masks = [0] * MAX_NODE_COUNT  # By owner, a bit for each kind.
        self._is_live = [False] * MAX_NODE_COUNT  # It has recent evidence, and no end in force.
        self._ends = Ends(context, clock, store)
        self._shown_texts = ShownTexts(context)
        self._returned_addresses: set[int] = set()  # The next review withdraws their reports.
        self._gone: set[int] = set(context.load_record(GONE_KEY, ()))
        # When the timeout of an owner without evidence started, if not at the boot.
        self._silences_us: dict[int, int] = {}
        # By overdue owner: for how long it was silent while this node ran. This is on the disk.
        self._durations_us: dict[int, int] = dict(context.load_record(SILENCES_KEY, ()))
        self._has_restarted = bool(context.load_record(CLOCK_KEY, None))
        self._boot_durations_us = dict(self._durations_us)
        self._min_timeout_us = 0  # No stored timeout ends before this.
        self.note_downtime(catch_up_us)
        self.next_review_us = SILENCE_STORE_INTERVAL_US
        for address in sorted(self._gone):
            context.emit_event(OwnerGone(address, is_restored=True))
        for address in sorted(directory.revoked_addresses - self._gone - {context.address}):
            self._review_owner(address, 0)  # A restore keeps a revocation without its report.

    def is_live(self, address: int) -> bool:
        return self._is_live[address]

    def note_alive(self, addresses: Iterable[int], time_us: int, now_us: int) -> None:
        heard_us = self.heard_us
        for address in addresses:
            if time_us > heard_us[address] and address != self._context.address:
                self._set_evidence(address, time_us, now_us)

    def note_message(self, address: int, now_us: int) -> None:
        """Take a stored message of that owner, which may be from the boot after its notice."""
        if self._get_end(address) is not None:
            self._review_owner(address, now_us)

    def note_downtime(self, downtime_us: int) -> None:
        """Continue the stored timeouts, given a bound of the time from the last sync to the boot.

        Evidence from that time, or from that of a lost disk, gets as long again to arrive.
        """
        min_start_us = min(downtime_us + MAX_CONTACT_GAP_US, self.catch_up_us) - GONE_TIMEOUT_US
        for address, duration_us in self._boot_durations_us.items():
            self._silences_us[address] = max(-duration_us, min_start_us)

    def note_contact(self, now_us: int) -> None:
        if self._contact_us == NEVER_US or self._contact_us < self.jumped_us:
            self._shown_texts.note_contact(self._clock.compute_stamp(now_us, SECOND_MS))
        self._contact_duration_us += min(max(0, now_us - self._contact_us), MAX_CONTACT_GAP_US)
        self._contact_us = now_us

    def note_member(self, address: int, is_first: bool, now_us: int) -> None:
        """Take a walk-in's identity. Only the first one starts its timeout.

        If its evidence is old, a catch-up time remains in which newer evidence can arrive.
        """
        if is_first:
            is_heard = self.heard_us[address] > DISTANT_PAST_US
            elapsed_us = is_heard * min(max(0, GONE_TIMEOUT_US - self.catch_up_us), now_us)
            self._silences_us[address], self._is_live[address] = now_us - elapsed_us, False
        self._context.effects.changed_owners.append(address)
        self._review_owner(address, now_us)

    def note_loss(self, address: int, now_us: int) -> None:
        """Take an owner's loss cell, with which its held row may name the text cells."""
        self._review_owner(address, now_us)

    def merge_cell(self, cell: Cell, written_us: int, now_us: int) -> bool:
        """Take another owner's cell of a client kind, or its end; return whether it is new."""
        store, address, kind = self._store, cell.owner, cell.kind
        if is_new := self._is_replacement(cell, self._find_naming_us(cell), now_us):
            self._set_cell(cell, written_us, now_us)
            store.store_cell(cell)
        elif cell == store.cells[kind][address]:
            store.note_created(cell, written_us)
        else:
            return False
        if kind == END and cell.value is not None:
            if is_new:
                self._ends.received_us[address] = now_us
            position, telemetry = list_last_cells(cell)
            for last in filter(None, (position, telemetry)):
                if is_newer_cell(last, store.cells[last.kind][address]):
                    self._set_cell(last, DISTANT_PAST_US, now_us)
                    store.store_cell(last)
                if last == store.cells[last.kind][address]:
                    store.note_created(last, compute_written_us(last, cell, written_us))
            text_hash = find_text_hash(store, cell)
            self._prove_full_row(address, position, telemetry, text_hash, written_us)
        elif kind not in (END, TELEMETRY):  # The telemetry's proof is that of a full row.
            self._proofs_us[kind][address] = max(self._proofs_us[kind][address], written_us)
        self.note_alive((address,), written_us, now_us)
        self._review_owner(address, now_us)
        return is_new

    def merge_rows(self, rows: Sequence[Row], now_us: int) -> list[Row]:
        """Take other owners' rows; return those with a new cell, or a later proof of one."""
        store, offset_us, own_address = self._store, self._clock.offset_us, self._context.address
        heard_us, position_proofs_us = self.heard_us, self._proofs_us[POSITION]
        positions, vouched_masks = store.cells[POSITION], self._vouched_masks
        new_rows, new_cells, last_rows = [], [], self._last_rows
        self.disowned_cells, is_settled = [], now_us > self.jumped_us + self.catch_up_us
        for row in rows:
            address = row.address
            if row == last_rows[address] or address == own_address:
                continue
            _, form, tick, position, telemetry, text_hash, undated_kinds = row
            last_rows[address] = row if is_settled else None
            time_us = tick * TICK_US - offset_us
            if time_us > heard_us[address]:
                self._set_evidence(address, time_us, now_us)
            if not form:
                continue
            is_new = False
            for cell in (position, telemetry):
                if cell is None:
                    continue
                kind = cell.kind
                if (held := store.cells[kind][address]) is cell:
                    continue
                written_us = cell.stamp // TICK_MS * TICK_US - offset_us
                if kind in undated_kinds:
                    written_us = DISTANT_PAST_US
                if cell == held:
                    if written_us > store.written_us[kind][address]:
                        store.note_created(cell, written_us)
                elif self._is_replacement(cell, time_us, now_us):
                    self._set_cell(cell, written_us, now_us)
                    new_cells.append(cell)
                    if written_us > now_us - 2 * TICK_US:
                        self.row_written_us = now_us
                    is_new = True
                elif held is not None and cell.stamp < held.stamp < tick * TICK_MS:
                    self.disowned_cells.append(held)
            if form is FULL_FORM:
                if position is None or telemetry is None:
                    self._note_absent_cells(row)
                is_new |= self._prove_full_row(address, position, telemetry, text_hash, time_us)
            elif time_us > position_proofs_us[address] and position == positions[address]:
                position_proofs_us[address], is_new = time_us, True
            if is_new:
                new_rows.append(row)
                if vouched_masks[address] != ALL_KINDS_MASK or store.cells[END][address]:
                    self._review_owner(address, now_us)
        if new_cells:
            store.store_row_cells(new_cells)
        return new_rows

    def has_unreadable_cells(self, address: int) -> bool:
        """Return whether another owner is alive, and no row has vouched for all its cells."""
        is_vouched = self._vouched_masks[address] == ALL_KINDS_MASK
        return self._is_live[address] and not (is_vouched or address == self._context.address)

    def get_row(self, address: int, form: Form) -> Row:
        """Return the held row in `form`, or in the fullest form that has a proof."""
        store, offset_us = self._store, self._clock.offset_us
        position_us = self._proofs_us[POSITION][address]
        times_us = (
            self.heard_us[address],
            position_us if store.cells[POSITION][address] else DISTANT_PAST_US,
            min(position_us, self._proofs_us[TELEMETRY][address]),
        )
        while form and times_us[form] < times_us[0] - 2 * GONE_TIMEOUT_US:
            form = Form(form - 1)
        return build_row(
            address,
            form,
            max(0, (times_us[form] + offset_us) // TICK_US),
            (store.cells[POSITION][address], store.cells[TELEMETRY][address]),
            (
                store.written_us[POSITION][address] + offset_us,
                store.written_us[TELEMETRY][address] + offset_us,
            ),
            self._text_hashes[address],
        )

    def list_unnamed_texts(self, row: Row, now_us: int) -> list[Cell]:
        """Return the held text cells if a full row of a newly booted owner names others.

        It may have lost them with its disk, and until it has them back no row proves any.
        """
        returned_us = self.returned_us.get(row.address, DISTANT_PAST_US)
        if row.form is not Form.FULL or now_us > returned_us + GONE_TIMEOUT_US:
            return []
        texts = self._store.list_text_cells(row.address)
        return [] if self._has_texts(row.address, row.text_hash) else list(filter(None, texts))

    def review_owners(self, now_us: int) -> None:
        """Report the owners that have timed out, and store how long the overdue ones are silent."""
        self.next_review_us = now_us + SILENCE_STORE_INTERVAL_US
        returned_addresses, self._returned_addresses = self._returned_addresses, set()
        for address in sorted(returned_addresses):
            self._review_owner(address, now_us)
        durations_us = {}
        overdue_us, ends = now_us - self.catch_up_us, self._store.cells[END]
        heard_us = self.heard_us
        for address in self._directory.list_addresses():
            if heard_us[address] > overdue_us and ends[address] is None:
                continue
            if address != self._context.address and address not in self._gone:
                self._review_owner(address, now_us)
                since_us = self._get_silence_start_us(address)
                # Each boot may be shorter than the catch-up time.
                is_overdue = since_us < overdue_us or (since_us <= 0 and self._has_restarted)
                if is_overdue and address not in self._gone:
                    durations_us[address] = now_us - since_us
        if durations_us or self._durations_us:
            self._durations_us = durations_us
            self._context.require_record(SILENCES_KEY, durations_us)

    def view_owner(self, member: Member, is_isolated: bool, now_us: int) -> OwnerView:
        address, mask = member.address, self._vouched_masks[member.address]
        cells: tuple[dict[int, CellView], ...] = ({}, {})
        for kind in self._store.list_client_kinds(address):
            if view := view_cell(self._context, self._store, address, kind, now_us):
                cells[mask >> kind & 1][kind] = view
        state = OwnerState.ALIVE if mask else OwnerState.CATCHING_UP
        end, is_gone = self._get_end(address), address in self._gone
        heard_us = self.heard_us[address]
        return OwnerView(
            member,
            OwnerState.GONE if is_gone else state,
            None if heard_us == DISTANT_PAST_US else now_us - heard_us,
            cells[True],
            last_known=cells[False],
            has_shut_down=is_gone and end is not None,
            is_last_write_missing=end is not None and not has_last_cells(self._store, end),
            is_reader_isolated=is_isolated,
            roster_name=self._directory.get_roster_name(address),
            is_revoked=self._directory.is_revoked(address),
        )

    def _find_naming_us(self, cell: Cell) -> int:
        """Return when the owner is last known to have had no newer version than `cell`."""
        if cell.kind == END:  # No row names it, and evidence of a later boot ends its effect.
            return self.heard_us[cell.owner]
        if cell.kind in ROW_KINDS:
            return DISTANT_PAST_US
        address, texts = cell.owner, self._store.list_text_cells(cell.owner, cell)
        has_loss = self._store.cells[LOSS][address] is not None
        is_named = compute_named_mask(texts, self._text_hashes[address], has_loss) >> cell.kind & 1
        return self._proofs_us[TELEMETRY][address] if is_named else DISTANT_PAST_US

    def _is_replacement(self, cell: Cell, named_us: int, now_us: int) -> bool:
        """After a jump of the clock, owners raise the stamps that they made on the lagging one.

        An owner that had `cell` as its newest at a `named_us` after the jump has none to raise.
        """
        if not is_newer_cell(cell, self._store.cells[cell.kind][cell.owner]):
            return False
        if now_us > self.jumped_us + self.catch_up_us or named_us > self.jumped_us:
            return True
        stamp_us = cell.stamp * MILLISECOND_US
        is_from_other_clock = stamp_us > now_us + self.lagging_offset_us + WALL_MARGIN_US
        return not is_from_other_clock or self._compute_lead_us(cell) > -STAMP_ERROR_US

    def _compute_lead_us(self, cell: Cell) -> int:
        """Return by how much its stamp follows the held version's write, on the present clock."""
        written_us = self._store.written_us[cell.kind][cell.owner] + self._clock.offset_us
        return cell.stamp * MILLISECOND_US - written_us

    def _set_evidence(self, address: int, time_us: int, now_us: int) -> None:
        if self.heard_us[address] == DISTANT_PAST_US and address not in self._gone:
            # The node is still catching up. That takes many minutes if all nodes have restarted.
            self._min_timeout_us = min(now_us + MAX_CONTACT_GAP_US, GONE_TIMEOUT_US)
        if time_us - self.heard_us[address] > self.catch_up_us:
            self.returned_us[address] = now_us
        self.heard_us[address] = time_us
        if address in self._durations_us and time_us > now_us - self._durations_us[address]:
            del self._durations_us[address]  # Or a restart would continue its count.
            self._context.require_record(SILENCES_KEY, self._durations_us)
        if not self._is_live[address]:
            self._review_owner(address, now_us)
        elif self._store.cells[END][address]:
            self._ends.note_evidence(address, time_us)

    def _set_cell(self, cell: Cell, written_us: int, now_us: int) -> None:
        """The caller stores `cell` in the same sync, so that no shown version is lost."""
        address, kind = cell.owner, cell.kind
        if kind != END:
            if (held := self._store.cells[kind][address]) is None:
                self._revoke_absence_proof(cell)
            elif cell.value != held.value or abs(self._compute_lead_us(cell)) > STAMP_ERROR_US:
                self._revoke_forked_proof(held, cell, written_us)  # Else it is one write, raised.
                self._revoke_unordered_proof(held, cell, written_us)
                self._revoke_jumped_proof(held, cell, written_us)
            self._received_us[kind][address] = now_us
        self._store.set_cell(cell, written_us)
        effects = self._context.effects
        if kind != END:
            copy = create_copy(self._context.network, cell)
            if self._vouched_masks[address] >> kind & 1:
                effects.shown_copies.append(copy)
                self._shown_texts.note_shown_cell(cell)
                return
            effects.held_copies.append(copy)
        effects.changed_owners.append(address)

    def _note_absent_cells(self, row: Row) -> None:
        """Until its owner has them back, no full row of it matches, and so none proves a text."""
        for kind, cell in ((POSITION, row.position), (TELEMETRY, row.telemetry)):
            held = self._store.cells[kind][row.address]
            if cell is None and held is not None and held.stamp < row.tick * TICK_MS:
                self.disowned_cells.append(held)

    def _revoke_absence_proof(self, first: Cell) -> None:
        """A wiped owner has truly had no cell, which vouches for none that it wrote before."""
        address, kind = first[:2]
        stamp_us = first.stamp * MILLISECOND_US - self._clock.offset_us
        if stamp_us < self._proofs_us[kind][address]:
            self._proofs_us[kind][address] = DISTANT_PAST_US
        if stamp_us < 0:
            self._vouched_masks[address] &= ~(1 << kind)

    def _revoke_forked_proof(self, held: Cell, cell: Cell, written_us: int) -> None:
        """Withhold `cell` if the held version may be a later write, on another disk.

        The owner then had that as its newest after the write of `cell`, and their stamps may be on
        different clocks. The owner chooses between them, and a later proof shows its choice.
        """
        address, kind, offset_us = cell.owner, cell.kind, self._clock.offset_us
        stamp_us = cell.stamp * MILLISECOND_US - offset_us
        time_us = (stamp_us if stamp_us > written_us else written_us) + WALL_MARGIN_US
        if kind not in ROW_KINDS and is_earlier_write(
            self._store, cell, get_write_time_bounds(self._store, held).min_ms
        ):
            time_us = DISTANT_PAST_US  # Its stamp is of a clock that was ahead.
        if time_us >= self._received_us[kind][address]:
            return
        proof_us = self._proofs_us[kind][address]
        if kind in ROW_KINDS:
            proof_us -= (proof_us + offset_us) % TICK_US  # As stamps of that kind are rounded.
        elif self._compute_named_mask(address, self._text_hashes[address]) >> kind & 1:
            proof_us = max(proof_us, self._proofs_us[TELEMETRY][address])
        if time_us < proof_us:
            self._min_proofs_us[address, kind] = proof_us + 1
            self._revoke_proof(cell)

    def _revoke_unordered_proof(self, held: Cell, cell: Cell, written_us: int) -> None:
        """Withhold a text if it and `held` may be of two lost disks, and nothing orders them."""
        if (
            find_covering_loss(self._store, held)
            and cell.value != held.value
            and may_be_misordered(self._store, held, cell)
            and written_us < self._received_us[cell.kind][cell.owner]
            and not is_urgent(cell)
        ):
            self._revoke_proof(cell)
            self._shown_texts.note_unordered_cell(held)

    def _revoke_jumped_proof(self, held: Cell, cell: Cell, written_us: int) -> None:
        """Withhold a text from before a jump of the clock, unless its age shows that it is later.

        It may be a lost disk's. Its stamp cannot date it, because the other clock may have paused.
        """
        address, kind = cell[:2]
        stamp_us = cell.stamp * MILLISECOND_US - self._clock.offset_us
        if (
            kind not in ROW_KINDS
            and written_us < self._received_us[kind][address] < self.jumped_us
            and stamp_us < self.jumped_us + WALL_MARGIN_US
            and cell.value != held.value
            and not is_urgent(cell)
        ):
            key = address, kind
            self._min_proofs_us[key] = max(self._min_proofs_us.get(key, 0), self.jumped_us)
            self._revoke_proof(cell)

    def _revoke_proof(self, cell: Cell) -> None:
        address, kind = cell[:2]
        self._proofs_us[kind][address] = DISTANT_PAST_US
        self._vouched_masks[address] &= ~(1 << kind)

    def _prove_full_row(
        self,
        address: int,
        position: Cell | None,
        telemetry: Cell | None,
        text_hash: int,
        time_us: int,
    ) -> bool:
        """Return whether it proves anything new."""
        cells, proofs_us, is_new = self._store.cells, self._proofs_us, False
        if position == cells[POSITION][address] and time_us > proofs_us[POSITION][address]:
            proofs_us[POSITION][address], is_new = time_us, True
        # Of two rows of one tick, the one that names the held texts is the useful one.
        is_later = time_us > proofs_us[TELEMETRY][address] or (
            time_us == proofs_us[TELEMETRY][address]
            and text_hash != self._text_hashes[address]
            and self._has_texts(address, text_hash)
        )
        if is_later and telemetry == cells[TELEMETRY][address]:
            proofs_us[TELEMETRY][address], self._text_hashes[address] = time_us, text_hash
            is_new = True
        return is_new

    def _has_texts(self, address: int, text_hash: int) -> bool:
        return self._compute_named_mask(address, text_hash) == TEXT_KINDS_MASK

    def _compute_named_mask(self, address: int, text_hash: int) -> int:
        has_loss = self._store.cells[LOSS][address] is not None
        return compute_named_mask(self._store.list_text_cells(address), text_hash, has_loss)

    def _compute_withheld_mask(self, address: int, is_ending: bool) -> int:
        """Return a bit for each guess of which an earlier disk may have shown a later version.

        An end has no code, so any cell up to the loss may be a guess. A call is never withheld.
        """
        if self._store.cells[LOSS][address] is None:
            return 0
        texts = self._store.list_text_cells(address)
        guesses = list_guessed_cells(texts, self._text_hashes[address])
        if is_ending:
            guesses = [each for each in texts if each and find_covering_loss(self._store, each)]
        may_show = self._shown_texts.may_show_guess
        return sum(1 << each.kind for each in guesses if not (is_urgent(each) or may_show(each)))

    def _get_silence_start_us(self, address: int) -> int:
        """A restarted node may have heard the owner just before it stopped."""
        heard_us, start_us = self.heard_us[address], self._silences_us.get(address, 0)
        return heard_us if heard_us > start_us else start_us  # `max` takes five times as long.

    def _get_timeout_us(self, address: int) -> int:
        return max(self._get_silence_start_us(address) + GONE_TIMEOUT_US, self._min_timeout_us)

    def _get_end(self, address: int) -> Cell | None:
        return self._ends.get_end(address, self.heard_us[address], address in self._gone)

    def _review_owner(self, address: int, now_us: int) -> None:
        if self._directory.get_member(address) is None:
            self._is_live[address] = True  # No client sees it before `note_member`.
            return
        if self._directory.is_revoked(address):
            self._is_live[address] = False
            if address not in self._gone:
                self._set_gone(address, True)
            return
        self._ends.note_evidence(address, heard_us := self.heard_us[address])
        end = self._get_end(address)
        deadline_us = self._get_timeout_us(address)
        is_live = now_us < heard_us + GONE_TIMEOUT_US
        # Repair may bring an old end before the evidence of its owner's next boot.
        received_us = self._ends.received_us.get(address, 0)
        if end is not None and heard_us >= 0:
            ended_us = max(self._store.written_us[END][address], heard_us - END_MARGIN_US)
            if not has_last_cells(self._store, end):
                ended_us += LAST_CELLS_TIMEOUT_US
            if received_us > ended_us + SHUTDOWN_NOTICE_US:
                ended_us = received_us + SHUTDOWN_NOTICE_US // 2
            deadline_us = min(deadline_us, ended_us)
        elif end is not None and self._contact_duration_us >= self.catch_up_us:
            ended_us = received_us + SHUTDOWN_NOTICE_US
            if loss := self._store.cells[LOSS][self._context.address]:
                # Only the lost disk may have heard the owner's next boot.
                loss_us = loss.stamp * MILLISECOND_US - self._clock.offset_us
                ended_us = max(ended_us, loss_us + GONE_TIMEOUT_US)
            deadline_us = min(deadline_us, ended_us)
        # The host reports copies before events, so a gone report ends what these effects show.
        if is_live and (events := self._context.effects.events) and OwnerGone(address) in events:
            is_live = False
            if end is None:
                self._returned_addresses.add(address)
                self.next_review_us = now_us
        if is_live and (end is None or (address not in self._gone and heard_us >= 0)):
            self._is_live[address] = True
            if address in self._gone:
                self._set_gone(address, False)
            if self._vouched_masks[address] != ALL_KINDS_MASK:
                self._show_proven_cells(address, end is not None, now_us)
            if (timeout_us := self._get_timeout_us(address)) < deadline_us:
                deadline_us = timeout_us
        if now_us >= deadline_us or not is_live:
            self._is_live[address] = False
        if now_us >= deadline_us:
            if address not in self._gone:
                self._set_gone(address, True)
        elif address not in self._gone:
            self.next_review_us = min(self.next_review_us, deadline_us)

    def _show_proven_cells(self, address: int, is_ending: bool, now_us: int) -> None:
        proofs_us, mask = self._proofs_us, self._vouched_masks[address]
        since_us, effects = max(0, now_us - GONE_TIMEOUT_US), self._context.effects
        end = self._store.cells[END][address]
        if end and end.value and not is_ending:  # It has booted again.
            since_us = max(since_us, self._ends.get_earliest_time_us(end) + SECOND_US)
        has_full_row = mask != ALL_KINDS_MASK and proofs_us[TELEMETRY][address] >= since_us
        text_mask = (
            self._compute_named_mask(address, self._text_hashes[address]) if has_full_row else 0
        )
        if text_mask:
            text_mask &= ~self._compute_withheld_mask(address, is_ending)
        self._vouched_masks[address] |= text_mask  # It also covers the place cells that are absent.
        for kind in self._store.list_client_kinds(address):
            if mask >> kind & 1:
                continue
            proof_us = proofs_us[kind][address]
            if text_mask >> kind & 1:
                proof_us = max(proof_us, proofs_us[TELEMETRY][address])
            if proof_us < since_us or proof_us < self._min_proofs_us.get((address, kind), since_us):
                if text_mask:
                    self._vouched_masks[address] &= ~(1 << kind)
            else:
                self._vouched_masks[address] |= 1 << kind
                proofs_us[kind][address] = proof_us  # The telemetry's may be revoked.
                if cell := self._store.cells[kind][address]:
                    effects.shown_copies.append(create_copy(self._context.network, cell))
                    self._shown_texts.note_shown_cell(cell)
        if not mask and self._vouched_masks[address]:
            self._silences_us.pop(address, None)  # A shown walk-in times out by its evidence.
            effects.changed_owners.append(address)

    def _set_gone(self, address: int, is_gone: bool) -> None:
        self._vouched_masks[address] = 0
        self._gone ^= {address}
        self._context.effects.changed_owners.append(address)
        self._context.require_record(GONE_KEY, self._gone)
        self._context.emit_event(OwnerGone(address) if is_gone else GoneWithdrawn(address))


def view_cell(
    context: NodeContext, store: RecordStore, address: int, kind: int, now_us: int
) -> CellView | None:
    if (cell := store.cells[kind][address]) is None:
        return None
    written_us = store.written_us[kind][address]
    age_us = None if written_us == DISTANT_PAST_US else now_us - written_us
    return CellView(create_copy(context.network, cell), age_us)
