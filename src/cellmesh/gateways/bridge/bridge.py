"""The node's side of a gateway to a server."""

import contextlib
import hashlib
from collections.abc import Iterator

from msgspec.structs import replace
from yarl import URL

from cellmesh.client.model import Version
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert, Item, Marker
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.bridge.reader import NodeReader
from cellmesh.gateways.bridge.store import BridgeStore
from cellmesh.gateways.bridge.writer import NodeWriter
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.place_log import PlaceLog
from cellmesh.gateways.process_lock import lock_gateway
from cellmesh.scenario.names import get_lookup_key

RECONNECT_INTERVAL_S = 1.0
SERVER_TIMEOUT_S = 30.0
PING_INTERVAL_S = 15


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
        """Dismiss the calls of the radio `name`, or else the last known places of that name.

        Only what the client can have seen is dismissed: `call_id` or `version`, or by default what
        the server has confirmed. Raise `InputError` if there is none, or its owner is in contact.
        A `name` of the form "RADIO CALL_ID" gives the `call_id`.
        """
        with self.feed.lock:
            for alert in self.feed.list_items(Alert) if call_id is None else ():
                if alert.call_id and get_lookup_key(name) == get_lookup_key(_format_call(alert)):
                    name, call_id = alert.name, alert.call_id
            lookup_key = get_lookup_key(name)
            items: list[Alert | Marker] = [
                each
                for each in self.feed.list_items(Alert)
                if each.is_set and get_lookup_key(each.name) == lookup_key
            ]
            alerts = [each for each in items if isinstance(each, Alert)]
            if alerts and all(each.is_in_contact for each in alerts):
                raise InputError(f"{alerts[0].name} is in contact, so only it can clear that")
            items = items or [
                each
                for each in self.feed.list_items(Marker)
                if each.is_active
                and each.logged.is_last_known
                and get_lookup_key(each.logged.place.name) == lookup_key
            ]
            if not items:
                raise InputError(f"{name[:80]!r} names no emergency and no last known place")
            if call_id is not None:
                items = [each for each in alerts if each.call_id == call_id]
            elif version:
                items = [each for each in items if each.version == version]
            else:
                items = [each for each in items if self.feed.is_shown(each)]
                if alerts:
                    items = [*self._select_first_call([x for x in alerts if x in items])]
            named_items = [
                each for each in items if not (isinstance(each, Alert) and each.is_in_contact)
            ]
            if not named_items:
                raise InputError(f"{name[:80]!r} has changed since the request was made")
            for item in named_items:
                if isinstance(item, Alert):
                    self.feed.set_item(replace(item, is_dismissed=True))
                else:
                    self._place_log.dismiss_place(*item.logged.key, item.version)
        self.reader.update_markers()

    def _select_first_call(self, alerts: list[Alert]) -> list[Alert]:
        """Return those of one radio's `alerts` that a request without a `call_id` must mean.

        The request may have waited in its client since any earlier call of that radio.
        """
        if not alerts:
            return []
        first = next(each for each in self.feed.list_items(Alert) if each.name == alerts[0].name)
        later_alerts = [each for each in alerts if each.is_active and each != first]
        if later_alerts and not (first in alerts and first.is_active):
            choices = " or ".join(f"{_format_call(x)!r} for {x.text!r}" for x in later_alerts)
            raise InputError(f"{first.name} has made several calls, so dismiss {choices}")
        return [each for each in alerts if each not in later_alerts]


def _format_call(alert: Alert) -> str:
    return f"{alert.name} {alert.call_id}"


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
