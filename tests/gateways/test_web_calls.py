"""The page alarms once for each call for help, and no slip of the hand hides one."""

import random
import re
import shutil

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client import NodeClient
from cellmesh.client.model import Cell, Position, Version
from tests.support.browser import open_page
from tests.support.gateways import (
    accept_dialog,
    get_json,
    open_node_page,
    run_gateway,
    send_page_message,
)
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway
from tests.support.stub_node import add_emergency, create_view, remove_cells
from tests.support.tak_user import format_event

VIEWPORTS = [{"width": w, "height": h} for w, h in ((1500, 900), (360, 640), (640, 320))]
# Runs a click in the task that adds a row, so no timer of the page can precede it.
CLICK_AT_ARRIVAL_SCRIPT = """([x, y]) => {
    const observer = new MutationObserver(() => {
        observer.disconnect();
        document.elementFromPoint(x, y).click();
        window.hasClicked = true;
    });
    observer.observe(document.getElementById("alarm-list"), { childList: true });
}"""


class MissingAlarmError(AssertionError):
    pass


def list_alarms(page):
    return page.request.get(page.url + "api/events").json()["alarms"]


def list_unacknowledged_texts(page):
    return [each["text"] for each in list_alarms(page) if each["acknowledged_at"] is None]


def get_centre(locator):
    box = locator.bounding_box()
    return box["x"] + box["width"] / 2, box["y"] + box["height"] / 2


def test_repeated_call_and_call_that_ended_unseen_raise_alarms(browser, tmp_path):
    with LiveMesh(tmp_path) as mesh, mesh.connect("ben") as ben, mesh.connect("ana") as ana:
        with open_node_page(browser, mesh.data_directory, "ana") as page:
            for _ in range(2):
                ben.set_emergency("trapped")
                expect(page.locator("#alarm-list .new span")).to_have_text(["trapped"])
                page.get_by_role("button", name="Acknowledge").click()
                expect(page.locator("#alarm-list .new")).to_have_count(0)
        ben.set_emergency("rolled over")
        ben.clear_emergency()
        wait_until(lambda: [each.active for each in ana.get_node("ben").calls] == [False] * 3)
        with open_node_page(browser, mesh.data_directory, "ana") as page:
            expect(page.locator("#alarm-list li")).to_have_text(
                [re.compile("rolled over.*since cleared")]
            )
            expect(page.locator("#alarm-list .new")).to_have_count(1)


@pytest.mark.parametrize("viewport", VIEWPORTS)
def test_repeated_acknowledgement_dismisses_nothing(browser, stub_node, viewport):
    stub_node.set_view(remove_cells(add_emergency(stub_node.views[1], 1, "help"), "gone", 960))
    with open_node_page(browser, stub_node.data_directory, "base", viewport=viewport) as page:
        acknowledge, dismiss = (
            page.get_by_role("button", name=n) for n in ("Acknowledge", "Dismiss")
        )
        expect(acknowledge).to_be_enabled()
        centre = get_centre(acknowledge)
        acknowledge.press("Enter")
        expect(dismiss).to_be_enabled()
        page.keyboard.press("Enter")
        page.mouse.click(*centre)
        assert page.get_by_role("dialog").count() == 0
        dismiss.click()
        assert 'ana ("help")' in page.get_by_role("dialog").text_content()
        page.keyboard.press("Enter")  # Cancel has the focus.
        expect(page.get_by_role("dialog")).to_have_count(0)
        page.reload()
        expect(dismiss).to_be_visible()


def test_ended_call_that_arrives_late_stands_below_the_active_one(browser, stub_node):
    view = add_emergency(add_emergency(stub_node.views[1], 1, "ended"), 2, "active")
    stub_node.set_view(replace(view, calls=view.calls[1:]))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        stub_node.set_view(view)
        expect(page.locator("#alarm-list span")).to_have_text(["active", "ended"])


def test_overtaken_calls_are_marked_and_stand_in_their_radios_order(browser, stub_node):
    view = stub_node.views[1]
    for sequence, text in enumerate(("first", "second", "third", ""), 1):
        view = add_emergency(view, sequence, text, active=bool(text))
    stub_node.set_view(replace(view, calls=view.calls[2:]))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#alarm-list span")).to_have_text(["third"])
        stub_node.set_view(view)
        expect(page.locator("#alarm-list span")).to_have_text(["third", "second", "first"])
        late_rows = page.locator("#alarm-list li", has_text="late, after a later call")
        expect(late_rows.locator("span")).to_have_text(["second", "first"])


