"""The node's side of a gateway to a server."""

import contextlib
import fcntl
import hashlib
from collections.abc import Iterable, Iterator

from msgspec.structs import replace
from yarl import URL

from cellmesh.errors import InputError
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert, Item
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.bridge.reader import NodeReader
from cellmesh.gateways.bridge.store import BridgeStore
from cellmesh.gateways.bridge.writer import NodeWriter
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.place_log import PlaceLog
from cellmesh.scenario.names import get_lookup_key
from cellmesh.storage.files import create_private_directory

RECONNECT_INTERVAL_S = 1.0
SERVER_TIMEOUT_S = 30.0


class Bridge:
    def __init__(self, locator: NodeLocator, kind: str) -> None:
        self.locator = locator
        self.feed = Feed(BridgeStore(locator.get_state_path(kind, "sqlite")))
        self.writer = NodeWriter(locator, self.feed)
        self._place_log = PlaceLog(locator.get_state_path(f"{kind}-places", "json"))
        self.reader = NodeReader(locator, self.feed, self._place_log, self.writer.wake)
        self.reader.update_markers()
        self._disk_log = OutageLog("the disk")

    def save_state(self) -> bool:
        """Return whether every change is on disk. The others stay buffered."""
        try:
            self.feed.store.flush()
        except InputError as error:
            self._disk_log.report_failure(error)
            return False
        self._disk_log.report_recovery()
        return True

    def confirm_items(self, items: Iterable[Item]) -> None:
        self.feed.confirm_items(items)
        self.save_state()

    def dismiss_last_known(self, name: str) -> None:
        """Dismiss the emergency of the radio `name`, or else the last known places of that name.

        Raise `InputError` if there is none, or if the node vouches for it.
        """
        lookup_key = get_lookup_key(name)
        with self.feed.lock:
            for alert in self.feed.list_items(Alert):
                if alert.is_set and get_lookup_key(alert.name) == lookup_key:
                    if not alert.is_last_known:
                        raise InputError(f"{alert.name} is in contact, so only it can clear that")
                    self.feed.set_item(replace(alert, is_dismissed=True))
                    return
        places = [
            each
            for each in self._place_log.list_places()
            if each.is_last_known and get_lookup_key(each.place.name) == lookup_key
        ]
        if not places:
            raise InputError(f"{name[:80]!r} names no emergency and no last known place")
        for place in places:
            self._place_log.dismiss_place(*place.key)
        self.reader.update_markers()


@contextlib.contextmanager
def open_bridge(locator: NodeLocator, kind: str) -> Iterator[Bridge]:
    """Raise `InputError` if the node already has a gateway of this `kind`."""
    lock_path = locator.get_state_path(kind, "lock")
    with contextlib.ExitStack() as stack:
        try:
            create_private_directory(lock_path.parent)
            fcntl.flock(stack.enter_context(lock_path.open("ab")), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(
                f"`cellmesh gateway {kind}` is already running for node {locator.node_name!r}"
            ) from None
        except OSError as error:
            raise InputError(f"cannot lock {lock_path}: {error.strerror}") from error
        bridge = Bridge(locator, kind)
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
