"""The page's messages in a real browser: unread marks, conversations, drafts and retries."""

import re
import time

import pytest
from playwright.sync_api import expect

from tests.support.gateways import open_node_page, send_page_message
from tests.support.live_mesh import LiveMesh, wait_until


@pytest.fixture
def page(browser, stub_node):
    options = {"locale": "en-GB", "timezone_id": "UTC"}
    with open_node_page(browser, stub_node.data_directory, "base", **options) as page:
        yield page


def open_conversation(page, conversation_id):
    page.get_by_label("Show messages").select_option(conversation_id)


def expect_texts(page, expected_texts):
    expect(page.locator("#message-list p")).to_have_text(expected_texts)


def expect_draft(page, recipient, text):
    expect(page.locator("#recipient")).to_have_value(recipient)
    expect(page.locator("#text")).to_have_value(text)


def test_direct_message_stays_unread_until_opened(page, stub_node):
    stub_node.deliver_message(1, "base", "need evacuation")
    expect(page.get_by_text("need evacuation")).to_be_in_viewport()
    for index in range(30):
        stub_node.deliver_message(2, "#all", f"report {index}")
    expect(page).to_have_title("(31, 1 direct) base · cellmesh")
    open_conversation(page, "#command")
    stub_node.deliver_message(2, "base", "under another filter")
    buttons = page.locator("#unread-conversations button")
    expect(buttons).to_have_text(["ana 1", "ben 1", "#all 30"])

    buttons.first.click()
    expect_texts(page, ["need evacuation"])
    page.reload()
    expect(buttons).to_have_text(["ben 1", "#all 30"])

    other_tab = page.context.new_page()
    other_tab.goto(page.url)
    expect(other_tab).to_have_title("(31, 1 direct) base · cellmesh")
    buttons.last.click()
    rows = page.locator("#message-list li")
    expect(rows.first).to_be_in_viewport()
    expect(rows.first).not_to_contain_text("Unread")
    expect(rows.last).to_contain_text("Unread")
    page.get_by_role("button", name=re.compile(r"Mark \d+ read")).click()
    expect(other_tab).to_have_title("(1, 1 direct) base · cellmesh")
    buttons.first.click()
    expect(page).to_have_title("base · cellmesh")


def test_reply_goes_to_sender_and_drafts_keep_their_recipients(page, stub_node):
    stub_node.deliver_message(1, "base", "where to?")
    expect_draft(page, "", "")
    page.locator("#recipient").fill("#all")
    page.locator("#text").fill("weather update")
    page.get_by_role("button", name="Reply").click()
    page.keyboard.type("to the ridge")
    page.reload()
    expect_draft(page, "ana", "to the ridge")
    page.get_by_role("button", name="Send to ana").click()
    expect_texts(page, ["where to?", "to the ridge"])
    assert [(m.recipient, m.text) for m in stub_node.sent_messages] == [("ana", "to the ridge")]
    open_conversation(page, "#all")
    expect_draft(page, "#all", "weather update")
    open_conversation(page, "direct")
    expect_draft(page, "ana", "")
    open_conversation(page, "all")
    send_page_message(page, "#all", "radio check")
    expect_draft(page, "", "")


def test_other_crew_has_warning_and_shows_its_members_answers(page, stub_node):
    open_conversation(page, "#crew-07")
    expect(page.locator("#recipient-warning")).to_contain_text("you will not get the answers")
    send_page_message(page, "#crew-07", "report in")
    expect_texts(page, ["report in"])
    stub_node.deliver_message(2, "base", "not in the crew")
    stub_node.deliver_message(1, "base", "all accounted for")
    expect_texts(page, ["report in", "all accounted for"])
    page.locator("#recipient").fill("#command")
    expect(page.locator("#recipient-warning")).to_be_hidden()
    page.locator("#recipient").fill("#CREW-07")
    expect(page.locator("#recipient-warning")).to_be_visible()


def test_search_covers_all_conversations(page, stub_node):
    stub_node.deliver_message(1, "#all", "Crew 1 needs water")
    stub_node.deliver_message(2, "base", "crew 10 has water")
    open_conversation(page, "#command")
    for query, expected_texts in {
        "WATER": ["Crew 1 needs water", "crew 10 has water"],
        "crew 1": ["Crew 1 needs water"],
        "ben water": ["crew 10 has water"],
        "fuel": [],
    }.items():
        page.get_by_label("Search messages").fill(query)
        expect_texts(page, expected_texts)
    expect(page.get_by_text("No message matches the search.")).to_be_visible()


def test_send_times_resets_and_expiry_are_shown(page, stub_node):
    send_page_message(page, "ben", "pull back")
    expect_texts(page, ["pull back"])
    sent_at = time.time() - 240
    stub_node.deliver_message(1, "#all", "road is open", sent_at=sent_at, delay_s=240)
    stub_node.deliver_message(1, "#all", "old", sent_at=None, delay_s=None, is_late=True)
    stub_node.deliver_reset(1)
    stub_node.deliver_gap(1, 1, 2)
    stub_node.set_message_state(0, "acknowledged", is_expired=True)
    clock_time = time.strftime("%H:%M", time.gmtime(sent_at))
    patterns = [
        "pull backUnreadExpired: no receipt",
        f"sent .*{clock_time}road is open.*delayed 4 min",
        "arrived .*late, send time unknown",
        "history of ana was reset",
        "Missed messages from ana",
    ]
    expect(page.locator("#message-list li")).to_have_text(list(map(re.compile, patterns)))
    page.get_by_role("button", name="Notices 3").click()
    expect(page).to_have_title("(2) base · cellmesh")


def test_retry_after_lost_response_and_reload_sends_once(browser, tmp_path):
    def drop_response(route):
        route.fetch()
        route.abort()

    with LiveMesh(tmp_path) as mesh, open_node_page(browser, mesh.data_directory, "ana") as page:
        page.route(re.compile(r"/api/messages\?"), lambda route: route.abort())
        page.route("**/api/messages", drop_response, times=1)
        send_page_message(page, "ben", "pull back")
        expect(page.locator("#send-error")).to_contain_text("Not confirmed")
        mesh.run_drill("kill", "ana")
        mesh.run_drill("start", "ana")
        page.reload()
        page.get_by_role("button", name="Retry to ben").click()
        expect_draft(page, "ben", "")
        with mesh.connect("ana") as node:
            assert [message.text for message in node.list_sent_messages()] == ["pull back"]
            send_page_message(page, "ben", "pull back")  # A deliberate repetition.
            wait_until(lambda: len(node.list_sent_messages()) == 2)

        # With polling, the page learns of the stored message without a retry.
        expect_draft(page, "ben", "")
        page.unroute_all()
        page.route("**/api/messages", drop_response)
        with page.expect_event("requestfailed", lambda request: request.method == "POST"):
            send_page_message(page, "ben", "hold")
        expect_texts(page, ["pull back", "pull back", "hold"])
        expect_draft(page, "ben", "")
        expect(page.locator("#send-error")).to_be_hidden()
