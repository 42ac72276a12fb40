"""Converts the node records of formats 1 to 6 to the present one. See journal/conversion.md."""

from collections.abc import Iterable, Mapping

import msgspec

from cellmesh.protocol.access.duty import BALANCE_KEY
from cellmesh.protocol.core.node_state import RECORD_FORMAT_KEY, RECORD_FORMAT_VERSION
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.storage.conversion.cells import convert_cells
from cellmesh.storage.conversion.kinds import LAST_FORMAT_WITHOUT_EMERGENCY, renumber_cell_kinds
from cellmesh.storage.conversion.mail import convert_mail
from cellmesh.storage.conversion.old_records import OldRecords
from cellmesh.storage.store import InboxEvent, StoreError


def convert_records(
    records: Mapping[str, bytes], inbox: Iterable[InboxEvent], provisioning: Provisioning
) -> Mapping[str, bytes]:
    """Return the records that replace all of `records`. Only an old format iterates `inbox`."""
    old = OldRecords(records)
    try:
        version = old.get_value(RECORD_FORMAT_KEY, int, RECORD_FORMAT_VERSION)
        if version == RECORD_FORMAT_VERSION:
            return records
        if not 0 < version < RECORD_FORMAT_VERSION:
            raise StoreError(
                f"record_format_version={version}; this release reads 1 to {RECORD_FORMAT_VERSION}"
            )
        if version == LAST_FORMAT_WITHOUT_EMERGENCY:
            format_record = msgspec.msgpack.encode(RECORD_FORMAT_VERSION)
            return renumber_cell_kinds(records) | {RECORD_FORMAT_KEY: format_record}
        values = {
            RECORD_FORMAT_KEY: RECORD_FORMAT_VERSION,
            **convert_cells(old, version, provisioning.member.address),
            **convert_mail(old, version, inbox, provisioning),
        }
    except ValueError as error:
        raise StoreError(f"cannot convert the node's records: {error}") from error
    kept_records = {BALANCE_KEY: records[BALANCE_KEY]} if BALANCE_KEY in records else {}
    return kept_records | {key: msgspec.msgpack.encode(value) for key, value in values.items()}
