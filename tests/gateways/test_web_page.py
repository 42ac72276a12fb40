"""The coordinator's page in a real browser."""

import functools
import http.server
import json
import re
import threading

import gpxpy
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client.model import Telemetry
from tests.support.gateways import open_node_page, run_gateway, send_page_message
from tests.support.live_mesh import LiveMesh
from tests.support.stub_node import StubNode, create_view, remove_cells

MARKUP = '<img src=x onerror="alert(1)"><b>bold</b>'


def get_listed_names(page):
    return page.locator("#radio-list b")


def test_roll_call_shows_where_radios_were_last_seen(browser, stub_node):
    stub_node.set_view(create_view(2, "ben", last_heard_s=400))
    stub_node.set_view(replace(stub_node.views[1], last_heard_s=None))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.get_by_text("Nobody is overdue or gone.")).to_be_visible()
        stub_node.set_view(remove_cells(stub_node.views[1], "gone", 960))
        page.get_by_label("Overdue when not heard for").select_option("5 min")
        expect(page.locator("#radio-list li")).to_have_text(
            [
                re.compile(
                    r"anaGone silentHeard 17 min ago · fix .*"
                    r"Last seen at 39\.41000, -121\.02000"
                ),
                re.compile(r"benOverdueHeard 7 min ago"),
            ]
        )
        page.get_by_role("button", name="low on battery").click()
        expect(page.locator("#radio-list li")).to_have_text([re.compile(r"ridge0%.*-5 °C")])

        stub_node.stop()
        expect(page.get_by_role("alert")).to_contain_text("node 'base' is not running")
        send_page_message(page, "#all", "draft")
        expect(page.locator("#unconfirmed-list")).to_contain_text("Not confirmed")
        expect(page.locator("#unconfirmed-list p")).to_have_text("draft")
        stub_node.set_view(remove_cells(stub_node.views[1], "catching_up", None))
        stub_node.start()
        expect(page.locator("#connection-banner")).to_be_hidden()
        page.get_by_role("tab", name="Roll call").click()
        expect(page.locator("#radio-list li").first).to_contain_text("Last seen at 39.41000")


def test_messages_show_their_state_and_stay_text(browser, stub_node):
    stub_node.set_view(create_view(1, "ana", display_name=MARKUP, status=MARKUP))
    token_options = ("--token", "a secret of 20 chars")
    with open_node_page(browser, stub_node.data_directory, "BASE", *token_options) as page:
        assert "token" not in page.url
        stub_node.deliver_message(1, "#command", MARKUP)
        stub_node.deliver_gap(2, 3, 3)
        rows = page.locator("#message-list li")
        expect(rows.locator("p")).to_have_text(
            [MARKUP, "Missed messages from ben (numbers 3 to 3). They may still arrive."]
        )
        rows.first.get_by_role("button", name="ana").click()
        expect(page.locator("#details-name")).to_have_text(f"ana · {MARKUP}")
        expect(page.locator("#details-fields")).to_contain_text(MARKUP)
        page.get_by_role("tab", name="Radios").click()
        expect(get_listed_names(page).first).to_contain_text(MARKUP)
        expect(page.locator("main img")).to_have_count(0)

        page.get_by_role("button", name="Message this radio").click()
        page.keyboard.insert_text("火" * 67)
        expect(page.locator("#text-size")).to_have_text("Too long: 201 of 200 bytes")
        expect(page.get_by_role("button", name="Send")).to_be_disabled()
        page.keyboard.press("Backspace")
        page.keyboard.press("Enter")
        expect(rows.last).to_contain_text("Pending")
        assert [(m.recipient, m.text) for m in stub_node.sent_messages] == [("ana", "火" * 66)]
        stub_node.set_message_state(0, "acknowledged")
        expect(rows.last).to_contain_text("Acknowledged, not delivered yet")
        stub_node.set_message_state(0, "delivered")
        expect(rows.last).to_contain_text("✓ Delivered")
        page.get_by_label("Show messages").select_option("All messages")
        expect(rows).to_have_count(3)
        page.get_by_label("Show messages").select_option("Direct messages")
        expect(rows).to_have_count(2)


