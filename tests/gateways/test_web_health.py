"""The measured cycle, the overdue thresholds, and the figures on the page and at /metrics."""

import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

from cellmesh.client.model import NodeInfo
from cellmesh.gateways.web.health import HealthMonitor
from cellmesh.gateways.web.radio_record import Sighting
from tests.support.browser import open_page
from tests.support.gateways import run_gateway, send_page_message, send_request

START_TIME = 1e9


def create_info(time_s):
    identity = (1, 0, "base", "handheld", (), "cells")
    return NodeInfo(
        *(*identity, 1, time_s, "", 0, 0, {}),
        received_airtime_s=0.3 * min(time_s, 1000),
        transmitted_airtime_s=0.01 * time_s,
    )


def measure_health(duration_s, periods_s, silent_addresses=(), silence_start_s=900):
    """The radio at address N is heard each `periods_s[N - 1]`. The first is a repeater."""
    monitor = HealthMonitor(create_info(0))
    for time_s in range(10, duration_s + 1, 10):
        sightings = []
        for address, period_s in enumerate(periods_s, 1):
            end_s = min(time_s, silence_start_s) if address in silent_addresses else time_s
            heard_at = START_TIME + end_s // period_s * period_s
            kind = "repeater" if address == 1 else "handheld"
            sightings.append(Sighting(address, str(address), kind, (), "alive", heard_at))
        health = monitor.measure_health(create_info(time_s), START_TIME + time_s, sightings, [])
    return health


@pytest.mark.parametrize(("period_s", "expected_threshold_s"), [(30, 120), (200, 300), (500, 600)])
def test_threshold_follows_the_cycle_and_not_the_neighbours(period_s, expected_threshold_s):
    health = measure_health(1200, [100, *[10] * 5, *[period_s] * 5])
    assert (health.radios.cycle_s, health.repeaters.cycle_s) == (period_s, 100)
    assert health.radios.overdue_threshold_s == expected_threshold_s
    assert health.repeaters.overdue_threshold_s == 180


def test_threshold_is_the_maximum_until_a_long_silence_could_have_ended():
    assert measure_health(590, [10, 10, 580]).radios.overdue_threshold_s == 600


def test_silent_radios_raise_the_map_age_and_not_the_threshold():
    health = measure_health(1500, [100] * 10, silent_addresses=range(1, 9))
    assert (health.radios.overdue_threshold_s, health.repeaters.overdue_threshold_s) == (180, 180)
    assert health.median_heard_age_s == 600


def test_channel_use_covers_the_last_five_minutes():
    assert measure_health(900, []).channel_use == pytest.approx(0.31)
    assert measure_health(1150, []).channel_use == pytest.approx(0.16)


def test_page_and_metrics_show_the_same_figures(browser, stub_node):
    token = "a-secret-of-20-chars"
    with (
        run_gateway("web", stub_node.data_directory, "base", "--token", token) as gateway,
        open_page(browser, gateway.address) as page,
    ):
        send_page_message(page, "ana", "waits")
        stub_node.deliver_message(1, "#all", "help", urgent=True)
        page.get_by_role("tab", name="Health").click()
        expect(page.locator("#health")).to_contain_text("1 unfinished")
        expect(page.locator("#alarm-banner")).to_be_visible()
        assert send_request(gateway, "/metrics", {"Authorization": "Bearer wrong"})[0] == 403
        _, text, _ = send_request(gateway, "/metrics", {"Authorization": f"Bearer {token}"})
    values = {
        (sample.name.removeprefix("cellmesh_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert (
        values["backlog_messages",] == values["unacknowledged_alarms",] == values["node_up",] == 1
    )
    assert (values["radios", "alive"], values["repeater_battery_ratio", "ridge"]) == (4, 0)
    assert values["repeater_heard_age_seconds", "ridge"] >= 5
    assert ("channel_use_ratio",) not in values
