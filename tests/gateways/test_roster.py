"""Running gateways follow the roster of a live mesh."""

from meshtastic.protobuf.portnums_pb2 import PortNum
from playwright.sync_api import expect

from cellmesh.client import RosterClient
from tests.live.test_roster import list_texts, wait_for_contact, wait_for_entry
from tests.support.gateways import (
    open_node_page,
    run_gateway,
    run_meshtastic_cli,
    send_page_message,
)
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.meshtastic_client import open_client


def test_open_page_shows_added_renamed_and_revoked_radios(browser, tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        open_node_page(browser, mesh.data_directory, "ben") as page,
        RosterClient(mesh.data_directory, "ana") as administrator,
    ):
        wait_for_contact(mesh)
        administrator.add_radio("dev")
        administrator.set_radio("dev", roster_name="<b>Dev</b>")
        administrator.revoke_radio("cho")
        expect(page.locator("#summary")).to_contain_text("1 revoked")
        page.get_by_role("button", name="in contact").click()
        expect(page.get_by_text("dev · <b>Dev</b>").first).to_be_visible()
        send_page_message(page, "<b>Dev</b>", "welcome")
        wait_until(lambda: list_texts(mesh, "dev") == [("ben", "welcome")])


def test_meshtastic_client_sees_the_changes_and_keeps_its_channel_indexes(tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        run_gateway("meshtastic", mesh.data_directory, "ben") as gateway,
        RosterClient(mesh.data_directory, "ana") as administrator,
    ):
        wait_for_contact(mesh)
        with open_client(gateway) as client:
            client.read_handshake()
            administrator.add_radio("dev")
            administrator.set_radio("dev", roster_name="Dev Patel")
            client.read_until(lambda message: message.node_info.user.long_name == "Dev Patel")
            administrator.set_radio("ben", channels=["#task", "#all"])
            assert client.read_text().endswith("Reconnect to use them: #task #all")
            client.send_packet(b"to index 0")
            client.read_packet(PortNum.ROUTING_APP)
            wait_until(lambda: list_texts(mesh, "cho") == [("ben", "to index 0")])
            administrator.send_message("#task", "assemble")
            assert client.read_text().startswith("[#task")
        wait_for_entry(mesh, "ben", "dev", roster_name="Dev Patel")
        assert "Dev Patel" in run_meshtastic_cli(gateway, "--nodes")
        with open_client(gateway) as client:
            client.read_handshake()
            administrator.revoke_radio("cho")
            client.read_until(lambda message: message.node_info.user.long_name == "[revoked] cho")
