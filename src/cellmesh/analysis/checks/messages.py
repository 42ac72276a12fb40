"""Promises 2 and 3 for messages: acknowledgements, order, and no loss without a gap notice."""

import numpy as np

from cellmesh.analysis.checks.inboxes import check_inboxes
from cellmesh.analysis.checks.lost_disk import InboxExemptions
from cellmesh.analysis.history.reading import NULL, Event
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import NEVER_US
from cellmesh.analysis.truth.components import INACTIVE
from cellmesh.analysis.truth.connectivity import SETTLED_CONNECTION_US
from cellmesh.analysis.truth.lifecycle import MIN_CLOCK_RATE
from cellmesh.analysis.truth.messages import LateDelivery, Message
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.violations import ViolationKind, ViolationLog, format_time


def check_messages(run: Run, log: ViolationLog) -> None:
    _check_reports(run, log)
    _check_resets(run, log)
    _check_notice_ranges(run, log)
    exemptions = InboxExemptions(run)
    for event, message in run.ledger.duplicates:
        kind = ViolationKind.MESSAGE_DUPLICATED
        log.add(event.time_us, kind, event.node, message.sender, message.describe())
    for delivery in run.ledger.late_deliveries:
        _check_late_delivery(run, delivery, exemptions, log)
    for message in run.ledger.reused_keys:
        _report_at_sender(log, message.sent_us, ViolationKind.VERSION_REUSED, message)
    for message in run.ledger.messages:
        _check_holders(run, message, log)
        _check_gap_notices(run, message, log)
    check_inboxes(run, exemptions, log)


def _report_at_sender(
    log: ViolationLog, time_us: int, kind: ViolationKind, message: Message
) -> None:
    log.add(time_us, kind, message.sender, message.sender, message.describe())


def _check_reports(run: Run, log: ViolationLog) -> None:
    """Each report of one of these types concerns a message that was sent."""
    for event in run.history.iterate_events(
        EventType.MESSAGE_DELIVERED,
        EventType.MESSAGE_ACKNOWLEDGED,
        EventType.RECEIPT_RECEIVED,
        EventType.MESSAGE_CONFIRMED,
        EventType.MESSAGE_EXPIRED,
    ):
        message = run.ledger.find_message(event)
        if message is None or event.time_us < message.sent_us:
            detail = f"{event.type} names session_id={event.session_id} number={event.number}"
            log.add(event.time_us, ViolationKind.MESSAGE_NOT_SENT, event.node, event.owner, detail)
        elif kind := _find_report_violation(run, event, message):
            log.add(event.time_us, kind, event.node, message.sender, message.describe())
        elif event.age_us != NULL and _is_age_understated(run, event, message):
            detail = f"{message.describe()} is delivered with an age of {format_time(event.age_us)}"
            log.add(event.time_us, ViolationKind.AGE_UNDERSTATED, event.node, event.owner, detail)


def _is_age_understated(run: Run, delivery: Event, message: Message) -> bool:
    valid_until_us = message.sent_us + delivery.age_us / MIN_CLOCK_RATE
    return valid_until_us < delivery.time_us and (
        valid_until_us < run.lifecycle.find_earliest_input_us(delivery.node, delivery.time_us)
    )


def _find_report_violation(run: Run, event: Event, message: Message) -> ViolationKind | None:
    if event.type is EventType.MESSAGE_DELIVERED:
        if (event.recipient, event.text) != (message.recipient, message.text):
            return ViolationKind.MESSAGE_NOT_SENT
        node, time_us = event.node, event.time_us
        memberships = run.roster.list_memberships(node, message.recipient, time_us, time_us)
        is_reader = any(memberships) if memberships else message.is_addressed_to(node)
        if not is_reader or node == message.sender:
            return ViolationKind.MESSAGE_MISDELIVERED
    elif event.type is EventType.RECEIPT_RECEIVED and any(
        message.delivered_us.get(reader, NEVER_US) > event.time_us
        for reader in message.readers.tolist()
    ):
        return ViolationKind.RECEIPT_WITHOUT_DELIVERY
    elif event.type is EventType.MESSAGE_CONFIRMED:
        if message.delivered_us.get(event.value, NEVER_US) > event.time_us:
            return ViolationKind.CONFIRMATION_WITHOUT_DELIVERY
    elif event.type is EventType.MESSAGE_EXPIRED and event.time_us < message.ring_exit_us:
        return ViolationKind.MESSAGE_EXPIRED_EARLY
    return None


def _check_resets(run: Run, log: ViolationLog) -> None:
    for event in run.history.iterate_events(EventType.HISTORY_RESET):
        if event.session_id not in run.sessions[event.owner]:
            detail = f"the sender has no session_id={event.session_id}"
        elif not run.disks.has_lost_disk(event.owner, 0, event.time_us):
            detail = f"names session_id={event.session_id}, but the sender has lost no disk"
        else:
            continue
        log.add(event.time_us, ViolationKind.FALSE_HISTORY_RESET, event.node, event.owner, detail)


def _check_notice_ranges(run: Run, log: ViolationLog) -> None:
    def report_notice(notice: Event, cause: str) -> None:
        detail = (
            f"names session_id={notice.session_id} numbers {notice.number} to "
            f"{notice.last_number}, but {cause}"
        )
        log.add(notice.time_us, ViolationKind.FALSE_GAP_NOTICE, notice.node, notice.owner, detail)

    for notice, message in run.ledger.notices_of_delivered:
        report_notice(notice, f"the inbox has {message.describe()}")
    for notice in run.history.iterate_events(EventType.GAP_NOTICED):
        if notice.number > notice.last_number or not any(
            each.number >= notice.last_number and each.sent_us <= notice.time_us
            for each in reversed(run.ledger.by_session.get((notice.owner, notice.session_id), ()))
        ):
            report_notice(notice, "that session has not sent them")


