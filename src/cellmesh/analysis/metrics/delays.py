"""Message delay, completion, catch-up delay and acknowledgement delay."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import groupby
from operator import attrgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellmesh.analysis.intervals import (
    NEVER_US,
    SECOND_US,
    Booleans,
    Floats,
    Integers,
    IntervalSet,
    merge_intervals,
)
from cellmesh.analysis.metrics.convergence import QuietPeriod
from cellmesh.analysis.metrics.percentiles import (
    Figures,
    Samples,
    compute_delays_s,
    compute_share,
)
from cellmesh.analysis.truth.connectivity import PairIntervals
from cellmesh.analysis.truth.messages import Message
from cellmesh.analysis.truth.run import Run

HOLD_US = 120 * SECOND_US  # How long a connection must last for a delay to be measured on it.
ON_TIME_S = 60
DELAY_PERCENTILES = ("p50", "p99", "max")


@dataclass(frozen=True, slots=True)
class MessageOutcome:
    """The arrays have an entry for each of `message.readers`."""

    message: Message
    is_timed: bool  # Sent after the warm-up.
    is_due_after_warmup: Booleans  # Timed, or still undelivered at the end of the warm-up.
    is_ack_eligible: bool
    is_eligible: Booleans
    is_delivered: Booleans
    delivery_delays_s: Floats  # Infinite if undelivered.
    delays_s: Floats  # Infinite if undelivered or gap-noticed.
    catch_up_delays_s: Floats  # NaN where it is not measured.

    @property
    def intended_delays_s(self) -> Floats:
        """NaN for a delivery within the warm-up."""
        return np.where(self.is_due_after_warmup, self.delivery_delays_s, math.nan)

    @property
    def ack_delay_s(self) -> float:
        acknowledged_us = np.array(self.message.acknowledged_us)
        return float(compute_delays_s(self.message.sent_us, acknowledged_us))

    @property
    def confirmation_delays_s(self) -> Floats:
        message = self.message
        times_us = [message.confirmed_us.get(each, NEVER_US) for each in message.readers.tolist()]
        return compute_delays_s(message.sent_us, np.array(times_us, np.int64))


def measure_messages(run: Run, periods: Sequence[QuietPeriod]) -> list[MessageOutcome]:
    """Return the outcomes in order of send time, and add the messages' lags to `periods`."""
    outcomes = []
    for sender, messages in groupby(run.ledger.messages, attrgetter("sender")):
        pairs = run.connectivity.compute_pair_intervals(sender)
        starts_us, ends_us = merge_intervals(pairs.connected.starts_us, pairs.connected.ends_us)
        for message in messages:
            is_connected = (starts_us <= message.sent_us) & (message.sent_us + HOLD_US <= ends_us)
            outcomes.append(_measure_message(run, message, pairs, is_connected.any(), periods))
    return sorted(outcomes, key=lambda outcome: outcome.message.sent_us)


def _measure_message(
    run: Run,
    message: Message,
    pairs: PairIntervals,
    is_sender_connected: np.bool_,
    periods: Sequence[QuietPeriod],
) -> MessageOutcome:
    readers, sent_us = message.readers, message.sent_us
    delivered_us, noticed_us, cancelled_us = (
        np.array([times_us.get(reader, NEVER_US) for reader in readers.tolist()], np.int64)
        for times_us in (message.delivered_us, message.gap_noticed_us, message.cancelled_us)
    )
    resolved_us = np.minimum(np.minimum(delivered_us, noticed_us), cancelled_us)
    is_timed = sent_us >= run.history.warmup_us
    is_eligible = is_timed & (pairs.settled.find_ends(readers, sent_us) >= sent_us + HOLD_US)
    is_left_out = is_timed & ~is_eligible
    periods = [period for period in periods if period.start_us >= sent_us]
    first_period_us = min((period.start_us for period in periods), default=NEVER_US)
    pending = np.flatnonzero(is_left_out | (resolved_us > first_period_us))
    catch_up_delays_s = np.full(len(readers), math.nan)
    if len(pending) and message.holdings:
        connections = run.connectivity.compute_holder_connections(
            message.list_holdings(),
            readers[pending],
            sent_us,
            min(run.history.end_us, int(resolved_us[pending].max()) + HOLD_US),
        )
        for period in periods:
            period.add_message_lags(message, readers[pending], resolved_us[pending], connections)
        starts_us = _find_first_long_connections(connections, run.history.node_count)[readers]
        measured = np.flatnonzero(is_left_out & (starts_us <= resolved_us) & (starts_us < NEVER_US))
        catch_up_delays_s[measured] = compute_delays_s(starts_us[measured], resolved_us[measured])
    delays_s = compute_delays_s(
        sent_us, np.where(noticed_us < delivered_us, NEVER_US, delivered_us)
    )
    is_ack_eligible = is_timed and bool(is_sender_connected)
    return MessageOutcome(
        message,
        is_timed,
        delivered_us >= run.history.warmup_us,
        is_ack_eligible,
        is_eligible,
        delivered_us < NEVER_US,
        compute_delays_s(sent_us, delivered_us),
        delays_s,
        catch_up_delays_s,
    )


