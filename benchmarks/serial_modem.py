"""Time one node on an emulated serial modem, beside a simulated crew mate in the same live mesh.

python -m benchmarks.serial_modem [SCENARIO] [--message-count N] [--warmup-s SECONDS]
"""

import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

import click

from benchmarks.timing import print_durations, time_operation
from cellmesh.client import MeshClient, NodeClient
from cellmesh.client.directory import DataDirectory
from cellmesh.live.modem.kiss import get_preamble_symbols
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.writing import write_scenario

SERIAL_NAME, SIMULATED_NAME, PEER_NAME = "crew01-0", "crew01-1", "coordinator"
MESSAGE_TIMEOUT_S = 180
COMMAND = [sys.executable, "-m", "cellmesh"]


def start_command(stack: ExitStack, *arguments: object) -> None:
    """Return once it is up. `stack` stops it."""
    process = stack.enter_context(
        subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=subprocess.PIPE, text=True)
    )
    stack.callback(process.send_signal, signal.SIGTERM)
    if not any("Ctrl-C" in line for line in process.stdout):
        raise click.ClickException(f"cellmesh {arguments[0]} did not start")


def measure_delay_ms(sender: tuple[Path, str], recipient: tuple[Path, str], text: str) -> float:
    """Return the time until `text` is in the inbox, or infinity after the timeout."""
    connect = partial(NodeClient, timeout_s=MESSAGE_TIMEOUT_S)
    with connect(*sender) as source, connect(*recipient) as target:
        sent_at = source.send_message(recipient[1], text).sent_at
        while time.time() < sent_at + MESSAGE_TIMEOUT_S:
            for item in target.read_inbox():
                if getattr(item, "text", None) == text:
                    return 1000 * (item.received_at - sent_at)
            time.sleep(0.5)
    return float("inf")


@click.command()
@click.argument("source", default="crew")
@click.option("--message-count", default=9)
@click.option("--warmup-s", default=90)
@click.option("--interval-s", default=20.0, help="Between two messages.")
def main(source: str, message_count: int, warmup_s: int, interval_s: float) -> None:
    scenario = load_scenario(source)
    radio = scenario.settings.radio
    radio = replace(radio, preamble_symbols=get_preamble_symbols(radio.spreading_factor))
    scenario = replace(scenario, settings=replace(scenario.settings, radio=radio))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        mesh, output = directory / "mesh", directory / "radio"
        write_scenario(scenario, directory / "scenario")
        start_command(
            stack, "up", directory / "scenario", "--data-directory", mesh, "--modem", SERIAL_NAME
        )
        provision = [*COMMAND, "provision", SERIAL_NAME, "--data-directory", mesh, "--output"]
        run_provision = partial(subprocess.check_output, [*provision, output])
        time_operation("cellmesh provision", run_provision, 1)
        address = DataDirectory(mesh).read_manifest().get_address(SERIAL_NAME)
        port_path = DataDirectory(mesh).get_modem_port_path(address)
        arguments = ("node", "--data-directory", output, "--serial", port_path)
        time_operation("cellmesh node, until up", partial(start_command, stack, *arguments), 1)
        time.sleep(warmup_s)
        serial, simulated, peer = (output, SERIAL_NAME), (mesh, SIMULATED_NAME), (mesh, PEER_NAME)
        paths = {
            "message from the serial node": (serial, peer),
            "message to the serial node": (peer, serial),
            "message from the simulated node": (simulated, peer),
            "message to the simulated node": (peer, simulated),
        }
        delays = {name: [] for name in paths}
        with ThreadPoolExecutor(len(paths) * message_count) as executor:
            for index in range(message_count):
                for number, (name, ends) in enumerate(paths.items()):
                    text = f"radio check {index}.{number}"
                    delays[name].append(executor.submit(measure_delay_ms, *ends, text))
                    time.sleep(interval_s)
        for name, results in delays.items():
            print_durations(name, [result.result() for result in results])
        for label, end in ("serial", serial), ("simulated", simulated):
            with NodeClient(*end) as client:
                time_operation(f"list_nodes, {label}", client.list_nodes, 21)
                time_operation(f"set_status, {label}", partial(client.set_status, "ready"), 1)
                alive_count = sum(node.state == "alive" for node in client.list_nodes())
                print(f"{label}: {alive_count} of {len(scenario.nodes)} nodes alive", flush=True)
        status = MeshClient(mesh).get_status()
        print(status.transmission_counts, status.overload_warning or "", flush=True)


if __name__ == "__main__":
    main()
