"""Promise 3 on each disk of a reader: a message for it enters the inbox, or gets a gap notice.

A message that has neither at the end of a disk is
- lost, if a later one has passed it and no rule for a lost disk applies;
- withheld, if the reader itself holds it, can read it, and waits for nothing before it;
- stalled, if it was within reach for `STALL_US`, in which its sender's earlier messages made no
  progress;
- undelivered, which is only slow, if it was within reach for the last 120 s of the run.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.checks.lost_disk import InboxExemptions
from cellmesh.analysis.intervals import NEVER_US, SECOND_US, Integers, IntervalSet, merge_intervals
from cellmesh.analysis.truth.connectivity import SETTLED_CONNECTION_US
from cellmesh.analysis.truth.lifecycle import SYNC_DURATION_US
from cellmesh.analysis.truth.messages import Disk, Message
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.violations import ViolationKind, ViolationLog, format_time

# A reader may wait 15 minutes for a message that no node holds, and must then fetch the next.
STALL_US = 1200 * SECOND_US


class _Wait(NamedTuple):
    """A disk of `reader` has neither a message nor its gap notice."""

    reader: int
    since_us: int  # The start of that disk, or its last entry for an earlier message.
    end_us: int
    is_overtaken: bool
    has_reset_notice: bool


def check_inboxes(run: Run, exemptions: InboxExemptions, log: ViolationLog) -> None:
    checker = _InboxChecker(run, exemptions, log)
    for reader, disks in enumerate(run.ledger.disks):
        for disk in disks:
            checker.check_held_messages(reader, disk)
    for messages in run.ledger.by_sender.values():
        checker.check_sender(messages)
    checker.report_waiting_messages()


def _is_destroyed(run: Run, message: Message) -> bool:
    """Return whether the message was refused, or lost at its sender before it had another copy."""
    if message.acknowledged_us < NEVER_US or message.has_left_sender:
        return False
    if message.is_refused or message.sender in message.lost_disks:
        return True
    if message.holdings:
        return False
    stopped_us = int(run.lifecycle.active.find_ends(message.sender, message.sent_us))
    # A message that waits for its recipient's key has no body, so no record names it.
    return stopped_us <= message.sent_us + SYNC_DURATION_US or not run.disks.is_inherited(
        message.sender, message.sent_us, run.history.end_us
    )


def _has_reset_notice(disk: Disk, sender: int) -> bool:
    return any(reset.event.owner == sender for reset in disk.resets)


def _classify_undelivered(is_overtaken: bool, has_reset_notice: bool) -> ViolationKind:
    is_silent = is_overtaken and not has_reset_notice
    return ViolationKind.UNDELIVERED_PREDECESSOR if is_silent else ViolationKind.UNDELIVERED_MESSAGE


class _InboxChecker:
    def __init__(self, run: Run, exemptions: InboxExemptions, log: ViolationLog) -> None:
        self._run = run
        self._exemptions = exemptions
        self._log = log
        self._reported: set[tuple[int, Message]] = set()  # A restored disk repeats a finding.
        # (reader, message): held on its last disk, and not yet withheld for too long.
        self._waiting: list[tuple[int, Message]] = []

    def check_held_messages(self, reader: int, disk: Disk) -> None:
        for message in dict.fromkeys(disk.records.values()):
            if message not in disk.inbox and self._is_readable(message, reader, disk.end_us - 1):
                self._check_held_message(message, reader, disk)

    def check_sender(self, messages: list[Message]) -> None:
        """`messages` are those of one sender, in send order."""
        messages_by_reader: defaultdict[int, list[Message]] = defaultdict(list)
        for message in messages:
            for reader in {*message.readers.tolist(), *message.cancelled_us}:
                messages_by_reader[reader].append(message)
        waits: defaultdict[Message, list[_Wait]] = defaultdict(list)
        for reader, addressed in sorted(messages_by_reader.items()):
            for disk in self._run.ledger.disks[reader]:
                if not all(map(disk.inbox.__contains__, addressed)):
                    self._check_disk(addressed, reader, disk, waits)
        last_by_recipient = {each.recipient: each for each in messages if each.holdings}
        for message, message_waits in waits.items():
            if message.holdings:
                is_last = last_by_recipient[message.recipient] is message
                self._check_waits(message, message_waits, is_last)

    def report_waiting_messages(self) -> None:
        """Call this last, so that it hides no worse finding."""
        end_us = self._run.history.end_us
        start_us = self._run.outages.subtract_usable_time(end_us, SETTLED_CONNECTION_US)
        for reader, message in self._waiting:
            held_us = max(start_us, message.holdings[reader][-1][0])
            if self._measure_contact_us(reader, held_us, end_us) >= SETTLED_CONNECTION_US:
                disk = self._run.ledger.disks[reader][-1]
                later_messages = self._run.ledger.by_sender[message.sender][message.order + 1 :]
                kind = _classify_undelivered(
                    any(each in disk.inbox for each in later_messages),
                    _has_reset_notice(disk, message.sender),
                )
                self._report(end_us, kind, reader, message, "is on the reader's disk, not shown")

    def _report(
        self, time_us: int, kind: ViolationKind, reader: int, message: Message, cause: str
    ) -> None:
        if (reader, message) not in self._reported:
            self._reported.add((reader, message))
            self._log.add(time_us, kind, reader, message.sender, f"{message.describe()} {cause}")

    def _is_readable(self, message: Message, reader: int, time_us: int) -> bool:
        """Return whether `message` is for `reader` at `time_us`, which then has the key to it."""
        run = self._run
        if reader == message.sender:
            return False
        memberships = run.roster.list_memberships(reader, message.recipient, time_us, time_us)
        node = run.history.scenario.nodes[reader]
        if not (
            all(memberships) if memberships else message.recipient in (node.name, *node.channels)
        ):
            return False
        identities = run.identities.find_holders(message)
        return identities is None or bool(identities.find_ends(reader, time_us) >= 0)

    def _check_held_message(self, message: Message, reader: int, disk: Disk) -> None:
        run, kind = self._run, ViolationKind.HELD_MESSAGE_WITHHELD
        held_us = max(start for start, _ in message.holdings[reader] if start <= disk.end_us)
        if run.roster.has_revocation(reader, message.sender, disk.end_us - 1):
            if message not in disk.noticed_us and not run.ledger.was_off_channel(
                message, reader, disk.end_us
            ):
                cause = "of a revoked sender is on the reader's disk, without a gap notice"
                self._report(disk.end_us, kind, reader, message, cause)
            return
        boot_us = int(run.lifecycle.running.find_starts(reader, disk.end_us - 1))
        messages = run.ledger.by_sender[message.sender]
        passed_us = min(
            (
                disk.inbox[later]
                for later in messages[message.order + 1 :]
                if later in disk.inbox and later.knows_message(message)
            ),
            default=NEVER_US,
        )
        passed_us = min(passed_us, disk.noticed_us.get(message, NEVER_US))
        if passed_us < NEVER_US:
            cause = f"is on the reader's disk, whose inbox passed it at {format_time(passed_us)}"
            self._report(max(held_us, passed_us), kind, reader, message, cause)
            return
        if disk is run.ledger.disks[reader][-1]:
            self._waiting.append((reader, message))
        if boot_us >= 0 and disk.end_us - held_us >= STALL_US:
            entries_us = map(disk.get_resolved_us, messages[: message.order])
            since_us = max(held_us, boot_us, *(each for each in entries_us if each < NEVER_US))
            if self._measure_contact_us(reader, since_us, disk.end_us) >= STALL_US:
                cause = f"is on the reader's disk from {format_time(held_us)}, and is never shown"
                self._report(disk.end_us, kind, reader, message, cause)

    def _measure_contact_us(self, reader: int, start_us: int, end_us: int) -> int:
        """Return the time in which `reader` could ask another node for a missing predecessor."""
        connected = self._run.connectivity.compute_pair_intervals(reader).connected
        bounds_us = merge_intervals(connected.starts_us, connected.ends_us)
        starts_us, ends_us = np.clip(bounds_us, start_us, end_us)
        return int(self._run.outages.measure_usable_us(starts_us, ends_us).sum())

    def _check_disk(
        self,
        messages: list[Message],
        reader: int,
        disk: Disk,
        waits: defaultdict[Message, list[_Wait]],
    ) -> None:
        """Report the lost ones of `messages`, and add the other missing ones to `waits`."""
        resolved = [each for each in messages if disk.get_resolved_us(each) < NEVER_US]
        resolved_count, since_us = 0, disk.start_us
        has_reset = _has_reset_notice(disk, messages[0].sender)
        for message in messages:
            if (resolved_us := disk.get_resolved_us(message)) < NEVER_US:
                resolved_count, since_us = resolved_count + 1, max(since_us, resolved_us)
                continue
            if _is_destroyed(self._run, message):
                continue
            later_messages = resolved[resolved_count:]
            if later_messages and self._is_skipped(message, later_messages, reader, disk):
                skipped_us = disk.get_resolved_us(later_messages[0])
                cause = (
                    f"never arrives; {later_messages[0].describe()} "
                    f"does at {format_time(skipped_us)}"
                )
                kind = ViolationKind.LOSS_WITHOUT_GAP_NOTICE
                self._report(skipped_us, kind, reader, message, cause)
            elif message.sent_us < disk.end_us and not self._run.ledger.was_off_channel(
                message, reader, disk.end_us
            ):
                wait = _Wait(reader, since_us, disk.end_us, bool(later_messages), has_reset)
                waits[message].append(wait)

    def _is_skipped(
        self, message: Message, later_messages: list[Message], reader: int, disk: Disk
    ) -> bool:
        later_messages = [
            each
            for each in later_messages
            if not self._run.ledger.was_off_channel(message, reader, disk.get_resolved_us(each))
        ]
        if not later_messages:
            return False
        if any(
            each.session_id == message.session_id for each in later_messages if each in disk.inbox
        ):
            return True  # No lost disk separates the two.
        exemptions = self._exemptions
        overtaken_us = min(disk.inbox.get(each, NEVER_US) for each in later_messages)
        resets = [each for each in disk.resets if each.event.owner == message.sender]
        if exemptions.is_announced(
            message, (each for each in resets if each.event.time_us <= overtaken_us)
        ):
            return False
        unannounced = exemptions.list_unannounced(message, later_messages, resets, disk.inbox)
        return not exemptions.is_undetectable(message, unannounced, reader, overtaken_us)

    def _check_waits(self, message: Message, waits: list[_Wait], is_last: bool) -> None:
        """With `is_last`, no later message will link to it, so its holders must retain it."""
        run = self._run
        readers, starts_us, ends_us, *_ = np.array(waits, np.int64).T
        final_us = run.outages.subtract_usable_time(run.history.end_us, SETTLED_CONNECTION_US)
        # Each reader has two windows: its whole wait, and the end of the run on that disk.
        final_starts_us = run.disks.find_last_losses_us(readers, ends_us - 1).clip(final_us)
        reachable_us, final_reachable_us = self._measure_reachable_us(
            message,
            self._list_due_holdings(message) if is_last else message.list_holdings(),
            np.tile(readers, 2),
            np.append(starts_us, final_starts_us),
            np.tile(ends_us, 2).clip(max=run.roster.revoked_us.get(message.sender, NEVER_US)),
        ).reshape(2, -1)
        for wait, total_us, last_us in zip(waits, reachable_us, final_reachable_us, strict=True):
            if total_us >= STALL_US and message.has_left_sender:
                kind = ViolationKind.MESSAGE_STALLED
                if wait.is_overtaken:
                    kind = ViolationKind.LOSS_WITHOUT_GAP_NOTICE
            elif last_us >= SETTLED_CONNECTION_US:
                kind = _classify_undelivered(wait.is_overtaken, wait.has_reset_notice)
            else:
                continue
            cause = f"never arrives, in {format_time(total_us)} of connection to a holder"
            if wait.is_overtaken:  # Otherwise `_is_skipped` would have been true.
                article = "a" if wait.has_reset_notice else "no"
                cause += (
                    f"; a message of a later disk has overtaken it, with {article} reset notice"
                )
            self._report(wait.end_us, kind, wait.reader, message, cause)

    def _list_due_holdings(self, message: Message) -> IntervalSet:
        """Return the holdings as they would be without evictions."""
        spans: dict[tuple[int, int], int] = {}  # The start, by node and end.
        for node, node_spans in message.holdings.items():
            for start_us, end_us in node_spans:
                if (node, end_us) in message.evictions:
                    end_us = self._run.disks.find_next_loss_us(node, end_us)
                spans.setdefault((node, end_us), start_us)
        return IntervalSet.from_rows([(node, start, end) for (node, end), start in spans.items()])

    def _measure_reachable_us(
        self,
        message: Message,
        holdings: IntervalSet,
        readers: Integers,
        starts_us: Integers,
        ends_us: Integers,
    ) -> Integers:
        """Return each reader's time of connection to the body, and to the key that it needs."""
        run, totals_us = self._run, []
        for each in (holdings, run.identities.find_holders(message)):
            if each is not None:
                connections = run.connectivity.compute_holder_connections(
                    each, np.unique(readers), message.sent_us, run.history.end_us
                )
                totals_us.append(
                    run.outages.measure_overlaps_us(connections, readers, starts_us, ends_us)[0]
                )
        reachable_us: Integers = np.min(totals_us, axis=0)
        return reachable_us
