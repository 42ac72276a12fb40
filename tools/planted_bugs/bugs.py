"""Deliberate protocol defects, as text replacements under src/cellmesh/protocol."""

from typing import NamedTuple


class PlantedBug(NamedTuple):
    name: str
    path: str
    original: str  # Every occurrence is replaced.
    replacement: str


PLANTED_BUGS = (
    PlantedBug(
        "acknowledge a message before the second holder syncs it",
        "mail/rings.py",
        "if message_id.number not in stream.synced_numbers:",
        "if message_id.sender == self._context.address:",
    ),
    PlantedBug(
        "acknowledge a cell that no other node holds",
        "cells/owner.py",
        "elif is_held_by_peer:",
        "else:",
    ),
    PlantedBug(
        "forget the version floor within a session",
        "cells/replica.py",
        "if row.order <= previous.order:",
        "if row.order == previous.order:",
    ),
    PlantedBug(
        "show a copy from before the reader's boot",
        "cells/replica.py",
        "            record.evidence_us >= 0\n            and not record.row.is_ended",
        "            not record.row.is_ended",
    ),
    PlantedBug(
        "trust a higher epoch without proof of order",
        "cells/replica.py",
        "if is_proven_later and row.epoch > held.epoch:",
        "if row.epoch > held.epoch:",
    ),
    PlantedBug(
        "refresh the age of a relayed row",
        "replication/state.py",
        "AgedRow(record.row, now_us - record.evidence_us)",
        "AgedRow(record.row, 0)",
    ),
    PlantedBug(
        "report an owner gone one minute late",
        "cells/replica.py",
        "GONE_TIMEOUT_US = 900 *",
        "GONE_TIMEOUT_US = 960 *",
    ),
    PlantedBug(
        "never raise the epoch after a wipe",
        "cells/owner.py",
        "if session_id != self.row.session_id and epoch >= self.row.epoch:",
        "if False:",
    ),
    PlantedBug(
        "republish a stored value as a new write",
        "cells/owner.py",
        "else value, Stamp(*stamp))",
        "else value, None)",
    ),
    PlantedBug(
        "let a republished value displace a later write",
        "cells/replica.py",
        "self._retain_writes(record)",
        "pass",
    ),
    PlantedBug(
        "store an inbox cursor that is one message behind",
        "mail/rings.py",
        "each.entry_count, each.cursor,",
        "each.entry_count, max(0, each.cursor - 1),",
    ),
    PlantedBug(
        "skip a gap without a notice",
        "mail/inbox.py",
        "self._context.emit_event(\n            GapNoticed(",
        "str(\n            GapNoticed(",
    ),
    PlantedBug(
        "overwrite an unacknowledged message",
        "mail/outbox.py",
        "        self._require_space()\n",
        "",
    ),
    PlantedBug(
        "do not link a session's messages to the previous session's",
        "mail/outbox.py",
        "Preface(self._rings.list_heads(context.address),",
        "Preface((),",
    ),
    PlantedBug(
        "accept a replayed frame",
        "wire/envelope.py",
        "counter <= peer.counter",
        "counter < peer.counter - COUNTER_LEAD",
    ),
    PlantedBug(
        "leave the frame header unauthenticated",
        "wire/envelope.py",
        "header + _identify_row(",
        "_identify_row(",
    ),
    PlantedBug(
        "never offer messages that the log lacks",
        "replication/audit.py",
        "self._audit_entries(now_us)",
        "pass",
    ),
)
