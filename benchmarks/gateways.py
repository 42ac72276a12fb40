"""Time both gateways, through their real clients, on a running live mesh.

cellmesh up SCENARIO --data-directory DIR &
python -m benchmarks.gateways DIR NODE
"""

import http.client
import json
import socket
import statistics
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from pathlib import Path

import click
from playwright.sync_api import Page

from cellmesh.gateways.meshtastic.framing import encode_frame, read_payloads
from cellmesh.gateways.meshtastic.schema import encode_message
from tests.support.browser import launch_browser, open_page
from tests.support.gateways import Gateway, run_gateway, run_meshtastic_cli

REPEAT_COUNT = 5

# Each script returns durations in milliseconds. A frame's duration includes painting.
ZOOM_SCRIPT = """async () => {
    const canvas = document.getElementById("map");
    const { left, top, width, height } = canvas.getBoundingClientRect();
    const centre = { clientX: left + width / 2, clientY: top + height / 2 };
    const durations = [];
    let previous = await new Promise(requestAnimationFrame);
    for (let index = 0; index < 360; index++) {
        const deltaY = index % 120 < 60 ? -15 : 15;
        canvas.dispatchEvent(new WheelEvent("wheel", { deltaY, ...centre }));
        const now = await new Promise(requestAnimationFrame);
        durations.push(now - previous);
        previous = now;
    }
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


def print_durations(name: str, durations_ms: list[float]) -> None:
    median_ms, max_ms = statistics.median(durations_ms), max(durations_ms)
    click.echo(f"{name:44} median {median_ms:7.1f} ms   max {max_ms:7.1f} ms")


def time_operation(name: str, run_operation: Callable[[], object]) -> None:
    durations_ms = []
    for _ in range(REPEAT_COUNT):
        start_s = time.perf_counter()
        run_operation()
        durations_ms.append((time.perf_counter() - start_s) * 1000)
    print_durations(name, durations_ms)


def read_handshake(gateway: Gateway) -> None:
    last_payload = encode_message("FromRadio", config_complete_id=1)
    with socket.create_connection(("127.0.0.1", gateway.port)) as connection:
        connection.sendall(encode_frame(encode_message("ToRadio", want_config_id=1)))
        with connection.makefile("rb") as stream:
            assert last_payload in read_payloads(stream)


def send_request(gateway: Gateway, path: str, body: str | None = None) -> bytes:
    with closing(http.client.HTTPConnection("127.0.0.1", gateway.port)) as connection:
        connection.request(
            "POST" if body else "GET", path, body, {"Content-Type": "application/json"}
        )
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return response.read()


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
        ("--set-owner", "Benchmark"),
    ):
        name = f"meshtastic {arguments[0]}"
        time_operation(name, partial(run_meshtastic_cli, gateway, *arguments))


def measure_web_gateway(gateway: Gateway) -> None:
    radios = json.loads(send_request(gateway, "/api/radios"))["radios"]
    marker_count = sum(radio["latitude"] is not None for radio in radios)
    click.echo(f"{len(radios)} nodes, {marker_count} markers")
    for path in ("/api/radios", "/api/messages", "/export.geojson", "/export.gpx"):
        time_operation(f"GET {path}", partial(send_request, gateway, path))
    body = json.dumps({"recipient": "#all", "text": "Radio check"})
    time_operation("POST /api/messages", partial(send_request, gateway, "/api/messages", body))
    with launch_browser() as browser, open_page(browser, gateway.address) as page:
        time_operation("Page load until the map is drawn", partial(load_page, page))
        page.get_by_role("tab", name="Radios").click()
        frame_durations_ms = page.evaluate(ZOOM_SCRIPT)
        print_durations("Frame while zooming", frame_durations_ms)
        late_count = sum(duration_ms > 20 for duration_ms in frame_durations_ms)
        click.echo(f"{late_count} of {len(frame_durations_ms)} frames took over 20 ms")
        print_durations("Search keystroke until painted", page.evaluate(SEARCH_SCRIPT))


@click.command()
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("node_name")
def main(directory: Path, node_name: str) -> None:
    """Sends messages from NODE_NAME and changes its display name."""
    with run_gateway("meshtastic", directory, node_name) as gateway:
        measure_meshtastic_gateway(gateway)
    with run_gateway("web", directory, node_name) as gateway:
        measure_web_gateway(gateway)


if __name__ == "__main__":
    main()
