"""Runs the gateways and their real clients, all on loopback."""

import contextlib
import http.client
import json
import os
import signal
import socketserver
import subprocess
import sys
import tempfile
import threading
from dataclasses import dataclass
from pathlib import Path

from playwright.sync_api import expect

from tests.support.browser import open_page

CLIENT_TIMEOUT_S = 180


@dataclass
class Gateway:
    address: str  # HOST:PORT of a Meshtastic gateway, or the URL of a page.
    log_path: Path
    process: subprocess.Popen

    @property
    def port(self):
        return int(self.address.rpartition(":")[2].partition("/")[0])


@contextlib.contextmanager
def run_gateway(kind, data_directory, node_name, *options):
    """Run `cellmesh gateway` on a free port, and require a clean exit without a traceback."""
    command = [sys.executable, "-m", "cellmesh", "gateway", kind, "--port", "0"]
    command += ["--data-directory", str(data_directory), "--node", node_name, *options]
    with (
        tempfile.NamedTemporaryFile() as log_file,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file, text=True) as process,
    ):
        log_path = Path(log_file.name)
        try:
            first_line = process.stdout.readline()
            assert first_line, log_path.read_text()
            yield Gateway(first_line.split()[-1], log_path, process)
        finally:
            process.send_signal(signal.SIGTERM)
        assert process.wait(CLIENT_TIMEOUT_S) == 0, log_path.read_text()
        assert "Traceback" not in log_path.read_text(), log_path.read_text()


def send_request(gateway, path, headers=None, body=None):
    """Return (status, body, headers). A request with a body is a POST."""
    connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=CLIENT_TIMEOUT_S)
    with contextlib.closing(connection):
        connection.request("GET" if body is None else "POST", path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode(), response.headers


def get_json(gateway, path):
    status, body, _ = send_request(gateway, path)
    assert status == 200, body
    return json.loads(body)


def read_page_radios(gateway):
    return {radio["name"]: radio for radio in get_json(gateway, "/api/radios")["radios"]}


@contextlib.contextmanager
def open_node_page(browser, data_directory, node_name, *options, **context_options):
    with (
        run_gateway("web", data_directory, node_name, *options) as gateway,
        open_page(browser, gateway.address, **context_options) as page,
    ):
        expect(page.locator("#node-name")).to_have_text(node_name.lower())
        yield page


def send_page_message(page, recipient, text):
    page.get_by_label("To", exact=True).fill(recipient)
    page.get_by_label("Message", exact=True).fill(text)
    page.get_by_role("button", name="Send").click()


def accept_dialog(page, answer=None):
    dialog = page.get_by_role("dialog")
    if answer is not None:
        dialog.get_by_role("textbox").fill(answer)
    dialog.get_by_role("button", name="OK").click()


@contextlib.contextmanager
def start_meshtastic_cli(gateway, *arguments):
    """Start the official CLI. Its version check goes to a loopback proxy that closes at once."""
    with socketserver.TCPServer(("127.0.0.1", 0), socketserver.BaseRequestHandler) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        environment = {
            name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
        }
        environment["https_proxy"] = f"http://127.0.0.1:{proxy.server_address[1]}"
        environment["PYTHONUNBUFFERED"] = environment["PYTHONUTF8"] = "1"
        command = [sys.executable, "-m", "meshtastic", "--host", gateway.address, *arguments]
        with subprocess.Popen(
            command,
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            encoding="utf-8",
        ) as process:
            timer = threading.Timer(CLIENT_TIMEOUT_S, process.kill)
            timer.start()
            try:
                yield process
            finally:
                timer.cancel()
                process.kill()
                proxy.shutdown()


def run_meshtastic_cli(gateway, *arguments):
    """Return the CLI's output. Callers must read it, because the CLI exits with 0 after a NAK."""
    with start_meshtastic_cli(gateway, *arguments) as process:
        output, _ = process.communicate()
    assert process.returncode == 0, output
    return output


def read_line_containing(process, expected_text):
    line = next((line for line in process.stdout if expected_text in line), None)
    assert line, f"the CLI ended without printing {expected_text!r}"
    return line
