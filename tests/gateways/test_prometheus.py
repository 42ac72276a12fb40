"""A real Prometheus scrapes `/metrics` with the page's token."""

import json
from urllib.parse import quote

from tests.support.gateways import run_gateway, send_request
from tests.support.live_mesh import wait_until
from tests.support.servers import Prometheus
from tests.support.stub_node import add_emergency

TOKEN = "a-secret-of-20-chars"


def query_values(prometheus, expression):
    status, body, _ = send_request(prometheus, f"/api/v1/query?query={quote(expression)}")
    results = json.loads(body)["data"]["result"] if status == 200 else []  # 503 while it starts.
    return [float(result["value"][1]) for result in results]


def test_prometheus_follows_the_mesh(tmp_path, stub_node):
    with (
        run_gateway("web", stub_node.data_directory, "base", "--token", TOKEN) as gateway,
        Prometheus(tmp_path / "prometheus", gateway.port, TOKEN) as prometheus,
    ):
        stub_node.set_view(add_emergency(stub_node.views[1], 1, "two trapped"))
        wait_until(lambda: query_values(prometheus, "cellmesh_emergencies") == [1])
        assert query_values(prometheus, 'cellmesh_radios{state="alive"}') == [4]
        assert query_values(prometheus, 'cellmesh_repeater_battery_ratio{name="ridge"}') == [0]
        stub_node.stop()
        wait_until(lambda: query_values(prometheus, "cellmesh_node_up") == [0])
        assert query_values(prometheus, "up") == [1]