def test_banner_follows_the_position_and_states_its_age(browser, stub_node):
    old_position = Cell(Position(39.41, -121.02), Version(1, 7, 1), 3000)
    view = add_emergency(replace(stub_node.views[1], position=old_position), 3, "help")
    stub_node.set_view(view)
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        row = page.locator("#alarm-list li")
        expect(row).to_contain_text(re.compile(r"at 39.41000, -121.02000, fix 5\d min ago"))
        position = Cell(Position(39.44, -121.02), Version(1, 7, 2), 40)
        stub_node.set_view(replace(view, position=position))
        expect(row).to_contain_text(re.compile(r"at 39.44000, -121.02000, fix \d+ s ago"))
        wait_until(lambda: list_alarms(page)[0]["position"]["latitude"] == 39.44)


def test_own_call_shows_whether_another_radio_has_it(browser, tmp_path):
    with LiveMesh(tmp_path) as mesh, open_node_page(browser, mesh.data_directory, "ana") as page:
        mesh.run_drill("partition", "ana")
        page.get_by_role("button", name="SOS").click()
        accept_dialog(page, "trapped")
        page.get_by_role("button", name="Acknowledge").click()
        details = page.locator("#alarm-list small")
        expect(details).to_contain_text("no other radio has it yet · siren silenced")
        expect(details).not_to_contain_text("acknowledged")
        mesh.run_drill("heal")
        expect(details).to_contain_text("· another radio has it")


def test_own_call_that_the_node_has_lost_can_be_raised_again(browser, stub_node):
    view = stub_node.views[0]
    stub_node.set_view(remove_cells(add_emergency(view, 1, "help"), "alive", 0))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#alarm-list li")).to_contain_text("unknown whether another radio")
        stub_node.set_view(view)
        expect(page.locator("#alarm-list li")).to_contain_text("your radio has lost it")
        expect(page.locator("#own-emergency")).to_have_text("SOS")


def test_clear_ends_only_the_call_that_the_page_showed(browser, tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        mesh.connect("ana") as ana,
        open_node_page(browser, mesh.data_directory, "ana") as page,
    ):
        ana.set_emergency("flat tyre")
        page.get_by_role("button", name="Clear SOS").click()
        ana.set_emergency("two trapped")
        expect(page.locator("#alarm-list")).to_contain_text("two trapped")
        assert '"flat tyre"' in page.get_by_role("dialog").text_content()
        with page.expect_response("**/api/emergency") as response:
            accept_dialog(page)
        assert response.value.status == 400
        expect(page.get_by_role("dialog")).to_contain_text("Refused")
        assert ana.get_node("ana").emergency.value.text == "two trapped"


@pytest.mark.parametrize("viewport", VIEWPORTS)
def test_only_alarms_in_view_are_acknowledged_together(browser, stub_node, viewport):
    texts = [f"call {index}" for index in range(9)]
    for text in texts[:-1]:
        stub_node.deliver_message(1, "#all", text, urgent=True)
    with open_node_page(browser, stub_node.data_directory, "base", viewport=viewport) as page:
        rows = page.locator("#alarm-list .new")
        expect(rows).to_have_count(8)
        rows.last.scroll_into_view_if_needed()
        stub_node.deliver_message(2, "#all", texts[-1], urgent=True)
        expect(rows.filter(has_text=texts[-1])).to_be_in_viewport(ratio=0.95)
        expect(page.locator("#alarm-overflow")).to_contain_text("Scroll for")
        bounds = page.locator("#alarm-list").bounding_box()
        hidden_texts = [
            row.locator("span").text_content()
            for row in rows.all()
            if get_centre(row)[1] > bounds["y"] + bounds["height"]
        ]
        page.locator("#acknowledge-all").click()
        expect(rows.filter(has_text=texts[-1])).to_have_count(0)
        assert set() < set(hidden_texts) <= set(list_unacknowledged_texts(page))


@pytest.mark.parametrize("selector", ["#alarm-list [name=acknowledge]", "#acknowledge-all"])
def test_click_does_not_acknowledge_an_alarm_that_has_just_arrived(browser, stub_node, selector):
    for text in ("first", "second"):
        stub_node.deliver_message(1, "#all", text, urgent=True)
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#acknowledge-all")).to_have_text("Acknowledge all 2")
        x, _ = get_centre(page.locator("#alarm-list [name=acknowledge]").first)
        page.evaluate(CLICK_AT_ARRIVAL_SCRIPT, [x, get_centre(page.locator(selector).first)[1]])
        stub_node.deliver_message(2, "#all", "third", urgent=True)
        page.wait_for_function("() => window.hasClicked")
        page.locator("#alarm-list li", has_text="second").get_by_text("Acknowledge").click()
        expect(page.locator("#alarm-list span")).to_have_text(["third", "first"])


@pytest.mark.xfail(
    strict=True,
    raises=MissingAlarmError,
    reason="a node's API has no message of a channel that it is not on",
)
def test_urgent_message_to_another_channel_raises_an_alarm(browser, tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        mesh.connect("ana") as ana,
        run_gateway("web", mesh.data_directory, "cho") as gateway,
        open_page(browser, gateway.address) as page,
    ):
        for channel in ("#crew", "#all"):  # A sender's messages arrive in order.
            ana.send_message(channel, f"MAYDAY on {channel}", urgent=True)
        expect(page.locator("#alarm-list")).to_contain_text("MAYDAY on #all")
        texts = [each["text"] for each in get_json(gateway, "/api/events")["alarms"]]
    if texts == ["MAYDAY on #all"]:
        raise MissingAlarmError("the message to #crew raised no alarm")
    assert texts == ["MAYDAY on #crew", "MAYDAY on #all"]


