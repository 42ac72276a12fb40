"""Converts the node records of formats 1 to 7 to the present one. See journal/conversion.md."""

from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec

from cellmesh.protocol.access.duty import BALANCE_KEY
from cellmesh.protocol.core.delivered import build_delivered_records
from cellmesh.protocol.core.node_state import RECORD_FORMAT_KEY, RECORD_FORMAT_VERSION
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.protocol.values import MessageId
from cellmesh.storage.conversion.cells import convert_cells
from cellmesh.storage.conversion.cursors import remove_delivered_links
from cellmesh.storage.conversion.dropped_messages import SentText, rebuild_dropped_messages
from cellmesh.storage.conversion.kinds import LAST_FORMAT_WITHOUT_EMERGENCY, renumber_cell_kinds
from cellmesh.storage.conversion.mail import convert_mail
from cellmesh.storage.conversion.old_records import OldRecords
from cellmesh.storage.store import InboxEvent, StoreError

LAST_FORMAT_OF_0_5 = 7

# Applied in order to the records of format 7, which earlier formats are converted to first.
# Each returns all records, and raises ValueError for an invalid one.
STEPS_FROM_FORMAT_7: tuple[Callable[[dict[str, bytes], Provisioning], dict[str, bytes]], ...] = ()


def convert_records(
    records: Mapping[str, bytes],
    inbox: Iterable[InboxEvent],
    provisioning: Provisioning,
    sent_texts: Iterable[SentText] = (),
) -> Mapping[str, bytes]:
    """Return the records that replace all of `records`. Only an old format reads the iterables."""
    try:
        version = OldRecords(records).get_value(RECORD_FORMAT_KEY, int, RECORD_FORMAT_VERSION)
        if version == RECORD_FORMAT_VERSION:
            return records
        if not 0 < version < RECORD_FORMAT_VERSION:
            raise StoreError(
                f"record_format_version={version}; this release reads 1 to {RECORD_FORMAT_VERSION}"
            )
        inbox_ids = [each.message_id for each in inbox if isinstance(each, MessageDelivered)]
        converted = _convert_to_format_7(records, version, inbox_ids, provisioning)
        converted |= _encode_values(build_delivered_records(inbox_ids))
        converted |= _encode_values(rebuild_dropped_messages(converted, sent_texts, provisioning))
        for convert_step in STEPS_FROM_FORMAT_7:
            converted = convert_step(converted, provisioning)
    except ValueError as error:
        raise StoreError(f"cannot convert the node's records: {error}") from error
    return converted | {RECORD_FORMAT_KEY: msgspec.msgpack.encode(RECORD_FORMAT_VERSION)}


def _convert_to_format_7(
    records: Mapping[str, bytes],
    version: int,
    inbox_ids: Sequence[MessageId],
    provisioning: Provisioning,
) -> dict[str, bytes]:
    """The cursors already get the form of format 8."""
    if version == LAST_FORMAT_OF_0_5:
        return remove_delivered_links(records)
    if version == LAST_FORMAT_WITHOUT_EMERGENCY:
        return remove_delivered_links(renumber_cell_kinds(records))
    old = OldRecords(records)
    values = {
        **convert_mail(old, version, inbox_ids, provisioning),
        **convert_cells(old, version, provisioning.member.address),
    }
    kept_records = {BALANCE_KEY: records[BALANCE_KEY]} if BALANCE_KEY in records else {}
    return kept_records | _encode_values(values)


def _encode_values(values: Mapping[str, object]) -> dict[str, bytes]:
    return {key: msgspec.msgpack.encode(value) for key, value in values.items()}
