import pytest

NODES_CSV = """name,kind,latitude,longitude,antenna_height_m,tx_power_dbm,channels,on_roster
ridge,repeater,39.371335,-121.030643,17.5,27,,yes
anna,handheld,39.359882,-120.986277,1.5,22,#all #crew-01,yes
truck,vehicle,39.363884,-120.955852,2.5,20,#all,no
"""


@pytest.fixture
def create_directory(tmp_path_factory):
    """Write files, given as text or bytes, to a new directory with a default `nodes.csv`."""

    def create(files=None):
        directory = tmp_path_factory.mktemp("scenario")
        for name, content in ({"nodes.csv": NODES_CSV} | (files or {})).items():
            if content is not None:
                (directory / name).parent.mkdir(exist_ok=True)
                encoded = content if isinstance(content, bytes) else content.encode()
                (directory / name).write_bytes(encoded)
        return directory

    return create


@pytest.fixture
def nodes_csv():
    return NODES_CSV
