import signal

import pytest

SLOW_TEST_TIMEOUT_S = 7200

# A shell's background job inherits an ignored SIGINT, and would pass that on to the commands that
# the tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_modifyitems(items):
    for item in items:
        if item.get_closest_marker("slow"):
            item.add_marker(pytest.mark.timeout(SLOW_TEST_TIMEOUT_S))
