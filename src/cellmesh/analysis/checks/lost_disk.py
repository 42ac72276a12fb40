"""The exemption for order across a lost disk.

Two runs of one owner that never heard of each other have no provable order. The later wall-clock
time then wins if both clocks were set, and otherwise the owner's present disk. A reader that knew
an earlier message gets a history reset notice before the next one. That tie-break never ends an
emergency.
"""

from collections import defaultdict
from collections.abc import Container, Iterable

import numpy as np

from cellmesh.analysis.checks.epochs import has_raised_epoch
from cellmesh.analysis.history.reading import NULL
from cellmesh.analysis.intervals import NEVER_US, SECOND_US
from cellmesh.analysis.truth.messages import LateDelivery, Message, ResetNotice
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.sessions import find_session
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView
from cellmesh.analysis.violations import ViolationKind

CLOCK_RESOLUTION_S = 1  # Closer wall-clock times are a tie, which either write may win.


def _compare_wall_clocks(run: Run, owner: int, first_us: int, second_us: int) -> bool | None:
    """Return whether the write at `first_us` may win, or None unless both clocks were set."""
    readings_s = []
    for time_us in (first_us, second_us):
        session = find_session(run.sessions[owner], time_us)
        if session is None or session.clock_origin_s is None:
            return None
        readings_s.append(session.clock_origin_s + time_us / SECOND_US)
    return readings_s[0] > readings_s[1] - CLOCK_RESOLUTION_S


def has_inherited_write(
    run: Run, owner: int, write_rank: int, time_us: int, before_rank: int | None = None
) -> bool:
    ranks = slice(write_rank, before_rank)
    stored_us = run.versions.stored_us[ranks][run.versions.write_ranks[ranks] == write_rank]
    return any(run.disks.is_inherited(owner, each, time_us) for each in stored_us.tolist())


def is_earlier_write_winner(run: Run, rank: int, displaced_rank: int, time_us: int) -> bool:
    """Return whether the two writes have no provable order, and the rule picks that of `rank`.

    It displaces the later write at `time_us`. If the owner stored it after that write, the
    owner's choice is judged instead.
    """
    versions = run.versions
    owner = int(versions.cells[rank]) // KIND_COUNT
    earlier_rank, later_rank = ranks = versions.write_ranks[[rank, displaced_rank]]
    earlier_us, later_us = versions.stored_us[ranks].tolist()
    if rank > later_rank:
        time_us = int(versions.stored_us[rank])
        # The owner knows that a write of its current boot is later than one of any other boot.
        if later_us >= run.lifecycle.running.find_starts(owner, time_us) >= 0:
            return False
    if has_inherited_write(run, owner, earlier_rank, later_us) or has_raised_epoch(
        run, earlier_rank, later_us
    ):
        return False
    is_call, is_displaced_call = versions.is_call[versions.version_ids[[rank, displaced_rank]]]
    if is_call != is_displaced_call:
        return bool(is_call)
    is_winner = _compare_wall_clocks(run, owner, earlier_us, later_us)
    if is_winner is None:
        return has_inherited_write(run, owner, earlier_rank, time_us) and not (
            has_inherited_write(run, owner, later_rank, time_us)
        )
    return is_winner


def are_later_writes_lost(run: Run, view: ReaderView, row: int) -> bool:
    """Return whether both disks lost every shown write that is later than the one at `row`.

    The owner's disk is judged when it stored the earlier write again, and the reader's at `row`.
    """
    versions, rank = run.versions, view.ranks[row]
    owner, stored_us = int(view.cells[row]) // KIND_COUNT, int(versions.stored_us[rank])
    write_ranks = versions.write_ranks[view.ranks[:row]]
    is_later = (view.cells[:row] == view.cells[row]) & (write_ranks > versions.write_ranks[rank])
    return not any(
        write_rank > rank
        or run.disks.is_inherited(view.reader, shown_us, int(view.times_us[row]))
        or has_inherited_write(run, owner, write_rank, stored_us)
        for write_rank, shown_us in zip(
            write_ranks[is_later].tolist(), view.times_us[:row][is_later].tolist(), strict=True
        )
    )


def list_adopted_ranks(run: Run) -> list[int]:
    """Return the stores in which an owner took a write of its own that its disk lacked."""
    versions, ranks = run.versions, []
    for rank in np.flatnonzero(versions.origin_version_ids != NULL).tolist():
        owner, time_us = int(versions.cells[rank]) // KIND_COUNT, int(versions.stored_us[rank])
        if run.disks.has_lost_disk(owner, 0, time_us) and not has_inherited_write(
            run, owner, versions.write_ranks[rank], time_us, before_rank=rank
        ):
            ranks.append(rank)
    return ranks


