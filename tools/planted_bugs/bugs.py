"""Deliberate protocol defects, as text replacements under src/cellmesh/protocol."""

from typing import NamedTuple


class PlantedBug(NamedTuple):
    name: str
    path: str
    original: str  # Every occurrence is replaced.
    replacement: str
    # (path, original, replacement) of a second check that would hide the defect.
    second_edit: tuple[str, str, str] | None = None
    only_delays: bool = False  # A missed convergence limit counts as finding it.

    @property
    def edits(self) -> list[tuple[str, str, str]]:
        first_edit = (self.path, self.original, self.replacement)
        return [first_edit] if self.second_edit is None else [first_edit, self.second_edit]


PLANTED_BUGS = (
    PlantedBug(
        "acknowledge a message that no other node has synced",
        "state.py",
        "        return message.id\n",
        "        self.outbox.acknowledge_message(message.id)\n        return message.id\n",
    ),
    PlantedBug(
        "acknowledge entries on a digest that differs",
        "gossip/repair.py",
        "if value == compute_salted_digest(store, scope, salt):",
        "if True:",
    ),
    PlantedBug(
        "acknowledge a cell that no other node holds",
        "state.py",
        "acknowledge_cell(POSITION, row.position)",
        "acknowledge_cell(POSITION, self.owner.cells[POSITION])",
    ),
    PlantedBug(
        "forget the version floor within a session",
        "cells/replica.py",
        "held.sequence >= cell.sequence",
        "held.sequence == cell.sequence",
    ),
    PlantedBug(
        "show a copy from before the reader's boot",
        "cells/replica.py",
        "return max(record.written_us[kind], record.started_us) >= since_us or (",
        "return True or (",
        (
            "cells/replica.py",
            "required_evidence_us: int = 0",
            "required_evidence_us: int = DISTANT_PAST_US",
        ),
    ),
    PlantedBug(
        "use a row without proof of its session",
        "gossip/engine.py",
        "is_bound = sessions.compute_check(frame.slot, owners) == item.session_check",
        "is_bound = True",
    ),
    PlantedBug(
        "trust a higher epoch without proof of order",
        "cells/replica.py",
        "previous.learned_us if was_proven else previous.required_evidence_us",
        "DISTANT_PAST_US",
    ),
    PlantedBug(
        "refresh the age of a relayed row",
        "state.py",
        "(self.replica.heard_us[address] + offset_us)",
        "(now_us + offset_us)",
    ),
    PlantedBug(
        "report an owner gone one minute late",
        "cells/replica.py",
        "GONE_TIMEOUT_US = 900 *",
        "GONE_TIMEOUT_US = 960 *",
    ),
    PlantedBug(
        "never report an owner gone that is catching up",
        "cells/replica.py",
        "        self._expire_values(address)\n        self._alive_addresses.discard(address)\n",
        "        self._expire_values(address)\n"
        "        was_alive = address in self._alive_addresses\n"
        "        self._alive_addresses.discard(address)\n",
        (
            "cells/replica.py",
            "self._context.emit_event(OwnerGone(address))",
            "was_alive and self._context.emit_event(OwnerGone(address))",
        ),
    ),
    PlantedBug(
        "never raise the epoch after a wipe",
        "cells/owner.py",
        "if other != self.session and other.epoch >= self.session.epoch:",
        "if False:",
    ),
    PlantedBug(
        "never adopt a later write from a lost disk",
        "cells/owner.py",
        "        if self._is_proven_earlier(other):\n",
        "        if True:\n",
    ),
    PlantedBug(
        "let a republished row displace a later write",
        "cells/replica.py",
        "if cell.sequence < max(lost_stamp,",
        "if False and max(lost_stamp,",
    ),
    PlantedBug(
        "store an inbox cursor that is one message behind",
        "mail/inbox.py",
        "if message.number > cursors.get(",
        "if message.number >= cursors.get(",
    ),
    PlantedBug(
        "skip a gap without a notice",
        "mail/inbox.py",
        "self._context.emit_event(\n            GapNoticed(",
        "str(\n            GapNoticed(",
    ),
    PlantedBug(
        "give up a missing message at once",
        "gossip/repair.py",
        "return now_us >= due_us and (not topics or self.gap_timer.is_isolated(now_us))",
        "return True",
    ),
    PlantedBug(
        "never report a lost disk",
        "mail/inbox.py",
        "self._context.emit_event(HistoryReset(",
        "str(HistoryReset(",
    ),
    PlantedBug(
        "overwrite an unacknowledged message",
        "mail/outbox.py",
        "if oldest.state is WriteState.PENDING:",
        "if False:",
    ),
    PlantedBug(
        "do not link a session's messages to the previous session's",
        "mail/outbox.py",
        "tuple(dict.fromkeys(links))",
        "tuple(link for link in links if link.session_id == new.session_id)",
    ),
    PlantedBug(
        "accept a replayed frame",
        "wire/envelope.py",
        "if slot < current_slot or slot <= last_slot:",
        "if False:",
    ),
    PlantedBug(
        "ignore a difference between digests",
        "gossip/repair.py",
        "missing_entries = find_missing_entries(store, scope, value, salt)",
        "return",
        only_delays=True,
    ),
)
