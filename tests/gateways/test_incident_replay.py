"""The replay shows each radio's state and roster entry as the page showed them."""

import contextlib
import math
import shutil
import time

from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client import RosterClient
from cellmesh.gateways.web.incident.contacts import ContactRecorder
from cellmesh.gateways.web.incident.records import Conditions, Fix
from cellmesh.gateways.web.incident.store import IncidentStore
from cellmesh.gateways.web.radio_record import Sighting
from tests.support.gateways import (
    get_json,
    open_node_page,
    read_page_radios,
    run_gateway,
    send_request,
)
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, wait_until
from tests.support.stub_node import remove_cells

IN_CONTACT = Conditions(None, 1)


def select_radio(page, name):
    page.get_by_role("tab", name="Radios").click()
    page.locator(f"#radio-list button[value={name}]").click()


@contextlib.contextmanager
def open_replay(browser, stub_node, radio_name):
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        page.get_by_role("button", name="Replay").click()
        expect(page.get_by_role("tab", name="Events")).to_have_attribute("aria-selected", "true")
        select_radio(page, radio_name)
        expect(page.locator("#replay-bar")).to_be_visible()
        yield page


def expect_state(page, timestamp, label):
    with page.expect_response(f"**/api/replay?time={timestamp}"):
        page.get_by_label("Replayed time").fill(str(timestamp))
    expect(page.locator("#details-fields")).to_contain_text(f"State{label}")


def test_replay_shows_silences_and_outages(browser, stub_node):
    start_time = int(time.time()) - 7200
    store = IncidentStore(stub_node.data_directory / "gateways" / "incident-0.sqlite")
    store.add_fix(Fix(1, start_time, start_time, 39.1, -121.1))
    recorder = ContactRecorder(store)
    for offset_s in (*range(0, 2000, 2), *range(3000, 3100, 2)):  # The gateway is paused between.
        heard_at = start_time + (100 if 100 < offset_s < 900 else offset_s)
        conditions = Conditions("cut_off", 1) if 1200 < offset_s < 1400 else IN_CONTACT
        sighting = Sighting(1, "ana", state="alive", heard_at=heard_at)
        recorder.record_poll(start_time + offset_s, [sighting], conditions)
    store.flush()
    with open_replay(browser, stub_node, "ana") as page:
        for offset_s, label in (
            (800, "Overdue"),
            (1000, "In contact"),
            (1300, "Unknown"),
            (1500, "In contact"),
            (2500, "Unknown"),
            (3050, "In contact"),
            (4000, "Unknown"),
            (300, "In contact"),
        ):
            expect_state(page, start_time + offset_s, label)
        page.get_by_role("tab", name="Roll call").click()
        page.locator("#overdue-threshold").select_option("2 min")
        expect(page.locator("#details-fields")).to_contain_text("StateOverdue")


def test_gateway_records_an_overdue_radio_and_the_outage_of_its_node(browser, stub_node):
    stub_node.set_view(replace(stub_node.views[1], last_heard_s=700))
    with open_replay(browser, stub_node, "ana") as page:
        expect(page.locator("#details-fields")).to_contain_text("StateOverdue")
        stub_node.stop()
        expect(page.locator("#connection-banner")).to_be_visible()
        page.get_by_role("button", name="Replay").click()
        expect(page.locator("#replay-label")).to_contain_text("nothing recorded")
        select_radio(page, "ben")
        expect(page.locator("#details-fields")).to_contain_text("StateUnknown")


def test_earlier_roster_of_a_wiped_node_is_no_change(tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        RosterClient(mesh.data_directory, "ben", TIMEOUT_S) as ben,
        run_gateway("web", mesh.data_directory, "ana") as gateway,
    ):

        def list_changes():
            events = get_json(gateway, "/api/events")["events"]
            return [each["text"] for each in events if each["kind"] == "roster"]

        def wait_for_name(name):
            wait_until(lambda: read_page_radios(gateway)["ana"]["roster_name"] == name)

        wait_until(lambda: all(view.state == "alive" for view in ben.list_nodes()))
        ben.set_radio("ana", roster_name="Command")
        wait_until(list_changes)
        mesh.run_drill("kill", "ana")
        shutil.rmtree(mesh.data_directory / "nodes" / "1")
        mesh.run_drill("partition", "ana")
        mesh.run_drill("start", "ana")
        wait_for_name(None)
        mesh.run_drill("heal")
        wait_for_name("Command")
        ben.set_radio("ana", channels=["#all"])
        wait_until(lambda: "channels #all" in list_changes())
        assert list_changes() == ['name "Command"', "channels #all"]


def test_revocation_and_roster_changes_are_logged(browser, stub_node):
    ana = stub_node.views[1]
    with run_gateway("web", stub_node.data_directory, "base") as gateway:

        def wait_for_event(text):
            return wait_until(lambda: text in send_request(gateway, "/log/events.csv")[1])

        def get_replayed_radio(timestamp):
            return get_json(gateway, f"/api/replay?time={math.ceil(timestamp)}")["radios"][1]

        stub_node.roster_version = 1
        stub_node.set_view(replace(ana, roster_name="Engine 7"))
        wait_for_event('roster,ana,"name ""Engine 7"""')
        timestamp = math.ceil(time.time())
        wait_until(lambda: time.time() > timestamp)
        ana = replace(ana, roster_name="Tender 2", channels=("#all",))
        stub_node.roster_version = 2
        stub_node.set_view(ana)
        wait_for_event("channels #all")
        stub_node.set_view(replace(remove_cells(ana, "gone", 5), is_revoked=True))
        wait_for_event("revoked,ana")
        radio = get_replayed_radio(timestamp)
        assert (radio["roster_name"], radio["channels"]) == ("Engine 7", ["#all", "#crew-07"])
        assert "gone,ana" not in send_request(gateway, "/log/events.csv")[1]
        assert "ana: gone; revoked" in send_request(gateway, "/export.gpx")[1].replace(
            "Tender 2", "ana"
        )
    with open_replay(browser, stub_node, "ana") as page:
        expect(page.locator("#details-fields")).to_contain_text("StateRevoked")
        page.get_by_label("Search radios").fill("engine 7")
        expect(page.locator("#radio-list b")).to_have_text(["ana · Tender 2"])
        page.get_by_role("tab", name="Events").click()
        expect(page.locator("#radio-list .badge")).to_have_text(["Revoked", *["Roster change"] * 2])
