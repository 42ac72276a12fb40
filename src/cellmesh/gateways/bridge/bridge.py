"""The node's side of a gateway to a server."""

import contextlib
import hashlib
import time
from collections.abc import Iterator

from msgspec.structs import replace
from yarl import URL

from cellmesh.client.model import Version
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.dismissal import select_dismissed_items
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert, Item
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.bridge.reader import NodeReader
from cellmesh.gateways.bridge.store import BridgeStore
from cellmesh.gateways.bridge.writer import NodeWriter
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.place_log import PlaceLog
from cellmesh.gateways.process_lock import lock_gateway

RECONNECT_INTERVAL_S = 1.0
SERVER_TIMEOUT_S = 30.0
# What a server has stored precedes its first answers. That of 1,000 radios takes this at 8 kbit/s.
MAX_STORED_EVENTS_DURATION_S = 600
PING_INTERVAL_S = 15
# Once a batch has taken this long, and at this interval, new calls for help overtake its rest.
CALL_CHECK_INTERVAL_S = 1.0


class Bridge:
    def __init__(
        self, locator: NodeLocator, kind: str, forwards_direct_messages: bool = False
    ) -> None:
        self.locator = locator
        store = BridgeStore(locator.get_state_path(kind, "sqlite"), locator.is_mesh_present)
        self.feed = Feed(store)
        self.writer = NodeWriter(locator, self.feed, self.save_state)
        place_path = locator.get_state_path(f"{kind}-places", "json")
        self._place_log = PlaceLog(place_path, locator.is_mesh_present)
        self.reader = NodeReader(
            locator, self.feed, self._place_log, self.writer.wake, forwards_direct_messages
        )
        self.reader.update_markers()
        self._disk_log = OutageLog("the disk")

    def save_state(self) -> bool:
        """Return whether every change is on disk. The others stay buffered."""
        try:
            with self.feed.lock:  # Changes under one hold of the lock are one transaction.
                self.feed.store.flush()
        except InputError as error:
            self._disk_log.report_failure(error)
            return False
        self._disk_log.report_recovery()
        return True

    def confirm_items(self, items: list[Item]) -> None:
        self.feed.confirm_items(items)
        self.save_state()

    def dismiss_last_known(
        self, name: str, version: Version | None = None, call_id: str | None = None
    ) -> None:
        """Dismiss what `select_dismissed_items` returns, or raise its `InputError`."""
        with self.feed.lock:
            for item in select_dismissed_items(self.feed, name, version, call_id):
                if isinstance(item, Alert):
                    self.feed.set_item(replace(item, is_dismissed=True, dismissed_at=time.time()))
                else:
                    self._place_log.dismiss_place(*item.logged.key, item.version)
        self.reader.update_markers()


@contextlib.contextmanager
def open_bridge(
    locator: NodeLocator, kind: str, forwards_direct_messages: bool = False
) -> Iterator[Bridge]:
    """Raise `InputError` if the node already has a gateway of this `kind`."""
    with lock_gateway(locator, kind), contextlib.ExitStack() as stack:
        bridge = Bridge(locator, kind, forwards_direct_messages)
        stack.callback(bridge.save_state)
        stack.callback(bridge.reader.stop)
        bridge.reader.start()
        bridge.writer.start()
        yield bridge


def compute_identifier(*parts: str | bytes) -> str:
    """Return 32 hexadecimal digits that only these `parts` give."""
    return hashlib.blake2b(repr(parts).encode(), digest_size=16).hexdigest()


def parse_server_url(text: str, default_ports: dict[str, int]) -> URL:
    """Return it with a port. `default_ports` has the supported schemes."""
    try:
        url = URL(text)
        is_valid = url.scheme in default_ports and url.raw_host and url.explicit_port != 0
        if is_valid and url.path_qs in ("", "/") and url.password is None:
            str(url.raw_host).encode("idna")
            return url.with_port(url.explicit_port or default_ports[url.scheme])
    except ValueError:
        pass
    forms = " or ".join(f"{scheme}://HOST[:PORT]" for scheme in default_ports)
    raise InputError(f"--url must be {forms}, without a password")
