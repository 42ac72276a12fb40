import pytest

from tests.support.history_builder import HistoryBuilder, create_close_scenario


@pytest.fixture
def history(tmp_path):
    """Three connected nodes that boot at 0. Metrics start at 400 s and writes stop at 2000 s."""
    builder = HistoryBuilder(tmp_path, create_close_scenario())
    for node in range(3):
        builder.boot(node, 0)
    return builder
