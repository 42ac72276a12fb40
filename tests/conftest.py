import signal

import pytest

from tests.support.process_group import anchor_process_group

SLOW_TEST_TIMEOUT_S = 7200

# A shell's background job inherits an ignored SIGINT, and would pass that on to the commands that
# the tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_modifyitems(items):
    for item in items:
        if item.get_closest_marker("slow"):
            item.add_marker(pytest.mark.timeout(SLOW_TEST_TIMEOUT_S))


@pytest.fixture(autouse=True, scope="session")
def isolate_checkpoints(tmp_path_factory):
    """No sweep of a test resumes from the user's cache directory, or writes to it."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
        yield


@pytest.fixture(autouse=True, scope="session")
def keep_stopped_processes_stopped():
    with anchor_process_group():
        yield
