"""A write that arrives late at the page's gateway does not undo a later one."""

import http.client
import json
import signal

import pytest
from playwright.sync_api import expect

from tests.gateways.test_web_server import JSON_HEADERS
from tests.support.gateways import accept_dialog, open_node_page, run_gateway, send_request
from tests.support.live_mesh import LiveMesh

TOKEN = "0123456789abcdef"  # With it, a closed connection passes the access check.
PLACE = {"place_id": 7, "name": "Snag", "category": "hazard", "note": "old"}
POINT = {"latitude": 39.37, "longitude": -121.02}


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/api/emergency", {"text": None}),
        ("/api/places", PLACE | {"points": [POINT]}),
        ("/api/places/delete", {"owner_address": 1, "place_id": 7}),
    ],
)
def test_abandoned_write_is_dropped(tmp_path, path, body):
    headers = JSON_HEADERS | {"Authorization": f"Bearer {TOKEN}"}
    with (
        LiveMesh(tmp_path) as mesh,
        mesh.connect("ana") as ana,
        run_gateway("web", mesh.data_directory, "ana", "--token", TOKEN) as gateway,
    ):
        gateway.process.send_signal(signal.SIGSTOP)
        try:
            connection = http.client.HTTPConnection("127.0.0.1", gateway.port)
            connection.request("POST", path, json.dumps(body), headers)
            connection.close()
            ana.set_emergency("two trapped")
            ana.set_place("Snag", [(39.38, -121.02)], "hazard", "new", 7)
        finally:
            gateway.process.send_signal(signal.SIGCONT)
        message = json.dumps({"recipient": "ben", "text": "next"})  # Writes run in order.
        assert send_request(gateway, "/api/messages", headers, message)[0] == 200
        assert ana.get_node("ana").emergency.value.text == "two trapped"
        assert [each.place.note for each in ana.list_places()] == ["new"]


def test_deletion_follows_an_edit_that_the_page_has_not_listed_yet(browser, tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        mesh.connect("ana") as ana,
        open_node_page(browser, mesh.data_directory, "ana") as page,
    ):
        # A write from before the first contact gets a new version when the mesh clock is set.
        ana.wait_for_cell(ana.set_place("Snag", [(39.37, -121.02)]), 120)
        page.get_by_role("tab", name="Places").click()
        page.locator("#radio-list button").click()
        page.route("**/api/places?*", lambda route: route.fulfill(body="null"))
        page.get_by_role("button", name="Edit").click()
        page.get_by_label("Note").fill("new")
        page.get_by_role("button", name="Publish").click()
        page.get_by_role("button", name="Delete").click()
        with page.expect_response("**/api/places/delete") as response:
            accept_dialog(page)
        assert (response.value.status, ana.list_places()) == (200, [])


def test_deletion_spares_a_place_that_changed_during_the_question(browser, tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        mesh.connect("ana") as ana,
        open_node_page(browser, mesh.data_directory, "ana") as page,
    ):
        ana.set_place("Snag", [(39.37, -121.02)])
        page.get_by_role("tab", name="Places").click()
        page.locator("#radio-list button").click()
        page.get_by_role("button", name="Delete").click()
        ana.set_place("Snag", [(39.38, -121.02)], note="new")
        expect(page.locator("#place-fields")).to_contain_text("new")
        accept_dialog(page)
        expect(page.locator("#place-error")).to_contain_text("the place has changed")
        assert [each.place.note for each in ana.list_places()] == ["new"]
