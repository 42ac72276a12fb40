"""Both gateways with their real clients on the live 640-node Millbrook mesh."""

import re
import time

import pytest
from playwright.sync_api import expect

from cellmesh.gateways.meshtastic.translation import format_node_id, get_node_number
from cellmesh.scenario.loading import load_scenario
from tests.support.gateways import open_node_page, run_gateway, run_meshtastic_cli
from tests.support.live_mesh import LiveMesh, wait_until

DIRECT_TEXT = "Direct from the west end"
CHANNEL_TEXT = "To all from the west end"
MESH_TIMEOUT_S = 420


def read_states(node):
    return {message.text: message.state for message in node.list_sent_messages()}


def expect_both_messages(page):
    # The scenario's own messages fill the list too.
    for text, message_filter in ((DIRECT_TEXT, "Direct messages"), (CHANNEL_TEXT, "#all")):
        page.get_by_label("Show messages").select_option(message_filter)
        expect(page.get_by_text(text)).to_have_count(1, timeout=MESH_TIMEOUT_S * 1000)


@pytest.mark.slow
def test_message_crosses_valley_and_survives_kill_and_restart(browser, tmp_path):
    scenario = load_scenario("millbrook")
    radios = [node for node in scenario.nodes if node.kind == "handheld" and node.on_roster]
    sender = min(radios, key=lambda node: node.longitude).name
    reader = max(radios, key=lambda node: node.longitude).name
    reader_id = format_node_id(get_node_number(scenario.node_index_by_name[reader]))

    with LiveMesh(tmp_path, "millbrook", speed=1, arguments=("--protocol", "cells")) as mesh:
        with (
            run_gateway("meshtastic", mesh.data_directory, sender) as gateway,
            open_node_page(browser, mesh.data_directory, reader) as page,
        ):
            # The receipt can outlast the client's timeout, so this waits at the node.
            # `test_receipt_crosses_millbrook_just_after_its_start` has that limit.
            run_meshtastic_cli(gateway, "--sendtext", DIRECT_TEXT, "--dest", reader_id)
            with mesh.connect(sender) as node:
                wait_until(
                    lambda: time.sleep(1) or read_states(node).get(DIRECT_TEXT) == "delivered",
                    MESH_TIMEOUT_S,
                )
            # One other node holds this message at the kill, so the mesh must carry it onward.
            arguments = ("--sendtext", CHANNEL_TEXT, "--ack")
            assert "Received an implicit ACK" in run_meshtastic_cli(gateway, *arguments)
            mesh.run_drill("kill", sender)
            expect_both_messages(page)

        mesh.restart()

        # New gateway processes hold no messages, so these come from the nodes' disks.
        with open_node_page(browser, mesh.data_directory, reader) as page:
            expect_both_messages(page)
        with open_node_page(browser, mesh.data_directory, sender) as page:
            expect_both_messages(page)
        with mesh.connect(sender) as node:
            states = read_states(node)
        assert (states[CHANNEL_TEXT], states[DIRECT_TEXT]) == ("acknowledged", "delivered")

        # The sender learns of the 15 walk-in radios on air.
        with mesh.connect(sender) as node:
            wait_until(lambda: time.sleep(1) or len(node.list_nodes()) == 640, MESH_TIMEOUT_S)
        with run_gateway("meshtastic", mesh.data_directory, sender) as gateway:
            node_table = run_meshtastic_cli(gateway, "--nodes")
        assert len(set(re.findall("!ce11[0-9a-f]{4}", node_table))) == 640
