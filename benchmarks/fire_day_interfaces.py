"""The fire-day features behind one set of methods, for each interface that users have."""

import contextlib
import json
import re
import subprocess
import threading

from meshtastic.tcp_interface import TCPInterface
from pubsub import pub

from tests.support.browser import launch_browser
from tests.support.gateways import (
    accept_dialog,
    open_node_page,
    run_gateway,
    run_meshtastic_cli,
    send_page_message,
)
from tests.support.live_mesh import start_cellmesh

NOTE = "from the lookout, moving north-east"


def parse_last_count(text):
    """Return (confirmed_count, recipient_count) of the last order that `text` shows."""
    counts = re.findall(r"confirmed by (\d+) of (\d+)", text, re.IGNORECASE)
    return tuple(map(int, counts[-1])) if counts else (0, 0)


class CommandLine:
    label = "CLI"

    def __init__(self, stack, mesh, name):
        self.name = name
        self._options = ("--data-directory", mesh.data_directory, "--node", name)
        self._messages, self._views = [], {}
        watcher = start_cellmesh("watch", "--json", *self._options, stdout=subprocess.PIPE)
        stack.enter_context(watcher)
        stack.callback(watcher.terminate)
        threading.Thread(target=self._read_changes, args=(watcher.stdout,), daemon=True).start()

    def _read_changes(self, lines):
        for item in map(json.loads, lines):
            if item["type"] == "message":
                self._messages.append(item)
            elif item["type"] == "node":
                self._views[item["name"]] = item

    def _has_view(self, text, *fields):
        views = list(self._views.values())
        return any(text in str(view.get(field)) for view in views for field in fields)

    def run_command(self, *arguments):
        process = start_cellmesh(*arguments, *self._options, stdout=subprocess.PIPE)
        output, _ = process.communicate()
        assert process.returncode == 0, output
        return output

    def send_urgent_message(self, text):
        self.run_command("send", "--urgent", "#all", text)

    def raise_emergency(self, text):
        self.run_command("sos", text)

    def send_order(self, text):
        self.run_command("send", "--confirm", "#all", text)

    def publish_place(self, name, points):
        vertices = (f"{latitude:.5f},{longitude:.5f}" for latitude, longitude in points)
        self.run_command("place", "set", name, *vertices, "--note", NOTE)

    def count_confirmations(self):
        return parse_last_count(self.run_command("inbox", "--sent"))

    def has_message(self, text):
        return any(each["text"] == text for each in self._messages)

    def has_alarm(self, text):
        has_call = any(each["text"] == text and each["urgent"] for each in self._messages)
        return has_call or self._has_view(text, "emergency", "last_known")

    def has_place(self, name):
        return self._has_view(name, "places", "last_known")

    def has_radio(self, name):
        return self._has_view(name, "name", "roster_name")

    def is_revoked(self, name):
        return self._views.get(name, {}).get("is_revoked")


class PythonClient:
    label = "Python"

    def __init__(self, stack, mesh, name):
        self.name = name
        self._node = stack.enter_context(mesh.connect(name))

    def _list_messages(self, text):
        return [each for each in self._node.read_inbox() if getattr(each, "text", None) == text]

    def send_urgent_message(self, text):
        self._node.send_message("#all", text, urgent=True)

    def raise_emergency(self, text):
        self._node.set_emergency(text)

    def send_order(self, text):
        self._order_id = self._node.send_message("#all", text, confirm=True).message_id

    def publish_place(self, name, points):
        self._node.set_place(name, points, "perimeter")

    def count_confirmations(self):
        confirmation = self._node.get_sent_message(self._order_id).confirmation
        return confirmation.confirmed_count, confirmation.recipient_count

    def has_message(self, text):
        return bool(self._list_messages(text))

    def has_alarm(self, text):
        """`text` ends with the name of its radio."""
        view = self._node.get_node(text.split()[-1])
        cell = view.emergency or getattr(view.last_known, "emergency", None)
        has_call = any(each.urgent for each in self._list_messages(text))
        return has_call or (cell is not None and cell.value.text == text)

    def has_place(self, name):
        return any(each.place.name == name for each in self._node.list_places())

    def has_radio(self, name):
        return any(name in (each.name, each.roster_name) for each in self._node.list_nodes())

    def is_revoked(self, name):
        return self._node.get_node(name).is_revoked


