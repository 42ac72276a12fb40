"""Deadlines that other tests meet on their own seeds, and that further seeds miss."""

import pytest

from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.values import CellKind
from tests.field_faults import test_weak_links as weak_links
from tests.protocol.test_limited_calls import iterate_message_delays_s, start_line
from tests.support.open_bugs import check_limit, expect_miss, measure_wait_s

pytestmark = pytest.mark.slow

CAUSE = "journal/bug-tests-fail-with-other-random-numbers.md"


def assert_only_gone_reports_are_wrong(mesh):
    kinds = {each.kind for each in mesh.finish().violations}
    assert kinds <= {"false_gone", "gone_while_connected"}


@expect_miss(CAUSE)
def test_urgent_message_follows_a_call_within_a_minute_on_any_seed(tmp_path):
    """A limited repeater sends it twice. A reader that misses both waits for a summary."""
    delays_s = [
        each
        for seed in range(7, 87)
        for each in iterate_message_delays_s(seed, tmp_path / str(seed))
    ]
    assert sum(each is None or each > 60 for each in delays_s) <= len(delays_s) / 10
    check_limit(delays_s, 60, 500)


def measure_position_wait_s(output_directory, seed):
    """Return the time beyond 20 minutes until the first radio has the last one's position."""
    mesh = start_line(seed, 2700, 6, output_directory)

    def has_position():
        view = mesh.get_owner(0, 5)
        return CellKind.POSITION in view.cells.keys() | view.last_known.keys()

    wait_s = measure_wait_s(mesh, has_position, 1800, 10)
    assert_only_gone_reports_are_wrong(mesh)
    return wait_s


@expect_miss(CAUSE)
def test_position_crosses_five_limited_hops_within_20_minutes_on_any_seed(tmp_path):
    waits_s = [measure_position_wait_s(tmp_path / str(seed), seed) for seed in range(7, 107)]
    assert sum(each != 0 for each in waits_s) <= len(waits_s) / 4
    check_limit(waits_s, 0, 1800)


def measure_weak_age_us(output_directory, seed):
    mesh, ages_us = weak_links.start_mesh(output_directory, 40, 100, seed=seed, duration_s=1000), []
    with pytest.MonkeyPatch.context() as monkeypatch:
        weak_links.drop_all_but_weak_windows(monkeypatch, mesh.get_index("weak"))
        for _ in range(30):
            mesh.advance(30)
            ages_us.append(mesh.get_owner("ridge-0", "weak").last_heard_age_us)
    assert_only_gone_reports_are_wrong(mesh)
    return max(ages_us)


@expect_miss(CAUSE)
def test_evidence_of_a_weak_owner_stays_young_on_any_seed(tmp_path):
    """It tries a window every three to five minutes, and other unheard radios take those too."""
    ages_us = [measure_weak_age_us(tmp_path / str(seed), seed) for seed in range(2, 18)]
    check_limit(ages_us, weak_links.MAX_SAFE_AGE_US, GONE_TIMEOUT_US)
