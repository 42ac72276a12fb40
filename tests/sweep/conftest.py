import pytest

from tests.support.sweeps import DaskCluster


@pytest.fixture(autouse=True)
def checkpoint_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return tmp_path / "cache" / "cellmesh" / "sweeps"


@pytest.fixture
def cluster(tmp_path):
    with DaskCluster(tmp_path / "cluster") as cluster:
        yield cluster
