import multiprocessing
import os

import pytest

from cellmesh.analysis.parallel import map_in_processes, start_call
from cellmesh.errors import InputError


def test_results_come_in_order_from_several_processes():
    results = map_in_processes(lambda item: (item, os.getpid()), range(7), 3)
    assert [item for item, _ in results] == list(range(7))
    assert len({process_id for _, process_id in results} - {os.getpid()}) == 3


@pytest.mark.parametrize(("job_count", "is_own_process"), [(1, True), (2, False)])
def test_call_runs_in_a_child_only_with_several_jobs(job_count, is_own_process):
    with start_call(os.getpid, job_count) as get_process_id:
        assert (get_process_id() == os.getpid()) is is_own_process


def raise_input_error(item):
    raise InputError(f"item={item}")


@pytest.mark.parametrize(
    ("function", "error_type", "text"),
    [(raise_input_error, InputError, "item=5"), (os._exit, RuntimeError, "exitcode=5")],
)
def test_failure_of_a_child_is_raised_and_leaves_no_process(function, error_type, text):
    children = multiprocessing.active_children()
    with pytest.raises(error_type, match=text):
        map_in_processes(function, [5, 6], 2)
    assert set(multiprocessing.active_children()) <= set(children)
