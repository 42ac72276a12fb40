"""Deliberate protocol defects, as text replacements under src/cellmesh/protocol."""

from typing import NamedTuple


class PlantedBug(NamedTuple):
    name: str
    path: str
    original: str  # Every occurrence is replaced.
    replacement: str
    # (path, original, replacement) of a second check that would hide the defect.
    second_edit: tuple[str, str, str] | None = None

    @property
    def edits(self) -> list[tuple[str, str, str]]:
        first_edit = (self.path, self.original, self.replacement)
        return [first_edit] if self.second_edit is None else [first_edit, self.second_edit]


PLANTED_BUGS = (
    PlantedBug(
        "acknowledge a message before the second holder syncs it",
        "mail/rings.py",
        "if message_id.number not in stream.synced_numbers:",
        "if message_id.sender == self._context.address:",
    ),
    PlantedBug(
        "acknowledge a cell that no other node holds",
        "replication/publisher.py",
        "self._sent_rows.append(self._owner.row)",
        "self._sent_rows.append(row := self._owner.row); "
        "self._owner.acknowledge_copy(row.copies[POSITION])",
    ),
    PlantedBug(
        "forget the version floor within a session",
        "cells/replica.py",
        "row.order <= (",
        "row.order == (",
        ("replication/intake.py", "base is not None and is_record_outdated(record, base)", "False"),
    ),
    PlantedBug(
        "show a copy from before the reader's boot",
        "cells/replica.py",
        "record.whole_evidence_us >= 0",
        "True",
    ),
    PlantedBug(
        "let a fix vouch for the whole row after the reader's boot",
        "cells/replica.py",
        "record.whole_evidence_us >= 0",
        "record.evidence_us >= 0",
    ),
    PlantedBug(
        "use a short record without proof of its session",
        "replication/intake.py",
        " or not held.is_same_session(record.tick, evidence_us, now_us)",
        "",
    ),
    PlantedBug(
        "trust a higher epoch without proof of order",
        "cells/replica.py",
        "if is_proven_later and row.epoch > held.epoch:",
        "if row.epoch > held.epoch:",
    ),
    PlantedBug(
        "refresh the age of a relayed row",
        "replication/announcements.py",
        "now_us - held.whole_evidence_us",
        "0",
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
        "Preface(self._rings.list_links(context.address, MAX_HEAD_COUNT),",
        "Preface((),",
    ),
    PlantedBug(
        "accept a replayed frame",
        "wire/envelope.py",
        "counter <= peer.counter",
        "False",
    ),
    PlantedBug(
        "ignore a difference between digests in rounds",
        "replication/comparison.py",
        "if self._is_matched(topic, digest, now_us):",
        "if True:",
    ),
    PlantedBug(
        "ignore a difference between version vectors",
        "replication/inventory.py",
        "if own != other\n",
        "if False\n",
    ),
    PlantedBug(
        "accept a message before the first entry of its stream",
        "mail/rings.py",
        "if entry.body is None or (stream is not None and stream.preface is not None):",
        "if True:",
    ),
)
