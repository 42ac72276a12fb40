"""The page's messages in a real browser: unread marks, conversations, drafts and retries."""

import contextlib
import re
import time

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client import NodeClient
from tests.support.browser import open_page
from tests.support.gateways import get_json, open_node_page, run_gateway, send_page_message
from tests.support.live_mesh import LiveMesh
from tests.support.stub_node import StubNode, create_view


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


def expect_empty_outbox(page):
    expect(page.locator("#unconfirmed-list li")).to_have_count(0)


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


def test_other_crew_has_warning_and_shows_its_members_answers(page, stub_node):
    open_conversation(page, "#crew-07")
    expect(page.locator("#recipient-warning")).to_contain_text("you will not get the answers")
    send_page_message(page, "#crew-07", "report in")
    expect_texts(page, ["report in"])
    stub_node.deliver_message(2, "base", "not in the crew")
    stub_node.deliver_message(1, "base", "all accounted for")
    expect_texts(page, ["report in", "all accounted for"])
    page.locator("#recipient").fill("#command")
    expect(page.locator("#recipient-warning")).not_to_contain_text("the answers")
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
        expect(page.locator("#unconfirmed-list")).to_contain_text("Not confirmed")
        mesh.run_drill("kill", "ana")
        mesh.run_drill("start", "ana")
        page.reload()
        page.get_by_role("button", name="Retry").click()
        expect_empty_outbox(page)
        with mesh.connect("ana") as node:
            assert [message.text for message in node.list_sent_messages()] == ["pull back"]
            send_page_message(page, "ben", "pull back")  # A deliberate repetition.
            # Playwright holds intercepted requests until the test is in one of its calls.
            expect_empty_outbox(page)
            assert len(node.list_sent_messages()) == 2

        # With polling, the page learns of the stored message without a retry.
        page.unroute_all()
        page.route("**/api/messages", drop_response)
        with page.expect_event("requestfailed", lambda request: request.method == "POST"):
            send_page_message(page, "ben", "hold")
        expect_texts(page, ["pull back", "pull back", "hold"])
        expect_empty_outbox(page)


def list_sent_messages(node):
    return [(message.recipient, message.text) for message in node.sent_messages]


def send_unconfirmed_message(page, stub_node, recipient, text):
    stub_node.stop()
    send_page_message(page, recipient, text)
    expect(page.locator("#unconfirmed-list")).to_contain_text("Not confirmed")


def open_second_tab(page):
    tab = page.context.new_page()
    tab.goto(page.url)
    expect(tab.locator("#node-name")).to_have_text("base")
    return tab


def test_unconfirmed_message_stays_listed_until_it_is_sent_or_discarded(page, stub_node):
    send_unconfirmed_message(page, stub_node, "ben", "pull back")
    open_conversation(page, "#command")
    send_page_message(page, "ana", "hold")
    expect(page.get_by_text("Not confirmed, to ana")).to_be_visible()
    open_conversation(page, "#all")
    page.reload()
    rows = page.locator("#unconfirmed-list li")
    expect(rows).to_contain_text(["Not confirmed, to benpull back", "Not confirmed, to anahold"])
    with page.expect_response(lambda response: response.status == 503):
        rows.first.get_by_role("button", name="Retry").click()
    expect(rows.first).to_contain_text("Not confirmed")
    stub_node.start()
    rows.last.get_by_role("button", name="Discard").click()
    rows.get_by_role("button", name="Retry").click()
    expect(rows).to_have_count(0)
    assert list_sent_messages(stub_node) == [("ben", "pull back")]


def test_unconfirmed_message_that_is_typed_again_keeps_its_key(page, stub_node):
    page.route(re.compile(r"/api/messages\?"), lambda route: route.abort())
    page.route("**/api/messages", lambda route: route.abort(), times=1)
    with page.expect_request("**/api/messages") as first_request:
        send_page_message(page, "ben", "pull back")
    expect(page.locator("#unconfirmed-list")).to_contain_text("Not confirmed, to benpull back")
    with page.expect_request("**/api/messages") as second_request:
        send_page_message(page, "BEN", "pull back ")
    for field in ("recipient", "text", "idempotency_key"):
        assert (
            second_request.value.post_data_json[field] == first_request.value.post_data_json[field]
        )
    expect_empty_outbox(page)


def test_tabs_keep_their_own_drafts_and_share_unconfirmed_messages(page, stub_node):
    tab = open_second_tab(page)
    open_conversation(page, "#command")
    page.locator("#text").fill("first tab")
    open_conversation(tab, "#all")
    tab.locator("#text").fill("second tab")
    page.reload()
    expect_draft(page, "#command", "first tab")
    expect(page.get_by_label("Show messages")).to_have_value("#command")

    send_unconfirmed_message(page, stub_node, "ben", "pull back")
    page.route(re.compile(r"/api/messages\?"), lambda route: route.abort())
    stub_node.start()
    tab.locator("#unconfirmed-list").get_by_role("button", name="Retry").click()
    expect(tab.locator("#unconfirmed-list li")).to_have_count(0)
    page.reload()
    expect_draft(page, "#command", "")
    expect_empty_outbox(page)
    assert list_sent_messages(stub_node) == [("ben", "pull back")]