def _check_late_delivery(
    run: Run, delivery: LateDelivery, exemptions: InboxExemptions, log: ViolationLog
) -> None:
    event, message, later_messages, overtaken_us, noticed_us, resets = delivery
    is_noticed = noticed_us < NEVER_US
    if event.is_late and (
        not later_messages
        or run.ledger.was_off_channel(message, event.node, overtaken_us)  # It was not due then.
        or (is_noticed and _find_available_holder(run, message, event.node, noticed_us) is None)
    ):
        return
    if later_messages:
        kind, predecessor = exemptions.classify_overtaking(delivery), later_messages[0].describe()
    else:
        kind, predecessor = ViolationKind.LATE_MARK_MISSING, "its gap notice"
    detail = (
        f"{message.describe()} is delivered after {predecessor}; is_late={event.is_late} "
        f"has_gap_notice={is_noticed} history_reset_count={len(resets)}"
    )
    log.add(event.time_us, kind, event.node, message.sender, detail)


def _check_holders(run: Run, message: Message, log: ViolationLog) -> None:
    sender, acknowledged_us = message.sender, message.acknowledged_us
    if sender in message.holdings:
        evicted_us = message.holdings[sender][0][1]
        if evicted_us < acknowledged_us and (sender, evicted_us) in message.evictions:
            kind = ViolationKind.UNACKNOWLEDGED_MESSAGE_EVICTED
            _report_at_sender(log, evicted_us, kind, message)
    if acknowledged_us == NEVER_US:
        return
    if message.get_first_held_us(sender) > acknowledged_us:
        _report_at_sender(log, acknowledged_us, ViolationKind.ACK_WITHOUT_OWNER_COPY, message)
    elif not any(
        node != sender and message.get_first_held_us(node) <= acknowledged_us
        for node in message.holdings
    ) or (message.is_direct and run.identities.list_other_holders(sender, acknowledged_us) == []):
        _report_at_sender(log, acknowledged_us, ViolationKind.ACK_WITHOUT_SECOND_HOLDER, message)
    elif message.evictions:  # Otherwise only wipes and restores have removed copies.
        last_held_us = max(spans[-1][1] for spans in message.holdings.values())
        if last_held_us < message.ring_exit_us:
            _report_at_sender(log, last_held_us, ViolationKind.ACKNOWLEDGED_WRITE_LOST, message)


def _check_gap_notices(run: Run, message: Message, log: ViolationLog) -> None:
    for reader, noticed_us in message.gap_noticed_us.items():
        if (holder := _find_available_holder(run, message, reader, noticed_us)) is not None:
            detail = f"{message.describe()} is held by {run.node_names[holder]}"
            log.add(noticed_us, ViolationKind.AVOIDABLE_GAP_NOTICE, reader, message.sender, detail)


def _find_available_holder(run: Run, message: Message, reader: int, noticed_us: int) -> int | None:
    """Return a holder that makes a gap notice avoidable, or None if the notice is justified."""
    if min(message.ring_exit_us, message.delivered_us.get(reader, NEVER_US)) <= noticed_us:
        return None
    if run.outages.contains_time(noticed_us) or run.roster.has_revocation(
        reader, message.sender, noticed_us
    ):
        return None
    labels = run.connectivity.get_labels(noticed_us)
    connected: list[int] = np.flatnonzero(
        (labels == labels[reader]) & (labels != INACTIVE)
    ).tolist()
    identities = run.identities.find_holders(message)
    if identities is not None and (identities.find_ends(connected, noticed_us) < 0).all():
        return None
    holders = (node for node in connected if message.is_held(node, noticed_us))
    return next(
        (
            node
            for node in holders
            if not _is_return_unheard(run, message, node, reader, noticed_us)
        ),
        None,
    )


def _is_return_unheard(run: Run, message: Message, holder: int, reader: int, time_us: int) -> bool:
    """Return whether `holder` has just returned with `message`, and the reader cannot know that.

    No chain of receptions then leads from it to the reader, whose inputs are those of a run in
    which the holder never returns. A break of the path renews nothing: all their connections count
    since the reader has held a later message, and so has had a reason to ask.
    """
    connected = run.connectivity.compute_pair_intervals(reader).connected
    returned_us = int(connected.find_starts(holder, time_us))
    if returned_us <= max(message.get_first_held_us(holder), time_us - SETTLED_CONNECTION_US):
        return False
    since_us = max(message.get_first_held_us(holder), _find_overtaken_us(run, message, reader))
    window = np.array([[holder], [since_us], [time_us]])
    if run.outages.measure_overlaps_us(connected, *window)[0][0] >= SETTLED_CONNECTION_US:
        return False
    frames, receptions = run.history.frames, run.history.receptions
    rows = frames["frame_id"].searchsorted(receptions["frame_id"])
    ends_us = frames["end_us"][rows]
    is_recent = (returned_us <= ends_us) & (ends_us <= time_us)
    columns = (ends_us, frames["sender"][rows], receptions["receiver"])
    informed_nodes = {holder}
    for _, sender, receiver in sorted(zip(*(each[is_recent] for each in columns), strict=True)):
        if sender in informed_nodes:
            informed_nodes.add(receiver)
    return reader not in informed_nodes


def _find_overtaken_us(run: Run, message: Message, reader: int) -> int:
    """Return when `reader` first held a later message for it that descends from `message`."""
    return min(
        (
            later.get_first_held_us(reader)
            for later in run.ledger.by_sender[message.sender][message.order + 1 :]
            if later.knows_message(message) and later.is_addressed_to(reader)
        ),
        default=NEVER_US,
    )
