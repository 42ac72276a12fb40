"""Calls for help and messages through three gateways, under random kills, pauses and full disks."""

import contextlib
import json
import random
import resource
import signal
import time

import pytest
from meshtastic.protobuf.portnums_pb2 import PortNum

from cellmesh.client import RequestRefusedError
from tests.support.gateways import run_gateway
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.meshtastic_client import open_client
from tests.support.mqtt_client import MqttClient
from tests.support.servers import BridgeGateway, Mosquitto, Taky
from tests.support.tak_user import TakUser, get_remarks

pytestmark = pytest.mark.slow
STEP_COUNT = 16  # A node lists this many ended calls.


@contextlib.contextmanager
def inject_fault(rng, mesh, process):
    kind, limits = rng.choice(("kill", "pause", "disk", "node", "cut")), None
    if kind == "kill":
        process.kill()
    elif kind == "pause":
        process.process.send_signal(signal.SIGSTOP)
    elif kind == "disk":
        limits = resource.prlimit(process.process.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(process.process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    else:
        mesh.run_drill("kill" if kind == "node" else "partition", "ana")
    try:
        yield
        time.sleep(rng.choice((0, 0.3, 3)))
    finally:
        if kind == "kill":
            process.start()
        elif kind == "pause":
            process.process.send_signal(signal.SIGCONT)
        elif limits:
            resource.prlimit(process.process.pid, resource.RLIMIT_FSIZE, limits)
        else:
            mesh.run_drill("start", "ana") if kind == "node" else mesh.run_drill("heal")


def raise_call(node, text):
    with contextlib.suppress(RequestRefusedError):  # The rate limit.
        return node.set_emergency(text)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_every_call_and_message_arrives_and_only_its_owner_ends_a_call(tmp_path, seed):
    rng, texts = random.Random(seed), [f"text {index:02}" for index in range(STEP_COUNT)]
    with (
        LiveMesh(tmp_path, speed=20) as mesh,
        Mosquitto(tmp_path / "broker") as broker,
        Taky(tmp_path / "taky") as server,
        BridgeGateway("mqtt", mesh.data_directory, "ana", broker.url, "--prefix", "m") as mqtt,
        BridgeGateway("tak", mesh.data_directory, "ana", server.url) as tak,
        run_gateway("meshtastic", mesh.data_directory, "ana") as gateway,
        open_client(gateway) as phone,
        MqttClient(broker, "m") as client,
        TakUser(server) as user,
        mesh.connect("ben") as ben,
    ):
        phone.read_handshake()
        client.wait_for_text("status", "online")
        user.wait_for_marker("ridge")
        for text in texts:
            with inject_fault(rng, mesh, rng.choice((mqtt, tak))):
                client.publish(
                    "send", {"recipient": "ben", "text": text, "urgent": text[-1] == "5"}
                )
                ben.send_message("#crew", text)
                wait_until(lambda text=text: raise_call(ben, f"call {text}"))
                if text != texts[-1] and rng.random() < 0.5:
                    ben.clear_emergency()
        calls = {f"call {text}" for text in texts}

        def list_mqtt_calls():
            payloads = (v for k, v in client.history if k == "nodes/ben/emergency" and v)
            return {json.loads(each)["value"]["text"] for each in payloads}

        client.wait_until(lambda: list_mqtt_calls() == calls)
        client.wait_until(lambda: list(dict.fromkeys(client.list_inbox_texts())) == texts)
        client.wait_until(lambda: texts[-1] in client.payloads.get("nodes/ben/emergency", ""))

        def list_tak_calls():
            events = [each for each in user.events if each.etype.startswith("b-a-o-")]
            raised = {e.uid: get_remarks(e)[:12] for e in events if e.etype == "b-a-o-tbl"}
            last_types = {each.uid: each.etype for each in events}
            return set(raised.values()), [v for k, v in raised.items() if "tbl" in last_types[k]]

        user.wait_until(lambda: list_tak_calls() == (calls, [f"call {texts[-1]}"]))
        user.wait_until(lambda: [t[-7:] for t in user.list_chat_texts() if "#crew" in t] == texts)

        missing_calls = set(calls)
        while missing_calls:
            missing_calls.discard(
                phone.read_packet(PortNum.ALERT_APP).decoded.payload.decode().split('"')[1]
            )

        def list_received_texts():
            return [each.text[-7:] for each in ben.read_inbox()]

        wait_until(lambda: texts[-1] in list_received_texts())
        assert list_received_texts() == texts