def test_search_map_and_export_with_1000_radios(browser, tmp_path):
    views = [
        create_view(
            index,
            f"radio-{index}",
            position=(39 + index // 40 / 100, -121 + index % 40 / 100),
            fix_age_s=index * 60 + 1,
            channels=("#all", f"#crew-{index // 10:02}"),
            telemetry=Telemetry(50, 20),
        )
        for index in range(1000)
    ]
    with StubNode(tmp_path, views) as node, open_node_page(browser, tmp_path, "radio-0") as page:
        for index in range(150):
            node.deliver_message(1, "#all", f"message {index}")
        expect(page.locator("#message-list p").last).to_have_text("message 149")
        page.get_by_role("button", name="Show earlier messages").click()
        expect(page.locator("#message-list p").first).to_have_text("message 0")

        page.get_by_role("button", name="1000 in contact").click()
        expect(get_listed_names(page)).to_have_count(1000)
        page.get_by_label("Search radios").fill("Crew 04")
        expect(get_listed_names(page)).to_have_text([f"radio-{index}" for index in range(40, 50)])

        # Selecting a row centres its marker, which then follows a drag of the map.
        page.get_by_role("button", name="radio-42").click()
        page.get_by_role("button", name="Close").click()
        box = page.locator("#map").bounding_box()
        x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
        page.mouse.move(x, y)
        page.mouse.down()
        page.mouse.move(x + 90, y + 60, steps=3)
        page.mouse.up()
        page.evaluate("new Promise(requestAnimationFrame)")
        expect(page.locator("#details")).to_be_hidden()
        page.mouse.move(x + 91, y + 61)
        expect(page.locator("#tooltip")).to_contain_text("radio-42\nFix 43 min ago")
        page.mouse.click(x + 90, y + 60)
        expect(page.locator("#details-fields")).to_contain_text("39.01000, -120.98000")

        with page.expect_download() as download:
            page.get_by_role("link", name="GeoJSON").click()
        assert len(json.loads(download.value.path().read_text())["features"]) == 1000


def test_search_compares_numbers_and_finds_states(browser, tmp_path):
    views = [
        create_view(0, "base"),
        create_view(1, "crew01-7", channels=("#all", "#div-a", "#crew-01")),
        create_view(2, "crew10-1", channels=("#all", "#div-b", "#crew-10"), state="gone"),
        create_view(3, "crew07-1", channels=("#all", "#crew-07"), status="need water"),
        create_view(4, "Núñez", channels=("#all", "#crew-07"), last_heard_s=700),
        create_view(5, "truck-007", kind="vehicle"),
        create_view(6, "truck-070", kind="vehicle", state="gone"),
    ]
    with StubNode(tmp_path, views), open_node_page(browser, tmp_path, "base") as page:
        for query, expected_names in {
            "crew 1": ["crew01-7"],
            "crew 7": ["crew07-1", "Núñez"],
            "crew10": ["crew10-1"],
            "truck 7": ["truck-007"],
            "vehicle 7": ["truck-007"],
            "gone": ["crew10-1", "truck-070"],
            "gone truck": ["truck-070"],
            "overdue": ["Núñez"],
            "div a": ["crew01-7"],
            "nunez": ["Núñez"],
            "wat": ["crew07-1"],
            "crew 2": [],
        }.items():
            page.get_by_label("Search radios").fill(query)
            expect(get_listed_names(page)).to_have_text(expected_names)


def test_cut_off_node_shows_banner_until_partition_heals(browser, tmp_path):
    with LiveMesh(tmp_path) as mesh, open_node_page(browser, mesh.data_directory, "ana") as page:
        expect(page.locator("#summary")).to_contain_text("4 in contact")
        mesh.run_drill("partition", "ana")
        expect(page.locator("#connection-banner")).to_contain_text("Cut off: your radio has heard")
        expect(page.locator("#summary")).to_contain_text(re.compile("0 in contact.*4 unknown"))
        mesh.run_drill("heal")
        expect(page.locator("#connection-banner")).to_be_hidden()
        expect(page.locator("#summary")).to_contain_text("4 in contact")


def test_phone_shows_card_marker_and_banner_together(browser, tmp_path):
    views = [create_view(i, f"radio-{i}", position=(39 + i / 100, -121)) for i in range(60)]
    phone = {"viewport": {"width": 390, "height": 720}, "has_touch": True, "is_mobile": True}
    with (
        StubNode(tmp_path, views) as node,
        open_node_page(browser, tmp_path, "radio-0", **phone) as page,
    ):
        for index in range(20):
            node.deliver_message(1, "#all", f"message {index}")
        expect(page.get_by_role("button", name="Messages 20")).to_be_in_viewport(ratio=1)
        node.stop()
        banner = page.locator("#connection-banner")
        page.get_by_role("button", name="60 unknown").tap()
        page.get_by_role("button", name="radio-55").scroll_into_view_if_needed()
        expect(banner).to_be_in_viewport(ratio=1)
        page.get_by_role("button", name="radio-55").tap()
        expect(page.locator("#details")).to_be_in_viewport(ratio=0.99)
        expect(banner).to_be_in_viewport(ratio=1)
        # `tap` aims at the centre, and fails if another element covers it.
        page.locator("#map").tap()
        expect(page.locator("#details-name")).to_have_text("radio-55")
        page.get_by_role("button", name="Close").tap()
        expect(page.locator("#legend")).to_be_visible()
        page.locator("#map").tap()
        page.get_by_role("button", name="Message this radio").tap()
        expect(page.get_by_role("button", name="Send to radio-55")).to_be_in_viewport(ratio=1)

        page.get_by_label("Show messages").select_option("All messages")
        send_page_message(page, "#all", "draft")
        for locator in (page.locator("#unconfirmed-list"), page.get_by_text("message 19"), banner):
            expect(locator).to_be_in_viewport(ratio=1)
        assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_page_of_other_origin_cannot_read_or_send(browser, stub_node, tmp_path):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with (
        run_gateway("web", stub_node.data_directory, "base") as gateway,
        http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as other_server,
        browser.new_page() as page,
    ):
        threading.Thread(target=other_server.serve_forever, args=(0.01,), daemon=True).start()
        page.goto(f"http://127.0.0.1:{other_server.server_port}/")
        outcomes = page.evaluate(
            """async (url) => {
                const body = JSON.stringify({ recipient: "#all", text: "from another origin" });
                const headers = { "Content-Type": "application/json" };
                const results = await Promise.allSettled([
                    fetch(`${url}api/radios`),
                    fetch(`${url}api/messages`, { method: "POST", body, headers }),
                    fetch(`${url}api/messages`, { method: "POST", body, mode: "no-cors" }),
                ]);
                return results.map((result) => result.status);
            }""",
            gateway.address,
        )
        other_server.shutdown()
    assert outcomes == ["rejected"] * 3
    assert stub_node.sent_messages == []


def test_page_follows_live_node_across_kill(browser, tmp_path):
    with LiveMesh(tmp_path) as mesh, open_node_page(browser, mesh.data_directory, "ana") as page:
        rows = page.locator("#message-list li")
        send_page_message(page, "nobody", "refused")
        expect(page.locator("#unconfirmed-list")).to_contain_text(
            re.compile("Not sent, .*unknown node 'nobody'")
        )
        send_page_message(page, "ben", "before the kill")
        expect(rows).to_have_text([re.compile("before the kill✓ Delivered")])

        mesh.run_drill("kill", "ana")
        expect(page.locator("#connection-banner")).to_be_visible()
        mesh.run_drill("start", "ana")
        expect(page.locator("#connection-banner")).to_be_hidden()
        with mesh.connect("ben") as ben:
            ben.send_message("ana", "after the kill")
        expect(rows.locator("p")).to_have_text(["before the kill", "after the kill"])
        expect(page.locator("#summary")).to_contain_text("4 in contact")


def download_export(page, format_name):
    with page.expect_download() as download:
        page.get_by_role("link", name=format_name).click()
    return download.value.path().read_text()


def expect_states(page, expected_states):
    """Compare the page and both of its exports with `expected_states`, by address."""
    labels = {"alive": "in contact", "catching_up": "catching up", "gone": "gone silent"}
    for state in set(expected_states):
        text = f"{expected_states.count(state)} {labels.get(state, state)}"
        expect(
            page.locator("#summary").get_by_role("button", name=text, exact=True)
        ).to_be_visible()
    features = json.loads(download_export(page, "GeoJSON"))["features"]
    assert [feature["properties"]["state"] for feature in features] == expected_states
    waypoints = gpxpy.parse(download_export(page, "GPX")).waypoints
    assert [each.description.split()[1].rstrip(";") for each in waypoints] == expected_states


def test_exports_have_the_states_of_the_page(browser, tmp_path):
    views = [
        create_view(0, "base"),
        create_view(1, "ana"),
        create_view(2, "ben", last_heard_s=320),
        create_view(3, "cho", last_heard_s=660),
        create_view(4, "dan", state="catching_up", last_heard_s=660),
        create_view(5, "eve", state="catching_up", last_heard_s=None),
        create_view(6, "fay", state="gone", last_heard_s=960),
    ]
    other_states = ["overdue", "overdue", "catching_up", "gone"]
    with StubNode(tmp_path, views) as node, open_node_page(browser, tmp_path, "base") as page:
        expect_states(page, ["alive", "alive", "alive", *other_states])
        page.get_by_label("Overdue when not heard for").select_option("5 min")
        page.reload()
        expect_states(page, ["alive", "alive", "overdue", *other_states])
        node.stop()
        expect_states(page, ["unknown", "unknown", "overdue", *other_states])


@pytest.mark.parametrize("heard_count", [1, 4])
def test_node_that_is_cut_off_with_neighbours_shows_banner(browser, tmp_path, heard_count):
    views = [
        create_view(index, f"radio-{index}", last_heard_s=5 if index <= heard_count else 300)
        for index in range(20)
    ]
    with StubNode(tmp_path, views) as node, open_node_page(browser, tmp_path, "radio-0") as page:
        banner = page.locator("#connection-banner")
        expect(banner).to_contain_text(f"yours has heard {heard_count} of 19 in the last 3 min")
        expect_states(page, ["alive"] * (heard_count + 1) + ["unknown"] * (19 - heard_count))
        for view in views:
            node.set_view(replace(view, last_heard_s=5))
        expect(banner).to_be_hidden()
