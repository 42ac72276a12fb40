"""Promises 2 and 5: after the quiet phase, each acknowledged message has reached each recipient."""

import math
from collections.abc import Iterator

from audit.checks import Finding
from audit.checks.index import RecordIndex
from audit.record import Send

DELIVERY_TIMEOUT_S = 600


def iterate_quiet_delays(index: RecordIndex) -> Iterator[tuple[Send, str, float]]:
    """Yield each acknowledged message and recipient, with the seconds of quiet that it needed."""
    quiet_s = index.phase_times_s["quiet"]
    for send in index.iterate_sends():
        if index.get_acknowledgement_time_s(send) < math.inf:
            for reader in index.list_recipients(send):
                yield send, reader, index.get_outcome_time_s(reader, send) - quiet_s


def check_acknowledged_deliveries(index: RecordIndex) -> Iterator[Finding]:
    """A gap notice counts as an outcome; `check_inboxes` judges whether it was justified."""
    time_s = index.phase_times_s["quiet"] + DELIVERY_TIMEOUT_S
    for send, reader, delay_s in iterate_quiet_delays(index):
        if delay_s > DELIVERY_TIMEOUT_S:
            detail = f"{send.text!r} to {send.recipient}, sent at {send.start_s:.0f} s"
            yield Finding("acknowledged_delivery_missing", time_s, reader, detail)
