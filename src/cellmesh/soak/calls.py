"""Checks the lists of calls for help, which the history does not have."""

from collections.abc import Iterator

from cellmesh.analysis.truth.run import Run
from cellmesh.scenario.model import to_microseconds
from cellmesh.soak.context import FaultContext
from cellmesh.soak.findings import Finding

CallStates = dict[tuple[int, int], dict[str, bool]]
"""By (reader, owner), then by call id: whether the call is active."""


def read_calls(context: FaultContext) -> CallStates:
    return {
        (reader, view.member.address): {call.call_id: call.is_active for call in view.calls}
        for reader in range(len(context.nodes))
        for view in (context.list_owners(reader) if context.calls_us else ())
    }


def check_calls(context: FaultContext, states: CallStates, run: Run) -> Iterator[Finding]:
    """A call ends only by a write of an owner that lists it. An active one is listed everywhere."""
    names, end_us = run.node_names, run.history.end_us
    quiet_us = to_microseconds(run.history.scenario.settings.duration_s)
    for (owner, call_id), raised_us in context.calls_us.items():
        if (owner, call_id) in context.endable_calls or owner in run.roster.revoked_us:
            continue
        listed = {key[0]: calls.get(call_id) for key, calls in states.items() if key[1] == owner}
        description = f"the call {call_id} of {names[owner]}, raised at {raised_us / 1e6:.3f} s,"
        holders = [reader for reader, is_active in listed.items() if is_active]
        for reader, is_active in listed.items():
            if is_active is False:
                yield Finding("call_ended_without_clear", f"{description} at {names[reader]}")
            elif is_active:
                continue
            elif reader == owner and run.disks.is_inherited(owner, raised_us, end_us):
                yield Finding("call_lost", f"{description} is not listed by its owner")
            else:
                connected = run.connectivity.compute_pair_intervals(reader).connected
                if (connected.find_ends(holders, quiet_us + 1) >= end_us).any():
                    yield Finding("call_not_converged", f"{description} is not at {names[reader]}")
