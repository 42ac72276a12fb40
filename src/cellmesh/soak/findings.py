"""What a failed seed reports."""

from typing import NamedTuple

# The mesh was too slow. Every other kind is a wrong answer or an exception.
TIMING_KINDS = frozenset(
    {
        "slow_convergence",
        "no_convergence",
        "backlog_exceeds_channel",
        "stuck_copy",
        "undelivered_message",
        "undelivered_predecessor",
        "unconfirmed_delivery",
        "call_not_converged",
        "roster_not_converged",
    }
)


class Finding(NamedTuple):
    kind: str  # Equal for failures of the same check.
    description: str
