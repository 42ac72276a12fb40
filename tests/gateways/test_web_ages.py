"""The ages that the page shows for values from the log of an earlier gateway."""

import re

import pytest
from playwright.sync_api import expect

from cellmesh.gateways.web.sightings import SightingLog
from tests.gateways.test_web_server import simulate_reboot
from tests.support.gateways import open_node_page
from tests.support.stub_node import create_view, remove_cells


@pytest.mark.parametrize(
    ("speed", "has_rebooted", "expected_pattern"),
    [
        (20, False, r"Heard 1 h \d+ min ago · fix 2 h"),
        (1, True, r"Heard at least 1 h \d+ min ago · fix at least 2 h"),
    ],
    ids=["lower speed", "reboot"],
)
def test_logged_ages_are_not_understated(
    browser, stub_node, tmp_path, monkeypatch, speed, has_rebooted, expected_pattern
):
    if has_rebooted:
        simulate_reboot(monkeypatch, tmp_path)
    view = create_view(1, "ana", fix_age_s=7200, last_heard_s=3600)
    SightingLog(stub_node.data_directory / "gateways" / "page-0.sqlite").record_views([view], speed)
    stub_node.set_view(remove_cells(view, "gone", None))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        row = page.locator("#radio-list li", has_text="ana")
        expect(row).to_contain_text(re.compile(expected_pattern))


def test_only_a_minimum_age_is_rounded_down(browser, stub_node):
    script = """async (cases) => {
        const path = new URL("format.js", document.querySelector("script[type=module]").src);
        const { formatHeardAge } = await import(path);
        return cases.map(([heardAgeS, is_heard_age_minimum]) =>
            formatHeardAge({ heardAgeS, is_heard_age_minimum }));
    }"""
    cases = [
        (4.2, False, "5 s ago"),
        (59.5, False, "1 min ago"),
        (111, False, "2 min ago"),
        (3599, False, "1 h 0 min ago"),
        (71 * 3600, False, "3 days ago"),
        (111, True, "at least 1 min ago"),
        (71 * 3600, True, "at least 2 days ago"),
    ]
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        assert page.evaluate(script, cases) == [expected for *_, expected in cases]
