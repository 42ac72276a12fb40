"""Expected failures that hide nothing else: a wrong answer or a worse figure still fails a test."""

import contextlib
import math

import pytest


class PromiseMissedError(Exception):
    """The one outcome that `expect_miss` accepts."""


def expect_miss(reason):
    return pytest.mark.xfail(strict=True, raises=PromiseMissedError, reason=reason)


def check_limit(values, promised, tolerated):
    """Require `promised` of each value, where None is infinite. Call it after all assertions.

    The open bug explains a value up to `tolerated`.
    """
    worst = max(math.inf if value is None else value for value in values)
    assert worst <= tolerated, f"{values=} exceed {tolerated=}"
    if worst > promised:
        raise PromiseMissedError(f"{values=} exceed {promised=}")


def finish_without_violation(mesh):
    """Return the summary."""
    result = mesh.finish()
    assert result.violations == [], result.violations[:3]
    return result.summary


def measure_wait_s(mesh, condition, timeout_s, step_s=1):
    """Return the simulated time until `condition()` is true, or None after `timeout_s`."""
    start_us = mesh.now_us
    with contextlib.suppress(TimeoutError):
        mesh.wait_until(condition, timeout_s, step_s)
        return (mesh.now_us - start_us) / 1e6
    return None
