"""Alarms, events and confirmed orders on the page."""

import contextlib
import re

from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client.model import Cell, Confirmation, LateCells, Position, Version
from tests.support.browser import open_page
from tests.support.gateways import (
    accept_dialog,
    get_json,
    open_node_page,
    run_gateway,
    send_page_message,
    send_request,
)
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.stub_node import add_emergency, create_view, remove_cells

MARKUP = "<img src=x>"
# Counts the sounds that are playing, and the pixels of the map in the colour of an alarm.
PROBE_SCRIPT = """
window.soundCount = 0;
for (const [name, step] of [["start", 1], ["stop", -1]]) {
    const method = AudioBufferSourceNode.prototype[name];
    AudioBufferSourceNode.prototype[name] = function () {
        window.soundCount += step;
        method.call(this);
    };
}
window.countAlarmPixels = () => {
    const canvas = document.querySelector(".marker-canvas");
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    return new Uint32Array(data.buffer).filter((pixel) => pixel === 0xff0000e0).length;
};"""


@contextlib.contextmanager
def open_probed_page(browser, gateway):
    with open_page(browser, gateway.address + "static/icon.svg") as page:
        page.add_init_script(PROBE_SCRIPT)
        page.goto(gateway.address)
        yield page


def expect_signals(page, is_sounding, has_marker):
    page.wait_for_function(f"() => soundCount === {int(is_sounding)}")
    page.wait_for_function(f"() => countAlarmPixels() {'> 300' if has_marker else '=== 0'}")
    expect(page).to_have_title(re.compile("^⚠ ALARM " if is_sounding else "^[^⚠]"))


def test_urgent_message_alarms_every_page_until_one_acknowledges_it(browser, stub_node):
    stub_node.set_view(remove_cells(stub_node.views[1], "gone", 960))
    stub_node.set_view(create_view(2, "ben", position=None))
    stub_node.deliver_message(1, "#all", "routine")
    stub_node.deliver_message(2, "#all", MARKUP, urgent=True, position=Position(39.42, -121.01))
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        with (
            open_probed_page(browser, gateway) as page,
            open_probed_page(browser, gateway) as other,
        ):
            for each in (page, other):
                expect(each.locator("#alarm-list li")).to_have_text(
                    [re.compile(f"URGENT MESSAGE · ben{MARKUP}.*at 39.42000, -121.01000")]
                )
                expect_signals(each, is_sounding=True, has_marker=True)
            expect(page.locator("#radio-list b")).to_have_text(["ben", "ana"])
            expect(page.locator("#message-list li").last).to_contain_text("Sent from 39.42000")

            # The sound stops although the acknowledgement has not reached the gateway.
            page.route("**/acknowledge", lambda route: route.abort())
            page.get_by_role("button", name="Acknowledge").click()
            expect(page.locator("#alarm-warning")).to_be_visible()
            assert (page.evaluate("soundCount"), other.evaluate("soundCount")) == (0, 1)
            page.unroute("**/acknowledge")
            for each in (page, other):
                expect(each.locator("#alarm-banner")).to_be_hidden()
                expect_signals(each, is_sounding=False, has_marker=False)
        stub_node.deliver_message(1, "base", "second", urgent=True)
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#alarm-list li span")).to_have_text(["second"])


def test_emergency_of_dead_radio_stays_until_dismissed(browser, stub_node):
    ana = add_emergency(stub_node.views[1], 1, "leg broken")
    stub_node.set_view(ana)
    with (
        run_gateway("web", stub_node.data_directory, "base") as gateway,
        open_probed_page(browser, gateway) as page,
    ):
        page.get_by_role("button", name="Acknowledge").click()
        expect(page.locator("#alarm-list li")).to_contain_text("acknowledged")
        expect_signals(page, is_sounding=False, has_marker=True)
        expect(page.get_by_role("button", name="Dismiss")).to_have_count(0)
    gone = remove_cells(ana, "gone", 960)
    stub_node.set_view(gone)  # As on a wiped node, which has no last known cells.
    with (
        run_gateway("web", stub_node.data_directory, "base") as gateway,
        open_probed_page(browser, gateway) as page,
    ):
        expect(page.locator("#alarm-list li")).to_contain_text(
            re.compile("leg broken.*Gone silent")
        )
        expect(page.locator("#radio-list li").first).to_contain_text("Emergency: leg broken")
        properties = get_json(gateway, "/export.geojson")["features"][1]["properties"]
        assert properties["emergency"] == "leg broken"
        assert "ana: EMERGENCY leg broken; gone" in send_request(gateway, "/export.gpx")[1]
        stub_node.set_view(replace(gone, last_known=LateCells(emergency=ana.emergency)))
        page.get_by_role("button", name="Dismiss").click()
        accept_dialog(page)
        expect(page.locator("#alarm-banner")).to_be_hidden()
        expect_signals(page, is_sounding=False, has_marker=False)


