"""The page's alarms and its log, under random kills, pauses and full disks."""

import json
import random
import sys

import pytest

from tests.gateways.test_gateway_faults import STEP_COUNT, inject_fault, raise_call
from tests.gateways.test_incident_history import parse_rows
from tests.gateways.test_web_server import JSON_HEADERS
from tests.support.gateways import get_json, send_request
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.servers import Server

pytestmark = pytest.mark.slow
REFINED_COLUMNS = ("latitude", "longitude", "fix_time")  # A position can follow its call.


class WebGateway(Server):
    def __init__(self, directory, data_directory, node_name):
        super().__init__(directory)
        self.command = [sys.executable, "-m", "cellmesh", "gateway", "web", "--node", node_name]
        self.command += ["--data-directory", str(data_directory), "--port", str(self.port)]


def assert_only_appended(earlier_rows, rows):
    for earlier_row in earlier_rows:
        values = {(k, v) for k, v in earlier_row.items() if v and k not in REFINED_COLUMNS}
        assert any(values <= row.items() for row in rows), earlier_row


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_each_call_alarms_once_and_the_log_only_grows(tmp_path, seed):
    rng, texts = random.Random(seed), [f"call {index:02}" for index in range(STEP_COUNT)]
    with (
        LiveMesh(tmp_path, speed=20) as mesh,
        WebGateway(tmp_path / "web", mesh.data_directory, "ana") as gateway,
        mesh.connect("ben") as ben,
    ):
        rows, acknowledged_texts = [], set()

        def list_alarms():
            return get_json(gateway, "/api/events")["alarms"]

        for text in texts:
            with inject_fault(rng, mesh, gateway):
                wait_until(lambda text=text: raise_call(ben, text))
                if text != texts[-1] and rng.random() < 0.5:
                    ben.clear_emergency()
            if rng.random() < 0.5:
                alarms = list_alarms()
                body = json.dumps({"keys": [each["key"] for each in alarms]})
                assert (
                    send_request(gateway, "/api/alarms/acknowledge", JSON_HEADERS, body)[0] == 200
                )
                acknowledged_texts.update(each["text"] for each in alarms)
            earlier_rows, rows = rows, parse_rows(send_request(gateway, "/log/events.csv")[1])
            assert_only_appended(earlier_rows, rows)

        def list_calls():
            rows = parse_rows(send_request(gateway, "/log/events.csv")[1])
            return sorted(
                (r["text"], not r["ended_time"]) for r in rows if r["kind"] == "emergency"
            )

        wait_until(lambda: list_calls() == [(text, text == texts[-1]) for text in texts])
        new_texts = {each["text"] for each in list_alarms() if each["acknowledged_at"] is None}
        assert new_texts == set(texts) - acknowledged_texts
    assert "Traceback" not in gateway.read_log()
