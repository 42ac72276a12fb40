"""Decides which calls or places a request to dismiss means.

A request may have waited anywhere for any time, so it covers only what its author must have meant.
"""

from cellmesh.client.model import Version
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert, Marker, Shown
from cellmesh.gateways.presentation import replace_control_characters
from cellmesh.scenario.names import get_lookup_key

Dismissible = Alert | Marker


def select_dismissed_items(
    feed: Feed, name: str, version: Version | None, call_id: str | None
) -> list[Dismissible]:
    """Return calls of the radio `name`, or else last known places of that name. Hold `feed.lock`.

    `name` may also be a result of `_format_reference`. Raise `InputError` if it covers nothing.
    """
    all_items: list[Dismissible] = [*feed.list_items(Alert), *feed.list_items(Marker)]
    lookup_key = get_lookup_key(name)
    namesakes = [each for each in all_items if get_lookup_key(_get_name(each)) == lookup_key]
    referenced = [x for x in all_items if get_lookup_key(_format_reference(x)) == lookup_key]
    items = _select_last_known(namesakes or referenced, name)
    if call_id is not None:
        items = [each for each in items if isinstance(each, Alert) and each.call_id == call_id]
    elif version:
        items = [each for each in items if each.version == version]
    elif namesakes:
        items = _select_first_item(feed, [x for x in items if feed.is_shown(x)], namesakes)
    if not items:
        raise InputError(f"{name[:80]!r} has changed since the request was made")
    return items


def _select_last_known(items: list[Dismissible], name: str) -> list[Dismissible]:
    alerts = [each for each in items if isinstance(each, Alert) and each.is_set]
    if alerts and all(each.is_in_contact for each in alerts):
        raise InputError(f"{alerts[0].name} is in contact, so only it can clear that")
    markers = [x for x in items if isinstance(x, Marker) and x.is_active and x.logged.is_last_known]
    if not (alerts or markers):
        raise InputError(f"{name[:80]!r} names no emergency and no last known place")
    return [*([each for each in alerts if not each.is_in_contact] or markers)]


def _select_first_item(
    feed: Feed, items: list[Dismissible], namesakes: list[Dismissible]
) -> list[Dismissible]:
    """A name alone may date from any earlier call, place or version that had that name."""
    active_items = [each for each in items if each.is_active]
    if not active_items:
        return items
    first = next(each for each in namesakes if type(each) is type(items[0]))
    shown = feed.get_item(Shown, Shown(first.key, None).key)
    if first in active_items and shown and not shown.has_predecessor:
        return [first]
    choices = " or ".join(  # A user copies the command, so it has no quotes and no escapes.
        f"dismiss {_format_reference(each)} "
        + (f"({each.text!r})" if isinstance(each, Alert) else f"(of {each.logged.owner})")
        for each in active_items
    )
    raise InputError(f"{_get_name(first)!r} may mean an earlier one, so {choices}")


def _get_name(item: Dismissible) -> str:
    return item.name if isinstance(item, Alert) else item.logged.place.name


def _format_reference(item: Dismissible) -> str:
    """Return a text that names one call, or one version of a place."""
    if isinstance(item, Alert):
        return f"{item.name} {item.call_id}"
    numbers = (item.logged.owner_address, item.version.epoch, item.version.sequence)
    return f"{replace_control_characters(_get_name(item))} {'-'.join(map(str, numbers))}"
