"""One draft belongs to one conversation, and only the user changes its recipient."""

import json

import pytest
from playwright.sync_api import expect

from tests.gateways.test_web_messages import (
    expect_draft,
    expect_empty_outbox,
    expect_texts,
    list_sent_messages,
    open_conversation,
    open_second_tab,
)
from tests.support.gateways import open_node_page, send_page_message
from tests.support.live_mesh import LiveMesh, wait_until, write_test_scenario


@pytest.fixture
def page(browser, stub_node):
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        yield page


def type_text(page, text):
    page.locator("#text").focus()
    page.keyboard.type(text)


def hold_send_requests(page):
    routes = []
    page.route("**/api/messages", lambda route: routes.append(route))
    return lambda: wait_until(lambda: page.title() and routes).pop()


@pytest.mark.parametrize("conversation_id", ["direct", "all", "notices"])
def test_list_of_several_senders_has_no_default_recipient(page, stub_node, conversation_id):
    stub_node.deliver_message(1, "base", "may we take a break?")
    stub_node.deliver_message(2, "base", "may we drive into the burn?")
    expect(page.locator("#message-list li")).to_have_count(2)
    open_conversation(page, conversation_id)
    type_text(page, "Yes, go ahead\n")
    expect_draft(page, "", "Yes, go ahead")
    page.locator("#recipient").fill("ana")
    page.get_by_role("button", name="Send to ana").click()
    expect_draft(page, "", "")
    expect_empty_outbox(page)
    assert list_sent_messages(stub_node) == [("ana", "Yes, go ahead")]


def test_reply_goes_to_the_sender_of_its_message(page, stub_node):
    stub_node.deliver_message(1, "base", "where to?")
    stub_node.deliver_message(2, "base", "may we leave?")
    page.locator("#recipient").fill("#all")
    type_text(page, "weather update")
    page.get_by_role("button", name="Reply").first.click()
    page.keyboard.type("to the ridge")
    page.reload()
    page.get_by_role("button", name="Send to ana").click()
    expect_texts(page, ["where to?", "to the ridge"])
    assert list_sent_messages(stub_node) == [("ana", "to the ridge")]
    open_conversation(page, "all")
    expect_draft(page, "#all", "weather update")


@pytest.mark.parametrize("channel", ["#crew-07", "#command"])
def test_message_after_a_readdressed_one_waits_for_its_recipient(page, stub_node, channel):
    open_conversation(page, channel)
    page.locator("#recipient").fill("ana")
    expect(page.locator("#recipient-warning")).to_contain_text(f"to ana, not to {channel}")
    type_text(page, "call me\neveryone out\n")
    expect_empty_outbox(page)
    expect_draft(page, "", "everyone out")
    assert list_sent_messages(stub_node) == [("ana", "call me")]
    page.locator("#recipient").fill(channel)
    type_text(page, "\nnow\n")
    expect_empty_outbox(page)
    assert list_sent_messages(stub_node)[1:] == [(channel, "everyone out"), (channel, "now")]
    expect(page.get_by_label("Show messages")).to_have_value(channel)


@pytest.mark.parametrize("recipient", ["", "#comand", "ben"])
def test_draft_stays_in_its_conversation(page, stub_node, recipient):
    page.locator("#recipient").fill(recipient)
    type_text(page, "pull back")
    stub_node.deliver_message(1, "base", "where to?")
    expect_texts(page, ["where to?"])
    expect_draft(page, recipient, "pull back")
    for conversation_id, expected in ("#command", "#command"), ("direct", ""), ("@ana", "ana"):
        open_conversation(page, conversation_id)
        expect_draft(page, expected, "")
    page.reload()
    page.get_by_label("Show messages").select_option(label="All messages · draft")
    expect_draft(page, recipient, "pull back")