def test_wiped_radio_clears_the_call_that_it_has_adopted(browser, tmp_path):
    with LiveMesh(tmp_path) as mesh, open_node_page(browser, mesh.data_directory, "ana") as page:
        with mesh.connect("ana") as ana:
            ana.set_emergency("trapped")
        expect(page.locator("#alarm-list small")).to_contain_text("· another radio has it")
        mesh.run_drill("kill", "ana")
        expect(page.locator("#connection-banner")).to_be_visible()
        shutil.rmtree(mesh.data_directory / "nodes" / "1")
        mesh.run_drill("start", "ana")
        expect(page.locator("#connection-banner")).to_be_hidden()
        with mesh.connect("ana") as ana:
            wait_until(lambda: ana.get_node("ana").calls)
        page.get_by_role("button", name="Clear SOS").click()
        accept_dialog(page)
        expect(page.locator("#alarm-list li")).to_have_text([re.compile("trapped.*since cleared")])


def test_node_that_lists_no_calls_is_not_shown_as_live(browser, stub_node):
    stub_node.has_call_ids = False
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        assert "earlier release" in page.locator("#connection-banner").text_content()
        stub_node.has_call_ids = True
        expect(page.locator("#connection-banner")).to_be_hidden()


def test_urgent_message_of_another_client_of_the_same_node_raises_an_alarm(browser, stub_node):
    alert = format_event("u-9-1-1", "b-a-o-tbl", "<emergency>Dana</emergency>", (39.5, -121.5))
    with NodeClient(stub_node.data_directory, "base") as node:
        node.send_message("#all", "before the gateway", urgent=True)
        node.send_message("#all", "routine")
    with (
        open_node_page(browser, stub_node.data_directory, "base") as page,
        ScriptedTakServer() as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        page.get_by_label("Urgent").check()
        send_page_message(page, "#all", "from the page")
        wait_until(lambda: len(stub_node.sent_messages) == 3)
        server.accept_connection()
        server.send_events(alert)
        wait_until(lambda: len(stub_node.sent_messages) == 4)
        stub_node.deliver_message(1, "#all", "last", urgent=True)
        wait_until(lambda: "last" in list_unacknowledged_texts(page))
        expected_texts = ["before the gateway", stub_node.sent_messages[3].text, "last"]
        assert list_unacknowledged_texts(page) == expected_texts
        page.locator("#alarm-list li", has_text="Dana").get_by_text("Acknowledge").click()
        wait_until(lambda: len(list_unacknowledged_texts(page)) == 2)
    stub_node.set_message_state(3, "acknowledged")
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        assert list_unacknowledged_texts(page) == ["before the gateway", "last"]


def test_first_list_of_a_large_mesh_fits_the_timeout_of_a_slow_link(browser, stub_node):
    """The page polls the alarms only once it has that list."""
    draws = random.Random(1)
    for address in range(4, 1000):
        position = (39 + draws.randrange(10**5) / 10**5, -121 + draws.randrange(10**5) / 10**5)
        stub_node.views.append(create_view(address, f"r{address}", position=position))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        response = page.wait_for_event("response", lambda each: each.url.endswith("/api/radios"))
        assert len(response.json()["radios"]) == 1000
        assert int(response.headers["content-length"]) * 8 / 128_000 < 10


@pytest.mark.parametrize("button_name", ["SOS", "Clear SOS"])
def test_failure_of_an_sos_write_does_not_take_the_keys_of_a_typing_user(
    browser, tmp_path, button_name
):
    routes = []
    with LiveMesh(tmp_path) as mesh, open_node_page(browser, mesh.data_directory, "ana") as page:
        if button_name == "Clear SOS":
            with mesh.connect("ana") as ana:
                ana.set_emergency("trapped")
        page.route("**/api/emergency", lambda route: routes.append(route))
        page.get_by_role("button", name=button_name, exact=True).click()
        with page.expect_request("**/api/emergency"):
            accept_dialog(page)
        page.locator("#text").click()
        page.keyboard.type("two")
        routes[0].fulfill(status=503, body="down")
        expect(page.get_by_role("dialog")).to_contain_text("Not confirmed")
        page.keyboard.type(" more engines")
        assert page.locator("#text").input_value() == "two more engines"
        expect(page.get_by_role("dialog")).to_be_in_viewport(ratio=1)
        page.get_by_role("dialog").get_by_role("button").first.click()  # Nothing covers it.
        expect(page.get_by_role("dialog")).to_have_count(0)
