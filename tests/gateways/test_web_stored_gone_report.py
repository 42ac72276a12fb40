"""Whether the page believes a gone report that its node has loaded from the disk."""

import signal

import pytest

from tests.support.gateways import get_json, read_page_radios, run_gateway
from tests.support.live_mesh import wait_until
from tests.support.stub_node import remove_cells


@pytest.mark.parametrize(
    ("is_report_streamed", "boot_ids", "expected"),
    [
        (True, ("first", "second", "third"), "gone"),
        (False, ("first", "second", "missed", "fourth"), "gone"),
        (False, ("first", "second", "after the restore"), "catching_up"),
        (False, ("first", "after the restore"), "catching_up"),
    ],
)
def test_report_applies_unless_the_gateway_would_have_seen_it(
    stub_node, is_report_streamed, boot_ids, expected
):
    stub_node.boot_ids, view = ("first", "second"), stub_node.views[1]
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        gateway.process.send_signal(signal.SIGSTOP)
        if is_report_streamed:
            stub_node.set_view(remove_cells(view, "gone", 20))
        stub_node.stop()
        stub_node.views[1], stub_node.boot_ids = remove_cells(view, "gone", None), boot_ids
        stub_node.start()
        gateway.process.send_signal(signal.SIGCONT)
        wait_until(lambda: tuple(get_json(gateway, "/api/messages")["boot_ids"]) == boot_ids)
        wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"] is None)
        assert read_page_radios(gateway)["ana"]["state"] == expected


def test_report_without_an_age_applies_if_the_node_made_it_after_its_boot(stub_node):
    """A shutdown notice from the disk of a restarted holder has no age either."""
    stub_node.boot_ids, view = ("first",), stub_node.views[1]
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        stub_node.stop()
        stub_node.views[1] = remove_cells(view, "catching_up", None)
        stub_node.boot_ids = ("first", "second")
        stub_node.start()
        wait_until(lambda: read_page_radios(gateway)["ana"]["state"] == "catching_up")
        wait_until(lambda: len(get_json(gateway, "/api/messages")["boot_ids"]) == 2)
        wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"] is None)
        stub_node.set_view(remove_cells(view, "gone", None))
        wait_until(lambda: read_page_radios(gateway)["ana"]["state"] == "gone")


def test_boot_out_of_contact_does_not_validate_the_report_of_a_later_restore(stub_node):
    stub_node.boot_ids, view = ("first",), stub_node.views[1]
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        for state, boot_ids in ("catching_up", ("first", "second")), ("gone", ("first", "third")):
            stub_node.stop()
            stub_node.views[1], stub_node.boot_ids = remove_cells(view, state, None), boot_ids
            stub_node.start()
            wait_until(
                lambda ids=boot_ids: tuple(get_json(gateway, "/api/messages")["boot_ids"]) == ids
            )
            wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"] is None)
            assert read_page_radios(gateway)["ana"]["state"] == "catching_up"