def test_slow_send_changes_neither_the_form_nor_the_conversation(page, stub_node):
    take_route = hold_send_requests(page)
    open_conversation(page, "#command")
    type_text(page, "first\nsecond\nthi")
    expect(page.locator("#unconfirmed-list li")).to_have_text(
        ["Sending to #commandfirst", "Sending to #commandsecond"]
    )
    take_route().continue_()
    expect_texts(page, ["first"])
    page.keyboard.type("rd")
    expect_draft(page, "#command", "third")
    open_conversation(page, "#all")
    type_text(page, "fourth")
    take_route().continue_()
    expect_empty_outbox(page)
    expect(page.get_by_label("Show messages")).to_have_value("#all")
    expect_draft(page, "#all", "fourth")
    assert list_sent_messages(stub_node) == [("#command", "first"), ("#command", "second")]


def test_refused_message_returns_to_its_conversation_only_on_request(page):
    take_route = hold_send_requests(page)
    send_page_message(page, "ben", "pull back")
    type_text(page, "next")
    open_conversation(page, "#command")
    take_route().fulfill(status=400, body="the ring is full")
    row = page.locator("#unconfirmed-list li")
    expect(row).to_contain_text("Not sent, to benpull backthe ring is full")
    expect_draft(page, "#command", "")
    expect(row.get_by_role("button", name="Edit")).to_be_disabled()
    open_conversation(page, "all")
    page.locator("#text").clear()
    open_conversation(page, "#command")
    row.get_by_role("button", name="Edit").click()
    expect(page.get_by_label("Show messages")).to_have_value("all")
    expect_draft(page, "ben", "pull back")
    expect_empty_outbox(page)


def test_draft_that_another_tab_has_sent_is_not_offered_again(page):
    open_conversation(page, "#command")
    type_text(page, "pull back")
    tab = open_second_tab(page)
    expect_draft(tab, "#command", "pull back")
    tab.get_by_role("button", name="Send to #command").click()
    expect_draft(page, "#command", "")


def test_drafts_of_a_released_page_are_listed(page):
    values = {
        "draft": {"recipient": "", "text": "pull back"},
        "other-drafts": [{"recipient": "ben", "text": "hold"}],
    }
    for name, value in values.items():
        key = f"cellmesh/1/stub-base/base/{name}"
        page.evaluate("(item) => localStorage.setItem(...item)", [key, json.dumps(value)])
    page.reload()
    rows = page.locator("#unconfirmed-list li")
    expect(rows).to_contain_text(["to no recipientpull back", "to benhold"])
    rows.last.get_by_role("button", name="Edit").click()
    page.reload()
    expect_draft(page, "ben", "hold")
    expect(rows).to_have_count(1)


def test_arrow_keys_in_the_menu_mark_nothing_as_read(page, stub_node):
    stub_node.deliver_message(1, "base", "MAYDAY")
    expect_texts(page, ["MAYDAY"])
    menu = page.get_by_label("Show messages")
    menu.focus()
    for expected in ("direct", "notices", "orders", "@ana", "#all"):
        page.keyboard.press("ArrowDown")
        expect(menu).to_have_value(expected)
    assert page.title() == "(1, 1 direct) base · cellmesh"


def test_name_of_a_crew_suggests_its_channel(browser, tmp_path):
    nodes = "name,kind,latitude,longitude,channels\n" + "".join(
        f"{name},handheld,39.37,-121.02,{channel}\n"
        for name, channel in (("base", "#all"), ("crew01-9", "#crew-01"), ("crew10-1", "#crew-10"))
    )
    scenario = write_test_scenario(tmp_path / "scenario", nodes=nodes)
    with (
        LiveMesh(tmp_path, scenario) as mesh,
        open_node_page(browser, mesh.data_directory, "base") as page,
    ):
        for name in ("crew 1", "crew-01", "Crew01"):
            send_page_message(page, name, "report in")
            row = page.locator("#unconfirmed-list li", has_text=f"Not sent, to {name}")
            expect(row).to_contain_text("did you mean '#crew-01'?")
