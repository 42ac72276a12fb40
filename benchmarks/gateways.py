"""Time both gateways, through their real clients.

python -m benchmarks.gateways SCENARIO

A stub serves the node API with a current copy of every node of SCENARIO. That is the most work for
a gateway, and it does not depend on how far a protocol has converged.
"""

import json
import socket
import tempfile
import time
from functools import partial
from pathlib import Path

import click
from playwright.sync_api import Page

from benchmarks.timing import print_durations, time_operation
from cellmesh.client.model import NodeView
from cellmesh.gateways.meshtastic.framing import encode_frame, read_payloads
from cellmesh.gateways.meshtastic.schema import encode_message
from cellmesh.gateways.web.incident.store import Event, Fix, IncidentStore
from cellmesh.scenario.loading import load_scenario
from tests.support.browser import launch_browser, open_page
from tests.support.gateways import (
    Gateway,
    read_page_radios,
    run_gateway,
    run_meshtastic_cli,
    send_request,
)
from tests.support.stub_node import StubNode, create_view

# Each script returns durations in milliseconds. A frame's duration includes painting.
ZOOM_SCRIPT = """async () => {
    const map = document.getElementById("map");
    const { left, top, width, height } = map.getBoundingClientRect();
    const centre = { clientX: left + width / 2, clientY: top + height / 2 };
    const durations = [];
    let previous = await new Promise(requestAnimationFrame);
    for (let index = 0; index < 360; index++) {
        const deltaY = index % 120 < 60 ? -15 : 15;
        map.dispatchEvent(new WheelEvent("wheel", { deltaY, ...centre }));
        const now = await new Promise(requestAnimationFrame);
        durations.push(now - previous);
        previous = now;
    }
    return durations;
}"""
PAN_SCRIPT = """async () => {
    const map = document.getElementById("map");
    const dispatch = (type, clientX) =>
        map.dispatchEvent(new MouseEvent(type, { clientX, clientY: 400, bubbles: true }));
    dispatch("mousedown", 700);
    const durations = [];
    let previous = await new Promise(requestAnimationFrame);
    for (let index = 0; index < 360; index++) {
        dispatch("mousemove", 700 + 100 * Math.sin(index / 20));
        const now = await new Promise(requestAnimationFrame);
        durations.push(now - previous);
        previous = now;
    }
    dispatch("mouseup", 700);
    return durations;
}"""
SEARCH_SCRIPT = """async () => {
    const search = document.getElementById("search");
    const durations = [];
    for (const query of Array(5).fill(["c", "crew0", "crew01", ""]).flat()) {
        const start = performance.now();
        search.value = query;
        search.dispatchEvent(new Event("input"));
        await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
        durations.push(performance.now() - start);
    }
    return durations;
}"""


def read_handshake(gateway: Gateway) -> None:
    last_payload = encode_message("FromRadio", config_complete_id=1)
    with socket.create_connection(("127.0.0.1", gateway.port)) as connection:
        connection.sendall(encode_frame(encode_message("ToRadio", want_config_id=1)))
        with connection.makefile("rb") as stream:
            assert last_payload in read_payloads(stream)


def send_valid_request(gateway: Gateway, path: str, body: str | None = None) -> None:
    status, text, _ = send_request(gateway, path, {"Content-Type": "application/json"}, body)
    assert status == 200, text


def write_incident_log(data_directory: Path, views: list[NodeView]) -> None:
    """Log a day in which each radio moves every two minutes, and sets a status every two hours."""
    store, now = IncidentStore(data_directory / "gateways" / "incident-0.sqlite"), time.time()
    for view in views:
        for index in range(720):
            seen_at = now - 120 * (720 - index)
            store.add_fix(Fix(view.address, seen_at, seen_at, 39 + index / 1e4, -121))
            if index % 60 == 0:
                store.add_event(
                    Event(f"{view.name}/{index}", "status", view.name, seen_at, str(index))
                )
        store.flush()


def raise_alarm(page: Page, node: StubNode) -> None:
    node.deliver_message(1, "#all", text := f"Mayday {len(node.inbox)}.", urgent=True)
    page.wait_for_function(
        "(text) => document.getElementById('alarm-list').textContent.includes(text)", arg=text
    )


def load_page(page: Page) -> None:
    page.reload()
    page.locator("#summary li").first.wait_for()
    page.evaluate("new Promise(requestAnimationFrame)")


def measure_meshtastic_gateway(gateway: Gateway) -> None:
    time_operation("Meshtastic handshake alone", partial(read_handshake, gateway))
    for arguments in (
        ("--version",),
        ("--info",),
        ("--nodes",),
        ("--sendtext", "Radio check"),
    ):
        name = f"meshtastic {arguments[0]}"
        time_operation(name, partial(run_meshtastic_cli, gateway, *arguments))


def measure_web_gateway(gateway: Gateway, node: StubNode) -> None:
    radios = read_page_radios(gateway).values()
    marker_count = sum(radio["latitude"] is not None for radio in radios)
    click.echo(f"{len(radios)} nodes, {marker_count} markers")
    for path in (
        "/api/radios",
        "/api/messages",
        "/export.geojson",
        "/export.gpx",
        "/metrics",
        "/api/replay",
        "/log/events.csv",
        "/log/tracks.gpx",
        "/log/tracks.geojson",
    ):
        time_operation(f"GET {path}", partial(send_valid_request, gateway, path))
    body = json.dumps({"recipient": "#all", "text": "Radio check"})
    time_operation(
        "POST /api/messages", partial(send_valid_request, gateway, "/api/messages", body)
    )
    with launch_browser() as browser, open_page(browser, gateway.address) as page:
        time_operation("Page load until the map is drawn", partial(load_page, page))
        page.get_by_role("tab", name="Radios").click()
        for name, script in (("panning", PAN_SCRIPT), ("zooming", ZOOM_SCRIPT)):
            frame_durations_ms = page.evaluate(script)
            print_durations(f"Frame while {name}", frame_durations_ms)
            late_count = sum(duration_ms > 20 for duration_ms in frame_durations_ms)
            click.echo(f"{late_count} of {len(frame_durations_ms)} frames took over 20 ms")
        time_operation(
            "Urgent message in the inbox until its alarm", partial(raise_alarm, page, node)
        )
        print_durations("Search keystroke until painted", page.evaluate(SEARCH_SCRIPT))


def create_scenario_views(scenario_source: str) -> list[NodeView]:
    return [
        create_view(
            address,
            node.name,
            position=(node.latitude, node.longitude),
            kind=node.kind,
            channels=node.channels or ("#all",),
        )
        for address, node in enumerate(load_scenario(scenario_source).nodes)
    ]


@click.command()
@click.argument("scenario_source", metavar="SCENARIO")
def main(scenario_source: str) -> None:
    views = create_scenario_views(scenario_source)
    with tempfile.TemporaryDirectory() as directory, StubNode(Path(directory), views) as node:
        with run_gateway("meshtastic", directory, node.name) as gateway:
            measure_meshtastic_gateway(gateway)
        write_incident_log(Path(directory), views)
        with run_gateway("web", directory, node.name) as gateway:
            measure_web_gateway(gateway, node)


if __name__ == "__main__":
    main()