def test_keyboard_scrolling_marks_messages_read(page, stub_node):
    open_conversation(page, "#all")
    for index in range(30):
        stub_node.deliver_message(2, "#all", f"report {index}")
    rows = page.locator("#message-list li")
    expect(rows).to_have_count(30)
    page.locator("#message-scroll").focus()
    page.keyboard.press("Home")
    expect(rows.first).not_to_contain_text("Unread")
    expect(page).to_have_title(re.compile(r"\(\d+\) base"))


def test_page_does_not_claim_an_empty_inbox_while_node_is_down(browser, stub_node):
    stub_node.stop()
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#message-list-empty")).to_contain_text("Waiting for your radio")
        stub_node.start()
        expect(page.locator("#message-list-empty")).to_have_text("No messages yet.")


def test_open_page_marks_a_message_that_was_lost_while_no_gateway_ran(browser, stub_node):
    with contextlib.ExitStack() as stack:
        with run_gateway("web", stub_node.data_directory, "base") as gateway:
            page = stack.enter_context(open_page(browser, gateway.address))
            expect(page.locator("#node-name")).to_have_text("base")
            send_page_message(page, "ben", "pull back")
            expect(page.locator("#message-list li")).to_contain_text("Pending")
        stub_node.sent_messages.clear()
        with run_gateway("web", stub_node.data_directory, "base", "--port", str(gateway.port)):
            expect(page.locator("#message-list li")).to_contain_text("Lost from your radio")
            expect(page.get_by_role("button", name="Notices 1")).to_be_visible()


@pytest.mark.parametrize("is_gateway_restarted", [False, True])
@pytest.mark.parametrize(
    ("recipient", "state", "label"),
    [("ben", "delivered", "✓ Delivered"), ("#all", "acknowledged", "another radio has it")],
    ids=["direct", "channel"],
)
def test_delivered_message_that_the_node_lacks_is_marked(
    browser, stub_node, is_gateway_restarted, recipient, state, label
):
    with contextlib.ExitStack() as gateways:
        gateway = gateways.enter_context(run_gateway("web", stub_node.data_directory, "base"))
        with open_page(browser, gateway.address) as page:
            row = page.locator("#message-list li")
            expect(page.locator("#node-name")).to_have_text("base")
            send_page_message(page, recipient, "pull back")
            expect(row).to_contain_text("Pending")
            stub_node.set_message_state(0, state)
            expect(row).to_contain_text(label)
            if is_gateway_restarted:
                gateways.close()
            stub_node.stop()
            stub_node.sent_messages.clear()
            stub_node.start()
            if is_gateway_restarted:
                arguments = ("base", "--port", str(gateway.port))
                gateways.enter_context(run_gateway("web", stub_node.data_directory, *arguments))
            expect(row).to_contain_text("a restore may have erased it")


def test_open_page_neither_shows_nor_uses_another_radio_on_its_port(browser, stub_node, tmp_path):
    views = [create_view(0, "cho"), create_view(1, "ana")]
    with contextlib.ExitStack() as stack, StubNode(tmp_path / "other", views) as other_node:
        other_node.deliver_message(1, "cho", "for cho")
        stub_node.deliver_message(1, "base", "for base")
        with run_gateway("web", stub_node.data_directory, "base") as gateway:
            page = stack.enter_context(open_page(browser, gateway.address))
            expect_texts(page, ["for base"])
        with run_gateway("web", other_node.data_directory, "cho", "--port", str(gateway.port)):
            expect(page.locator("#connection-banner")).to_contain_text("now serves 'cho'")
            send_page_message(page, "ana", "pull back")
            expect(page.locator("#unconfirmed-list")).to_contain_text("Not sent")
            expect_texts(page, ["for base"])
            assert other_node.sent_messages == []
            page.reload()
            expect_texts(page, ["for cho"])


def test_order_survives_a_clock_step_and_a_replaced_disk(page, stub_node):
    stub_node.deliver_message(1, "#all", "hold the ridge")
    first = stub_node.inbox[0]
    second = replace(first, cursor=2, message_id="second", text="cancel that", received_at=1000)
    stub_node.inbox.append(second)
    stub_node.publish_change("inbox", second)
    expect_texts(page, ["hold the ridge", "cancel that"])
    stub_node.deliver_message(1, "base", "evacuate")
    expect_texts(page, ["hold the ridge", "cancel that", "evacuate"])

    stub_node.stop()
    stub_node.inbox, stub_node.inbox_id = [replace(first, received_at=time.time())], "second-disk"
    stub_node.deliver_message(2, "#all", "copy")
    stub_node.start()
    for _ in range(2):
        expect_texts(page, ["hold the ridge", "cancel that", "evacuate", "copy"])
        page.reload()


