"""The page before its scripts have loaded."""

from playwright.sync_api import expect

from tests.support.gateways import open_node_page


def test_form_takes_no_input_until_the_page_has_loaded(browser, stub_node):
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#text")).to_be_enabled()
        page.route("**/main.js", lambda route: route.abort())
        page.reload()
        for selector in ("#recipient", "#text", "#send"):
            assert page.locator(selector).is_disabled()
