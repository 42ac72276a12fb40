"""The table of the messages that took longest to reach their last recipient."""

import math

import numpy as np

from cellmesh.analysis.metrics.delays import measure_messages
from cellmesh.analysis.trace.subjects import format_message_id
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.violations import format_time

HEADER = ("MESSAGE", "SENT", "FROM", "TO", "DELAY", "LAST RECIPIENT", "UNDELIVERED")


def list_slowest_messages(run: Run, is_settled_only: bool) -> list[tuple[str, ...]]:
    """Return a row for each message sent after the warm-up, the slowest first."""
    rows = []
    for outcome in measure_messages(run, ()):
        message = outcome.message
        indexes = np.flatnonzero(outcome.is_eligible | (outcome.is_timed and not is_settled_only))
        if not len(indexes):
            continue
        last_index = indexes[outcome.delivery_delays_s[indexes].argmax()]
        delay_s = outcome.delivery_delays_s[last_index]
        row = (
            format_message_id(message),
            format_time(message.sent_us),
            run.node_names[message.sender],
            message.recipient,
            "never" if math.isinf(delay_s) else f"{delay_s:.1f} s",
            run.node_names[message.readers[last_index]],
            f"{(~outcome.is_delivered[indexes]).sum()} of {len(indexes)}",
        )
        rows.append((-delay_s, message.sent_us, row))
    return [row for _, _, row in sorted(rows)]
