"""Time the TAK and MQTT gateways, through taky and mosquitto.

python -m benchmarks.bridges SCENARIO

A stub serves the node API with a current copy of every node of SCENARIO, as in `gateways`.
"""

import itertools
import tempfile
import time
from pathlib import Path

import click

from benchmarks.gateways import create_scenario_views
from benchmarks.timing import time_operation
from tests.support.mqtt_client import MqttClient
from tests.support.servers import BridgeGateway, Mosquitto, Taky
from tests.support.stub_node import StubNode, add_emergency
from tests.support.tak_user import TakUser

REPEAT_COUNT = 21
IDLE_DURATION_S = 20
_numbers = itertools.count(2)


def wait_for_send(node: StubNode, send_text) -> None:
    count = len(node.sent_messages)
    send_text(f"Radio check {count}")
    while len(node.sent_messages) == count:
        time.sleep(0.0002)
    node.set_message_state(count, "acknowledged")


def deliver_message(node: StubNode) -> str:
    node.deliver_message(1, "#all", text := f"Message {next(_numbers)}.")
    return text


def raise_emergency(node: StubNode) -> str:
    number = next(_numbers)
    node.set_view(add_emergency(node.views[1], number, text := f"Emergency {number}."))
    return text


def print_idle_use(gateway: BridgeGateway) -> None:
    def read_statistics() -> tuple[float, float]:
        fields = Path(f"/proc/{gateway.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / 100, int(fields[21]) / 256

    start_cpu_s, _ = read_statistics()
    time.sleep(IDLE_DURATION_S)
    end_cpu_s, resident_mib = read_statistics()
    cpu_share = (end_cpu_s - start_cpu_s) / IDLE_DURATION_S
    click.echo(f"Idle: {cpu_share:.1%} of a core, {resident_mib:.0f} MiB")


def measure_mqtt_gateway(node: StubNode, directory: Path) -> None:
    with (
        Mosquitto(directory / "broker", "allow_anonymous true\nset_tcp_nodelay true") as broker,
        BridgeGateway(
            "mqtt", node.data_directory, node.name, broker.url, "--prefix", "m"
        ) as gateway,
    ):

        def restart_all() -> None:
            for process in (gateway, broker):
                process.kill()
            broker.start()
            with MqttClient(broker, "m") as client:
                gateway.start()
                client.wait_for_text("status", "online")
                assert sum(each.endswith("/position") for each in client.payloads) == len(
                    node.views
                )

        time_operation("MQTT: start until every topic has arrived", restart_all)
        with MqttClient(broker, "m") as client:

            def wait_for_text(text: str) -> None:
                client.wait_until(lambda: any(text in each for _, each in client.history[-5:]))

            def publish_text(text: str) -> None:
                client.publish("send", {"recipient": "#all", "text": text})

            print_idle_use(gateway)
            for name, operation in (
                ("message from the node", lambda: wait_for_text(deliver_message(node))),
                ("emergency from the node", lambda: wait_for_text(raise_emergency(node))),
                ("message to the node", lambda: wait_for_send(node, publish_text)),
            ):
                time_operation(f"MQTT: {name}", operation, REPEAT_COUNT)


def measure_tak_gateway(node: StubNode, directory: Path) -> None:
    with (
        Taky(directory / "taky") as server,
        BridgeGateway("tak", node.data_directory, node.name, server.url) as gateway,
        TakUser(server) as user,
    ):

        def restart_gateway() -> None:
            gateway.kill()
            user.wait_for_pong()
            user.events.clear()
            gateway.start()
            user.wait_for_marker(node.views[-1].name)

        time_operation("TAK: start until every marker has arrived", restart_gateway)
        print_idle_use(gateway)
        user.events.clear()
        alert_name = f"{node.views[1].name}-Alert"
        for name, operation in (
            ("message from the node", lambda: user.wait_for_chat(deliver_message(node))),
            (
                "emergency from the node",
                lambda: user.wait_for_marker(alert_name, raise_emergency(node)),
            ),
            ("message to the node", lambda: wait_for_send(node, user.send_chat)),
        ):
            time_operation(f"TAK: {name}", operation, REPEAT_COUNT)


@click.command()
@click.argument("scenario_source", metavar="SCENARIO")
def main(scenario_source: str) -> None:
    for measure_gateway in (measure_mqtt_gateway, measure_tak_gateway):
        with (
            tempfile.TemporaryDirectory() as directory,
            StubNode(Path(directory) / "mesh", create_scenario_views(scenario_source)) as node,
        ):
            measure_gateway(node, Path(directory))


if __name__ == "__main__":
    main()