class InboxExemptions:
    def __init__(self, run: Run) -> None:
        self._run = run
        # By owner: when it stored a write of its own that its disk lacked, and so knew of a loss.
        self._adopted_us: defaultdict[int, list[int]] = defaultdict(list)
        for rank in list_adopted_ranks(run):
            owner = int(run.versions.cells[rank]) // KIND_COUNT
            self._adopted_us[owner].append(int(run.versions.stored_us[rank]))

    def classify_overtaking(self, delivery: LateDelivery) -> ViolationKind:
        event, message, later_messages, overtaken_us, _, resets = delivery
        if event.is_late and (
            self.is_announced(message, resets)
            or self.is_undetectable(
                message,
                self.list_unannounced(message, later_messages, resets, later_messages),
                event.node,
                overtaken_us,
            )
        ):
            return ViolationKind.LATE_AFTER_DISK_LOSS
        if (
            resets
            and self._is_unknown_to_sender(message, later_messages)
            and all(self._has_later_wall_clock(message, later) for later in later_messages)
        ):
            return ViolationKind.UNORDERED_AFTER_DISK_LOSS
        return ViolationKind.MESSAGE_REORDERED

    def is_announced(self, message: Message, resets: Iterable[ResetNotice]) -> bool:
        """Return whether a notice of the loss of `message` precedes all later messages."""
        return any(
            reset.newest_order < message.order and self._concerns_loss(reset, message)
            for reset in resets
        )

    def is_undetectable(
        self, message: Message, later_messages: list[Message], reader: int, overtaken_us: int
    ) -> bool:
        """Return whether neither end knew of the run that sent `message`, so no notice was due.

        `overtaken_us` is the reader's first delivery of one of `later_messages`, or `NEVER_US`.
        """
        first_later_us = min(later.sent_us for later in later_messages)
        return self._is_unknown_to_sender(message, later_messages) and not (
            any(self._is_loss_known(message, later.sent_us) for later in later_messages)
            or (
                overtaken_us < NEVER_US
                and self._knows_lost_run(
                    reader, overtaken_us, message.sender, message.sent_us, first_later_us
                )
            )
        )

    def _concerns_loss(self, reset: ResetNotice, message: Message) -> bool:
        """Return whether the notice names a run on either side of the loss of `message`.

        That is a session that started without `message`. Once such a session exists, it may also
        be that of a message that the reader knew, which is no older than its inbox's newest.
        """
        sessions = self._run.sessions[message.sender]
        later_ids = {
            session_id
            for session_id, session in sessions.items()
            if message.sent_us < session.started_us <= reset.event.time_us
            and not self._is_inherited(message, session.started_us)
        }
        return reset.event.session_id in later_ids or (
            bool(later_ids)
            and any(
                each.order >= reset.newest_order
                and each.sent_us <= reset.event.time_us
                and (each.order >= message.order or message.knows_message(each))
                for each in self._run.ledger.by_session[message.sender, reset.event.session_id]
            )
        )

    def list_unannounced(
        self,
        message: Message,
        later_messages: list[Message],
        resets: Iterable[ResetNotice],
        inbox: Container[Message],
    ) -> list[Message]:
        """Return the overtaking messages that came before the first notice, or else all.

        One that is not in `inbox` has only a gap notice, which counts as earlier.
        """
        notices = (each for each in resets if self._concerns_loss(each, message))
        if (first := min(notices, key=lambda each: each.newest_order, default=None)) is None:
            return later_messages
        return [
            each
            for each in later_messages
            if each.order <= first.newest_order
            and (each in first.earlier_messages or each not in inbox)
        ] or later_messages

    def _is_inherited(self, message: Message, time_us: int) -> bool:
        synced_us = message.get_first_held_us(message.sender)
        return not self._run.disks.has_lost_disk(
            message.sender, message.sent_us, time_us
        ) or self._run.disks.is_inherited(message.sender, synced_us, time_us)

    def _is_unknown_to_sender(self, message: Message, later_messages: list[Message]) -> bool:
        """Return whether a lost disk hid `message` from its sender at each of the later sends."""
        return not any(
            self._is_inherited(message, later.sent_us) or later.knows_message(message)
            for later in later_messages
        )

    def _is_loss_known(self, message: Message, time_us: int) -> bool:
        """Return whether the sender had adopted a cell between its loss of `message` and then."""
        return any(
            message.sent_us < adopted_us < time_us
            and self._run.disks.is_inherited(message.sender, adopted_us, time_us)
            and not self._is_inherited(message, adopted_us)
            for adopted_us in self._adopted_us[message.sender]
        )

    def _has_later_wall_clock(self, message: Message, other: Message) -> bool:
        return bool(_compare_wall_clocks(self._run, message.sender, message.sent_us, other.sent_us))

    def _knows_lost_run(
        self, reader: int, time_us: int, sender: int, before_loss_us: int, after_loss_us: int
    ) -> bool:
        """Return whether the reader's disk at `time_us` knew a message or session that was lost."""
        run, disks = self._run, self._run.disks

        def is_lost(synced_us: int) -> bool:
            # An older loss had its own notice, and tells the reader nothing about this one.
            return (
                synced_us < after_loss_us
                and (
                    synced_us > before_loss_us
                    or disks.is_inherited(sender, synced_us, before_loss_us)
                )
                and not disks.is_inherited(sender, synced_us, after_loss_us)
            )

        session_ids = [
            key for key, each in run.sessions[sender].items() if is_lost(each.started_us)
        ]
        versions, copies = run.history.versions, run.history.read_copies(reader)
        is_lost_version = (versions["owner"] == sender) & np.isin(
            versions["session_id"], session_ids
        )
        known_us = copies["time_us"][
            is_lost_version[copies["version_id"]] & copies["is_shown"]
        ].tolist()
        # Of the deliveries at `time_us`, only the overtaken ones follow the overtaking message.
        overtaken_messages = {
            delivery.message
            for delivery in run.ledger.late_deliveries
            if delivery.event.node == reader
            and delivery.overtaken_us == delivery.message.delivered_us[reader] == time_us
        }
        known_us += [
            message.delivered_us[reader]
            for message in run.ledger.messages
            if message.sender == sender
            and reader in message.delivered_us
            and message not in overtaken_messages
            and is_lost(message.get_first_held_us(sender))
        ]
        return any(disks.is_inherited(reader, each, time_us) for each in known_us)