def test_events_list_each_status_change(browser, stub_node):
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        for sequence, text in enumerate(["need help", "need help", MARKUP], 1):
            status = Cell(text, Version(1, 7, sequence), 0)
            stub_node.set_view(replace(stub_node.views[1], status=status))
        page.get_by_role("tab", name="Events").click()
        expect(page.locator("#radio-list .text")).to_have_text([MARKUP, "need help", "en route"])
        page.get_by_label("Search radios").fill("ben")
        expect(page.locator("#radio-list .text")).to_have_text(["en route"])


def test_confirmed_order_lists_the_missing_radios(browser, stub_node):
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        page.get_by_label("Message", exact=True).fill("Evacuate")
        page.get_by_label("Urgent").check()
        page.get_by_label("Confirm receipt").check()
        page.reload()
        send_page_message(page, "#all", "Evacuate now")
        row = page.locator("#message-list li").first
        expect(row).to_contain_text("Confirmed by 0 of 2")
        send_page_message(page, "#all", "Routine")
        expect(page.locator("#message-list li")).to_have_count(2)
        flags = [(each.urgent, bool(each.confirmation)) for each in stub_node.sent_messages]
        assert flags == [(True, True), (False, False)]

        stub_node.set_message_state(0, "acknowledged", confirmation=Confirmation(1, 2, ("ben",)))
        expect(row).to_contain_text("Confirmed by 1 of 2")
        expect(row.locator("[name=radio]")).to_have_text(
            [re.compile(r"benHeard \d+ \w+ ago · at -33.90000, 151.20000, fix 5\d min ago")]
        )
        row.locator("[name=radio]").click()
        expect(page.locator("#details-name")).to_have_text("ben")
        stub_node.set_message_state(0, "delivered", confirmation=Confirmation(2, 2, ()))
        expect(row).to_contain_text(re.compile("✓ Confirmed by 2 of 2$"))
        page.get_by_label("Show messages").select_option("Your orders")
        expect(page.locator("#message-list p")).to_have_text(["Evacuate now"])
        entries = page.request.get(page.url + "api/messages").json()["entries"]
        assert [entry["text"] for entry in entries] == ["Routine", "Evacuate now"]


def test_live_emergency_and_order_reach_two_coordinators(browser, tmp_path):
    with (
        LiveMesh(tmp_path, speed=20) as mesh,
        open_node_page(browser, mesh.data_directory, "ana") as page,
        open_node_page(browser, mesh.data_directory, "ben") as other,
    ):
        with mesh.connect("cho") as cho:
            cho.set_emergency("rolled over")
        expect(other.locator("#alarm-list .new")).to_contain_text("EMERGENCY · chorolled over")
        page.get_by_role("button", name="Acknowledge").click()
        expect(page.locator("#alarm-list .new")).to_have_count(0)
        mesh.run_drill("kill", "cho")
        page.get_by_label("Urgent").check()
        page.get_by_label("Confirm receipt").check()
        send_page_message(page, "#all", "Evacuate")
        expect(other.locator("#alarm-list .new span")).to_have_text(["Evacuate", "rolled over"])
        expect(page.locator("#message-list")).to_contain_text("Confirmed by 1 of 2")
        expect(page.locator("#message-list [name=radio] b")).to_have_text(["cho"])


def test_page_raises_and_clears_its_own_emergency(browser, tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        mesh.connect("ben") as ben,
        open_node_page(browser, mesh.data_directory, "ana") as page,
    ):
        page.get_by_role("button", name="SOS").click()
        accept_dialog(page, "x" * 41)
        expect(page.get_by_role("dialog")).to_contain_text("41 bytes")
        expect(page.get_by_role("dialog").get_by_role("textbox")).to_have_value("x" * 41)
        accept_dialog(page, "trapped")
        expect(page.locator("#own-emergency")).to_have_text("Clear SOS")
        assert wait_until(lambda: ben.get_node("ana").emergency).value.text == "trapped"
        page.get_by_role("button", name="Clear SOS").click()
        accept_dialog(page)
        expect(page.locator("#own-emergency")).to_have_text("SOS")
        wait_until(lambda: not ben.get_node("ana").emergency.value.active)


def test_call_sounds_while_a_dialog_is_open(browser, stub_node):
    with (
        run_gateway("web", stub_node.data_directory, "base") as gateway,
        open_probed_page(browser, gateway) as page,
    ):
        page.route("**/api/emergency", lambda route: route.fulfill(status=503, body="down"))
        page.get_by_role("button", name="SOS").click()
        assert page.get_by_role("dialog").count() == 1
        accept_dialog(page, "help")
        expect(page.get_by_role("dialog")).to_contain_text("Not confirmed")
        stub_node.set_view(add_emergency(stub_node.views[1], 1, "two trapped"))
        expect(page.locator("#alarm-list .new span")).to_have_text("two trapped")
        expect_signals(page, is_sounding=True, has_marker=True)
        page.keyboard.press("Escape")
        expect(page.get_by_role("dialog")).to_have_count(0)
