"""The exemption for order across a lost disk.

Two runs of one owner that never heard of each other have no provable order. The later wall-clock
stamp then wins if both clocks were set, and otherwise the owner's present disk. A reader that knew
the earlier run gets a history reset notice before the next message.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.intervals import NEVER_US, SECOND_US
from cellmesh.analysis.truth.messages import LateDelivery, Message, ResetNotice
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView
from cellmesh.analysis.violations import ViolationKind

STAMP_RESOLUTION_S = 1  # Closer stamps are a tie, which either write may win.


class _Write(NamedTuple):
    session_id: int
    time_us: int


def _compare_stamps(run: Run, owner: int, first: _Write, second: _Write) -> bool | None:
    """Return whether `first` may win by its stamp, or None unless both clocks were set."""
    stamps_s = []
    for session_id, time_us in (first, second):
        session = run.sessions[owner].get(session_id)
        if session is None or session.clock_origin_s is None:
            return None
        stamps_s.append(session.clock_origin_s + time_us / SECOND_US)
    return stamps_s[0] > stamps_s[1] - STAMP_RESOLUTION_S


def _has_inherited_write(run: Run, owner: int, write_rank: int, time_us: int) -> bool:
    stored_us = run.versions.stored_us[run.versions.write_ranks == write_rank]
    return any(run.disks.is_inherited(owner, each, time_us) for each in stored_us.tolist())


def _has_heard_of_write(run: Run, owner: int, write_rank: int, time_us: int) -> bool:
    """Return whether the owner's disk had held the write, or an epoch raised above the write's."""
    return _has_inherited_write(run, owner, write_rank, time_us) or any(
        session.is_raised
        and session.epoch > run.versions.epochs[write_rank]
        and session.started_us > run.versions.stored_us[write_rank]
        and run.disks.is_inherited(owner, session.started_us, time_us)
        for session in run.sessions[owner].values()
    )


def classify_displacement(
    run: Run, kind: ViolationKind, republished_rank: int, displaced_rank: int
) -> ViolationKind:
    """Return `kind` unless the two writes have no provable order and the rule picks the earlier."""
    versions = run.versions
    owner = int(versions.cells[displaced_rank]) // KIND_COUNT
    earlier_rank, later_rank = ranks = versions.write_ranks[[republished_rank, displaced_rank]]
    session_ids = run.history.versions["session_id"][versions.version_ids[ranks]]
    earlier, later = map(_Write, session_ids.tolist(), versions.stored_us[ranks].tolist())
    republished_us = int(versions.stored_us[republished_rank])
    # A write of the current boot is later than one of any other boot.
    is_current_boot = later.time_us >= run.lifecycle.running.find_starts(owner, republished_us) >= 0
    if is_current_boot or _has_heard_of_write(run, owner, earlier_rank, later.time_us):
        return kind
    is_winner = _compare_stamps(run, owner, earlier, later)
    if is_winner is None:
        is_winner = not _has_inherited_write(run, owner, later_rank, republished_us)
    return ViolationKind.UNORDERED_AFTER_DISK_LOSS if is_winner else kind


def are_later_writes_lost(run: Run, view: ReaderView, row: int) -> bool:
    """Return whether both disks lost every shown write that is later than the one at `row`.

    The owner's disk is judged at the republication, and the reader's at `row`.
    """
    versions, rank = run.versions, view.ranks[row]
    owner, republished_us = int(view.cells[row]) // KIND_COUNT, int(versions.stored_us[rank])
    write_ranks = versions.write_ranks[view.ranks[:row]]
    is_later = (view.cells[:row] == view.cells[row]) & (write_ranks > versions.write_ranks[rank])
    return not any(
        run.disks.is_inherited(view.reader, shown_us, int(view.times_us[row]))
        or _has_inherited_write(run, owner, write_rank, republished_us)
        for write_rank, shown_us in zip(
            write_ranks[is_later].tolist(), view.times_us[:row][is_later].tolist(), strict=True
        )
    )


class InboxExemptions:
    def __init__(self, run: Run) -> None:
        self._run = run

    def classify_overtaking(self, delivery: LateDelivery) -> ViolationKind:
        event, message, later_messages, overtaken_us, _, resets = delivery
        if event.is_late and (
            self.is_announced(message, resets)
            or self.is_undetectable(
                message, self._list_unannounced(delivery), event.node, overtaken_us
            )
        ):
            return ViolationKind.LATE_AFTER_DISK_LOSS
        if (
            resets
            and self._is_unknown_to_sender(message, later_messages)
            and all(self._has_later_stamp(message, later) for later in later_messages)
        ):
            return ViolationKind.UNORDERED_AFTER_DISK_LOSS
        return ViolationKind.MESSAGE_REORDERED

    def is_announced(self, message: Message, resets: Iterable[ResetNotice]) -> bool:
        """Return whether a notice stands for `message`.

        It precedes all later messages, and names a session that started without `message`.
        """
        return any(
            reset.newest_order < message.order and self._names_later_run(reset, message)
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
            overtaken_us < NEVER_US
            and self._knows_lost_run(
                reader, overtaken_us, message.sender, message.sent_us, first_later_us
            )
        )

    def _names_later_run(self, reset: ResetNotice, message: Message) -> bool:
        session = self._run.sessions[message.sender].get(reset.event.session_id)
        return (
            session is not None
            and session.started_us > message.sent_us
            and not self._is_inherited(message, session.started_us)
        )

    def _list_unannounced(self, delivery: LateDelivery) -> list[Message]:
        """Return the overtaking messages that came before the first notice, or else all."""
        orders = (
            reset.newest_order
            for reset in delivery.resets
            if self._names_later_run(reset, delivery.message)
        )
        last_order, messages = min(orders, default=-1), delivery.later_messages
        return [message for message in messages if message.order <= last_order] or messages

    def _is_inherited(self, message: Message, time_us: int) -> bool:
        synced_us = message.get_first_held_us(message.sender)
        return not self._run.disks.has_lost_disk(
            message.sender, message.sent_us, time_us
        ) or self._run.disks.is_inherited(message.sender, synced_us, time_us)

    def _is_unknown_to_sender(self, message: Message, later_messages: list[Message]) -> bool:
        """Return whether a lost disk hid `message` from its sender at each of the later sends."""
        return not any(
            self._is_inherited(message, later.sent_us)
            or later.known_predecessors >> message.order & 1
            for later in later_messages
        )

    def _has_later_stamp(self, message: Message, other: Message) -> bool:
        first, second = (_Write(each.session_id, each.sent_us) for each in (message, other))
        return bool(_compare_stamps(self._run, message.sender, first, second))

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
