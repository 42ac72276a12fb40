"""What a client reads besides a value: a cell's age and label, a message's flags and position."""

from functools import cache

import numpy as np

from cellmesh.analysis.history.reading import NULL
from cellmesh.analysis.history.schema import POSITION, EventType
from cellmesh.analysis.truth.lifecycle import MAX_REPORT_DELAY_US, MIN_CLOCK_RATE
from cellmesh.analysis.truth.messages import Message
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT, get_cells
from cellmesh.analysis.violations import ViolationKind, ViolationLog, format_time


def check_reads(run: Run, log: ViolationLog) -> None:
    if run.history.has_client_reads:
        _check_cell_ages(run, log)
        _check_own_reads(run, log)
        _check_delivered_flags(run, log)


def _check_cell_ages(run: Run, log: ViolationLog) -> None:
    versions, history = run.versions, run.history
    rows = history.find_events(EventType.CELL_READ, EventType.LAST_KNOWN_READ)
    nodes, times_us, version_ids, ages_us = (
        history.events[name][rows] for name in ("node", "time_us", "version_id", "age_us")
    )
    ranks = versions.find_ranks(version_ids, times_us)
    true_ages_us = times_us - versions.stored_us[versions.write_ranks[ranks]]
    is_understated = ages_us / MIN_CLOCK_RATE + MAX_REPORT_DELAY_US < true_ages_us
    for index in np.flatnonzero(is_understated & (ages_us != NULL) & (ranks != NULL)).tolist():
        detail = (
            f"{versions.describe_rank(ranks[index])} is read with an age of "
            f"{format_time(ages_us[index])}, {format_time(true_ages_us[index])} after its write"
        )
        owner = versions.cells[ranks[index]] // KIND_COUNT
        log.add(times_us[index], ViolationKind.CELL_AGE_UNDERSTATED, nodes[index], owner, detail)


def _check_own_reads(run: Run, log: ViolationLog) -> None:
    """A restored owner cannot know that its own disk is old, but knows what it has only adopted."""
    versions, history = run.versions, run.history
    rows = history.find_events(EventType.CELL_READ)
    nodes, version_ids = history.events["node"][rows], history.events["version_id"][rows]
    has_lost_disk = np.array(list(map(bool, run.disks.loss_times_us)))
    is_own = (history.versions["owner"][version_ids] == nodes) & has_lost_disk[nodes]
    reported_ranks = {NULL}
    for event in history.read_events(rows[is_own]):
        (rank,) = versions.find_ranks(np.array([event.version_id]), np.array([event.time_us]))
        write_rank = versions.write_ranks[rank]
        if rank in reported_ranks or run.disks.is_inherited(
            event.node, versions.stored_us[write_rank], event.time_us
        ):
            continue
        if (versions.write_ranks[write_rank:rank] > write_rank).any():
            reported_ranks.add(rank)
            detail = f"reads the adopted {versions.describe_rank(rank)}, which it has overwritten"
            kind = ViolationKind.GUESS_SHOWN_AS_CURRENT
            log.add(event.time_us, kind, event.node, event.node, detail)


def _find_position(run: Run, message: Message) -> int:
    """Return the sender's stored position at the send if that boot wrote it, or else `NULL`."""
    versions = run.versions
    rank = int(versions.find_current_ranks(message.sent_us)[get_cells(message.sender, POSITION)])
    boot_us = run.lifecycle.running.find_starts(message.sender, message.sent_us)
    if versions.is_missing[rank] or versions.stored_us[versions.write_ranks[rank]] < boot_us:
        return NULL
    return int(versions.get_value(versions.version_ids[rank]))


def _check_delivered_flags(run: Run, log: ViolationLog) -> None:
    @cache
    def get_expected_fields(message: Message) -> tuple[bool, bool, int]:
        if message.are_flags_ignored:
            return False, False, NULL
        position = _find_position(run, message) if message.is_urgent else NULL
        return message.is_urgent, message.needs_confirmation, position

    for event in run.history.iterate_events(EventType.MESSAGE_DELIVERED):
        if (message := run.ledger.find_message(event)) is not None:
            fields = (event.is_urgent, event.needs_confirmation, event.value)
            if fields != (expected := get_expected_fields(message)):
                detail = (
                    f"{message.describe()} is delivered with (is_urgent, needs_confirmation, "
                    f"position)={fields}, not {expected}"
                )
                kind = ViolationKind.MESSAGE_FLAGS_ALTERED
                log.add(event.time_us, kind, event.node, message.sender, detail)
