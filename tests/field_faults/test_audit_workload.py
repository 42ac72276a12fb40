"""After the audit's backlogs and restarts, ten quiet minutes deliver every message and call."""

import pytest

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.truth.run import Run
from cellmesh.scenario.model import to_microseconds
from cellmesh.soak.calls import check_calls, read_calls
from cellmesh.soak.execution import FINAL_READ_LEAD_S
from tests.support.audit_workload import END_S, AuditWorkload


@pytest.mark.parametrize(
    "seed", [1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 7))]
)
def test_quiet_after_backlogs_delivers_every_message_and_call(seed, tmp_path):
    workload = AuditWorkload(seed, tmp_path)
    workload.play_until_quiet()
    workload.mesh.advance_to(to_microseconds(END_S - FINAL_READ_LEAD_S))
    call_states = read_calls(workload.context)
    result = workload.mesh.finish()
    assert (result.violations, result.undelivered_messages) == ([], [])
    assert list(check_calls(workload.context, call_states, Run(History(tmp_path)))) == []