def _find_first_long_connections(connections: IntervalSet, node_count: int) -> Integers:
    is_long = connections.ends_us - connections.starts_us >= HOLD_US
    starts_us = np.full(node_count, NEVER_US)
    np.minimum.at(starts_us, connections.keys[is_long], connections.starts_us[is_long])
    return starts_us


class EligiblePairs:
    """The (message, recipient) pairs of `message_delay_s`. Each message has a total weight of 1."""

    def __init__(self, outcomes: Sequence[MessageOutcome], delays_name: str = "delays_s") -> None:
        def select_pairs(attribute: str, dtype: type) -> NDArray[Any]:
            arrays = (attrgetter(attribute)(outcome)[outcome.is_eligible] for outcome in outcomes)
            return np.concatenate([np.empty(0, dtype), *arrays])

        counts = np.array([outcome.is_eligible.sum() for outcome in outcomes], np.int64)
        self.sent_us = np.array([o.message.sent_us for o in outcomes], np.int64).repeat(counts)
        self.senders = np.array([o.message.sender for o in outcomes], np.int64).repeat(counts)
        self.readers = select_pairs("message.readers", np.int64)
        self.is_delivered = select_pairs("is_delivered", bool)
        delays_s, weights = select_pairs(delays_name, float), 1 / counts.repeat(counts)
        self.delays = Samples(delays_s, weights)
        self.late_share = compute_share(weights[delays_s > ON_TIME_S].sum(), weights.sum())


def summarize_messages(outcomes: Sequence[MessageOutcome]) -> tuple[Figures, Figures]:
    """Return the figures, and the share of the candidates that each one's rule excludes."""
    timed = [outcome for outcome in outcomes if outcome.is_timed]
    completions_s: dict[str, list[float]] = {"direct": [], "channel": []}
    for outcome in timed:
        message = outcome.message
        if outcome.is_eligible.any():
            audience = "channel" if message.recipient.startswith("#") else "direct"
            completions_s[audience].append(outcome.delays_s[outcome.is_eligible].max())
    pairs = EligiblePairs(timed)
    eligible_count = len(pairs.readers)
    catch_up_delays_s = np.concatenate([[], *(outcome.catch_up_delays_s for outcome in timed)])
    pair_count = len(catch_up_delays_s)
    catch_up_delays_s = catch_up_delays_s[~np.isnan(catch_up_delays_s)]
    ack_delays_s = [outcome.ack_delay_s for outcome in timed if outcome.is_ack_eligible]
    delivered_count = sum(int(outcome.is_delivered.sum()) for outcome in outcomes)
    intended_delays_s = np.concatenate([[], *(outcome.intended_delays_s for outcome in outcomes)])
    intended_count = len(intended_delays_s)
    intended_delays_s = intended_delays_s[~np.isnan(intended_delays_s)]
    late_share = compute_share((intended_delays_s > ON_TIME_S).sum(), len(intended_delays_s))
    urgent = EligiblePairs([each for each in timed if each.message.is_urgent])
    orders = [each for each in timed if each.message.needs_confirmation]
    confirmations = EligiblePairs(orders, "confirmation_delays_s")
    figures = {
        "intended_delivery_ratio": delivered_count / intended_count if intended_count else 1.0,
        "intended_delivery_count": intended_count,
        "intended_on_time_ratio": round(1 - late_share, 9),
        "completed_delivery_count": delivered_count,
        "intended_delay_s": Samples(intended_delays_s).summarize(DELAY_PERCENTILES),
        "message_delay_s": pairs.delays.summarize(DELAY_PERCENTILES),
        "urgent_delay_s": urgent.delays.summarize(("p50", "max")),
        "confirmation_delay_s": confirmations.delays.summarize(("p50", "p95", "max")),
        "message_completion_s": {
            audience: Samples(np.array(delays_s)).summarize(DELAY_PERCENTILES)
            for audience, delays_s in completions_s.items()
        },
        "message_delivery_ratio": 1 - compute_share((~pairs.is_delivered).sum(), eligible_count),
        "message_on_time_ratio": round(1 - pairs.late_share, 9),
        "catch_up_delay_s": Samples(catch_up_delays_s).summarize(DELAY_PERCENTILES),
        "gap_notice_count": sum(len(outcome.message.gap_noticed_us) for outcome in outcomes),
        "ack_delay_s": Samples(np.array(ack_delays_s)).summarize(("p50", "p99")),
    }
    left_out_count = pair_count - eligible_count
    excluded_shares = {
        "message_delay": compute_share(left_out_count, pair_count),
        "catch_up_delay": compute_share(left_out_count - len(catch_up_delays_s), left_out_count),
        "ack_delay": compute_share(len(timed) - len(ack_delays_s), len(timed)),
    }
    return figures, excluded_shares
