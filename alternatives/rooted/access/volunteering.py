"""When an owner reports in the open slot although the root has not invited it."""

from alternatives.rooted.context import SECOND_US
from alternatives.rooted.mesh_size import is_small_mesh
from alternatives.rooted.replication.replicator import Replicator

VOLUNTEER_COUNT = 1.5  # Uninvited reports in one round, of all the owners that the root lacks.
MIN_LACKING_COUNT = 2
LACKING_AGE_US = 600 * SECOND_US
WALK_IN_PROBABILITY = 0.3  # The root cannot invite an owner of which it knows nothing.
OVERDUE_CYCLES = 1.5
OVERDUE_SHARE = 0.25  # Of that chance, for an owner that the root does not omit.
SMALL_PROBABILITY = 0.7  # In a small mesh, for an owner that has missed an invitation.


def should_volunteer(
    replicator: Replicator, is_indirect: bool, invited_us: int, now_us: int
) -> bool:
    """`is_indirect` is whether no repeater hears this node, and `invited_us` its last slot."""
    state, publisher = replicator.state, replicator.state.publisher
    assert state.schedule is not None
    context, period_us, due_us = state.context, state.schedule.period_us, publisher.get_due_us()
    roster, is_small = context.network.roster, is_small_mesh(context.network)
    if publisher.attempt_count and due_us > now_us:
        return False
    if is_indirect and state.router.parent and due_us <= now_us:
        return True
    if is_small and not publisher.is_unknown:
        return due_us + period_us // 2 < now_us and context.rng.random() < SMALL_PROBABILITY
    is_lacking = replicator.liveness.is_omitted or publisher.is_unknown
    overdue_us = max(due_us, invited_us) + OVERDUE_CYCLES * publisher.report_delay_us + period_us
    if not is_lacking and now_us <= overdue_us:
        return False
    # The more owners the root lacks, the fewer of them report.
    heard_us, since_us = state.replica.heard_us, now_us - LACKING_AGE_US
    lacking_count = sum(heard_us[address] < since_us for address in roster)
    probability = VOLUNTEER_COUNT / max(lacking_count, MIN_LACKING_COUNT)
    if not is_small:  # After a cold start, invitations are cheaper.
        probability *= (1 - lacking_count / len(roster)) ** 2
    if context.address not in roster:
        probability = max(probability, WALK_IN_PROBABILITY)
    return context.rng.random() < probability * (1 if is_lacking else OVERDUE_SHARE)