class Page:
    label = "page"

    def __init__(self, stack, mesh, name):
        self.name = name
        browser = stack.enter_context(launch_browser())
        self._page = stack.enter_context(open_node_page(browser, mesh.data_directory, name))

    def _read_text(self, selector):
        return self._page.locator(selector).text_content()

    def _search_list(self, tab_name, text):
        self._page.get_by_role("tab", name=tab_name).click()
        self._page.locator("#search").fill(text)
        return text in self._read_text("#radio-list")

    def send_urgent_message(self, text):
        self._page.locator("#urgent").check()
        send_page_message(self._page, "#all", text)

    def raise_emergency(self, text):
        self._page.locator("#own-emergency").click()
        accept_dialog(self._page, text)

    def send_order(self, text):
        self._page.locator("#confirm").check()
        send_page_message(self._page, "#all", text)

    def publish_place(self, name, points):
        page = self._page
        page.get_by_role("tab", name="Places").click()
        page.locator("#place-new").click()
        page.get_by_label("Name", exact=True).fill(name)
        page.get_by_label("Points").fill("\n".join(f"{x:.5f}, {y:.5f}" for x, y in points))
        page.get_by_role("button", name="Publish").click()

    def count_confirmations(self):
        return parse_last_count(self._read_text("#message-list"))

    def has_message(self, text):
        return text in self._read_text("#message-list")

    def has_alarm(self, text):
        return text in self._read_text("#alarm-list")

    def has_place(self, name):
        return self._search_list("Places", name)

    def has_radio(self, name):
        return self._search_list("Radios", name)

    def is_revoked(self, _name):
        return "1 revoked" in self._read_text("#summary")


class MeshtasticClient:
    """The official library, and the official CLI for the text commands."""

    label = "Meshtastic"

    def __init__(self, stack, mesh, name):
        self.name = name
        self._packets = []
        self._gateway = stack.enter_context(run_gateway("meshtastic", mesh.data_directory, name))
        pub.subscribe(self._receive_packet, "meshtastic.receive")
        self._client = TCPInterface("127.0.0.1", portNumber=self._gateway.port)
        stack.callback(self._client.close)

    def _receive_packet(self, packet, interface):
        decoded = packet.get("decoded", {})
        text = decoded.get("payload", b"").decode(errors="replace")
        self._packets.append((decoded.get("portnum"), text))

    def _read_texts(self, port_name):
        return "\n".join(text for port, text in list(self._packets) if port == port_name)

    def send_urgent_message(self, text):
        self._client.sendAlert(text)

    def raise_emergency(self, text):
        self._client.sendText(f"/sos {text}")

    def send_order(self, text):
        run_meshtastic_cli(self._gateway, "--sendtext", f"/order {text}")

    def publish_place(self, name, points):
        self._client.sendWaypoint(name, NOTE, ord("📦"), 0, 77, *points[0])

    def count_confirmations(self):
        """Return the answer to the previous call."""
        self._client.sendText("/missing")
        return parse_last_count(self._read_texts("TEXT_MESSAGE_APP"))

    def has_message(self, text):
        return text in self._read_texts("TEXT_MESSAGE_APP")

    def has_alarm(self, text):
        return text in self._read_texts("ALERT_APP")

    def has_place(self, name):
        return name in self._read_texts("WAYPOINT_APP")

    def has_radio(self, name):
        users = (each.get("user", {}) for each in list(self._client.nodes.values()))
        return any(user.get("longName") == name for user in users)

    def is_revoked(self, name):
        return self.has_radio(f"[revoked] {name}")


@contextlib.contextmanager
def open_interfaces(mesh, names):
    with contextlib.ExitStack() as stack:
        types = (CommandLine, PythonClient, Page, MeshtasticClient)
        yield [each(stack, mesh, name) for each, name in zip(types, names, strict=True)]