def test_retry_after_a_wipe_needs_the_warning_that_it_may_repeat(page, stub_node):
    expect(page.locator("#message-list-empty")).to_have_text("No messages yet.")
    send_unconfirmed_message(page, stub_node, "ben", "pull back")
    with page.expect_event("requestfailed"):
        page.route(re.compile(r"/api/messages\?"), lambda route: route.abort())
    stub_node.inbox_id = "second-disk"
    stub_node.start()
    page.get_by_role("button", name="Retry").click()
    expect(page.locator("#unconfirmed-list")).to_contain_text("disk was replaced")
    assert stub_node.sent_messages == []
    page.unroute_all()
    expect(page.locator("#unconfirmed-list")).to_contain_text("a retry may send it twice")
    open_conversation(page, "#all")
    expect(page.locator("#unconfirmed-list")).to_contain_text("a retry may send it twice")
    page.get_by_role("button", name="Retry").click()
    expect_empty_outbox(page)
    assert list_sent_messages(stub_node) == [("ben", "pull back")]


def test_wipe_is_noticed_for_a_message_from_before_the_node_was_reached(browser, stub_node):
    def drop_response(route):
        if route.request.method == "POST":
            route.fetch()
        route.abort()

    stub_node.stop()
    with (
        run_gateway("web", stub_node.data_directory, "base") as gateway,
        open_page(browser, gateway.address) as page,
    ):
        expect(page.locator("#node-name")).to_have_text("base")
        send_unconfirmed_message(page, stub_node, "ben", "pull back")
        with page.expect_event("requestfailed"):
            page.route(re.compile("/api/messages"), drop_response)
        stub_node.start()
        page.get_by_role("button", name="Retry").click()
        expect(page.locator("#unconfirmed-list")).to_contain_text("the gateway does not respond")
        assert list_sent_messages(stub_node) == [("ben", "pull back")]
        wiped = get_json(gateway, "/api/messages") | {"inbox_id": "second-disk", "entries": []}
        page.route(re.compile("/api/messages"), lambda route: route.fulfill(json=wiped))
        expect(page.locator("#unconfirmed-list")).to_contain_text("a retry may send it twice")


def test_restored_messages_precede_those_of_the_replaced_disk(page, stub_node):
    with NodeClient(stub_node.data_directory, "base") as node:
        sent = node.send_message("ben", "road closed")
    stub_node.deliver_message(2, "base", "turning back")
    expect_texts(page, ["road closed", "turning back"])
    stub_node.stop()
    stub_node.sent_messages[:] = [
        replace(sent, message_id="order", text="road open", sent_at=sent.sent_at - 60)
    ]
    fields = {"message_id": "answer", "text": "on our way", "received_at": sent.sent_at - 30}
    stub_node.inbox, stub_node.inbox_id = [replace(stub_node.inbox[0], **fields)], "backup"
    stub_node.start()
    expect_texts(page, ["road open", "on our way", "road closed", "turning back"])


def test_message_gets_its_date_once_the_day_is_over(page, stub_node):
    stub_node.deliver_message(1, "base", "evacuate")
    expect_texts(page, ["evacuate"])
    page.clock.set_system_time(time.time() + 24 * 3600)
    expect(page.locator("#message-list time")).to_contain_text(re.compile(r"\d{4}"))


def test_history_loads_in_bounded_responses_and_a_failure_is_shown(page, stub_node):
    def limit_response(route):
        response = route.fetch()
        if len(response.body()) > max_size_bytes:
            route.abort()
        else:
            route.fulfill(response=response)

    max_size_bytes = 0
    page.route(re.compile(r"/api/messages\?"), limit_response)
    expect(page.get_by_text("newer ones may be missing")).to_be_in_viewport()
    for index in range(400):
        stub_node.deliver_message(2, "#all", f"report {index}")
    stub_node.deliver_message(1, "base", "mayday")
    max_size_bytes = 50_000
    expect(page.get_by_text("mayday")).to_be_visible()
    expect(page.get_by_text("newer ones may be missing")).to_be_hidden()
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("state", ["acknowledged", "delivered"])
def test_restore_does_not_take_the_state_of_a_message_back(page, stub_node, state):
    with NodeClient(stub_node.data_directory, "base") as node:
        pending = node.send_message("ben", "evacuate")
    stub_node.set_message_state(0, state)
    expect(page.locator("#message-list")).to_contain_text(state.title())
    stub_node.stop()
    stub_node.sent_messages[0] = pending
    stub_node.start()
    expect(page.locator("#message-list")).to_contain_text(f"Was {state}")
    stub_node.set_message_state(0, "delivered")
    expect(page.locator("#message-list")).to_contain_text("✓ Delivered")
