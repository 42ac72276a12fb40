"""The page's Retry after a restore of the data directory that keeps the node's `inbox_id`."""

import re
import shutil
import tarfile

from playwright.sync_api import expect

from tests.compatibility.test_stored_data import ARCHIVE_PATHS
from tests.support.gateways import open_node_page, send_page_message
from tests.support.live_mesh import LiveMesh

POLL_PATTERN = re.compile(r"/api/messages\?")


def extract_release(directory):
    (path,) = [each for each in ARCHIVE_PATHS if each.name == "7be78c5.tar.xz"]
    with tarfile.open(path) as archive:
        archive.extractall(directory, filter="data")


def send_without_response(page, text):
    def drop_response(route):
        route.fetch()
        route.abort()

    with page.expect_response(POLL_PATTERN):
        pass
    with page.expect_event("requestfailed"):
        page.route(POLL_PATTERN, lambda route: route.abort())
    page.route("**/api/messages", drop_response, times=1)
    send_page_message(page, "ben", text)
    expect(page.locator("#unconfirmed-list")).to_contain_text("A retry never sends it twice")


def list_sent_texts(mesh):
    with mesh.connect("ana") as ana:
        return [message.text for message in ana.list_sent_messages()]


def test_retry_after_a_restore_that_keeps_the_inbox_id_needs_the_warning(browser, tmp_path):
    def hide_entries(route):
        route.fulfill(json=route.fetch().json() | {"entries": []})

    extract_release(tmp_path)
    with (
        LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh,
        open_node_page(browser, mesh.data_directory, "ana") as page,
    ):
        send_without_response(page, "pull back")
        assert "pull back" in list_sent_texts(mesh)
        mesh.stop()
        shutil.rmtree(mesh.data_directory)
        extract_release(tmp_path)
        mesh.start()
        page.get_by_role("button", name="Retry").click()
        expect(page.locator("#unconfirmed-list")).to_contain_text("disk was replaced")
        assert "pull back" not in list_sent_texts(mesh)
        page.route(POLL_PATTERN, hide_entries)  # As if the gateway had restarted too.
        expect(page.locator("#unconfirmed-list")).to_contain_text("a retry may send it twice")
        page.get_by_role("button", name="Retry").click()
        expect(page.locator("#unconfirmed-list li")).to_have_count(0)
        assert "pull back" in list_sent_texts(mesh)
        page.unroute_all(behavior="ignoreErrors")


def test_retry_after_a_restart_has_no_warning(browser, tmp_path):
    with LiveMesh(tmp_path) as mesh, open_node_page(browser, mesh.data_directory, "ana") as page:
        expect(page.locator("#message-list-empty")).to_have_text("No messages yet.")
        mesh.run_drill("kill", "ana")
        send_page_message(page, "ben", "pull back")
        expect(page.locator("#unconfirmed-list")).to_contain_text("A retry never sends it twice")
        mesh.run_drill("start", "ana")
        with mesh.connect("ana") as ana:
            ana.send_message("ben", "after the restart")
        expect(page.locator("#message-list")).to_contain_text("after the restart")
        expect(page.locator("#unconfirmed-list")).to_contain_text("A retry never sends it twice")
        page.get_by_role("button", name="Retry").click()
        expect(page.locator("#unconfirmed-list li")).to_have_count(0)
        assert list_sent_texts(mesh) == ["after the restart", "pull back"]
