"""Judges convergence in the final quiet. Earlier quiet periods overlap faults."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from cellmesh.analysis.checker import CheckResult
from cellmesh.analysis.details import NamedLag
from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import EventType
from cellmesh.protocol.provisioning import RadioSettings
from cellmesh.protocol.text import compress_text
from cellmesh.soak.findings import Finding

MAX_CONVERGENCE_S = 120  # Promise 5.
MESSAGE_HEADER_SIZE_BYTES = 7  # The sender, the session id, a number and the recipient.
MESSAGE_PATTERN = re.compile(r"message\(session_id=(\d+) number=(\d+)")


def compute_backlog_s(history: History, radio: RadioSettings, lags: Sequence[NamedLag]) -> float:
    """Return the airtime of the messages that one reader lacks, in full frames without loss."""
    texts = {
        (event.session_id, event.number): event.text
        for event in history.iterate_events(EventType.MESSAGE_SENT)
    }
    sizes_bytes: Counter[str] = Counter()
    for lag in lags:
        if match := MESSAGE_PATTERN.match(lag.expected):
            body = compress_text(texts[int(match[1]), int(match[2])])
            sizes_bytes[lag.reader] += MESSAGE_HEADER_SIZE_BYTES + len(body)
    byte_s = radio.airtime_us[-1] / (len(radio.airtime_us) - 1) / 1e6
    return max(sizes_bytes.values(), default=0) * byte_s


def check_convergence(
    result: CheckResult, radio: RadioSettings, output_directory: Path
) -> Iterator[Finding]:
    period = result.summary["quiet_periods"][-1]
    convergence_s = period["convergence_s"]
    if convergence_s is not None and convergence_s <= MAX_CONVERGENCE_S:
        return
    history = History(output_directory)
    lags = [lag for lag in result.lags if lag.period_start_s == period["start_s"]]
    lags = list(dict.fromkeys(lags))  # An earlier period may have the same last heal.
    backlog_s = compute_backlog_s(history, radio, lags)
    kind = "no_convergence" if convergence_s is None else "slow_convergence"
    if backlog_s > MAX_CONVERGENCE_S:
        kind = "backlog_exceeds_channel"
    yield Finding(kind, f"{lags[0]}; the largest backlog needs {backlog_s:.0f} s of airtime")
