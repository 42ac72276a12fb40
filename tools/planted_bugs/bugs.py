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
    soak_options: tuple[str, ...] = ()  # Those that add the load which the defect concerns.

    @property
    def edits(self) -> list[tuple[str, str, str]]:
        first_edit = (self.path, self.original, self.replacement)
        return [first_edit] if self.second_edit is None else [first_edit, self.second_edit]


def wrap_method(name: str, body: str) -> tuple[str, str]:
    """Return an edit that needs only the method's name. `body` can call it as `_original_NAME`."""
    wrapper = f"def {name}(self, *arguments):\n        {body}\n\n"
    return f"def {name}(", f"{wrapper}    def _original_{name}("


def overwrite_field(class_name: str, field_name: str, value: str) -> tuple[str, str]:
    """Return an edit that gives a field of a frozen dataclass a constant value."""
    header = f"class {class_name}:\n"
    assignment = f"object.__setattr__(self, {field_name!r}, {value})"
    return header, f"{header}    def __post_init__(self):\n        {assignment}\n\n"


PLANTED_BUGS = (
    PlantedBug(
        "acknowledge a message that no other node has synced",
        "core/outbox.py",
        "        return message\n",
        "        self.acknowledge_message(link)\n        return message\n",
    ),
    PlantedBug(
        "acknowledge a message of which another node has only the header",
        "core/node_state.py",
        "record.body is not None and record == self.unacknowledged.get(record.key)",
        "record.key in self.unacknowledged",
        soak_options=("--fire-day",),
    ),
    PlantedBug(
        "acknowledge a cell on the echo of an older version",
        "core/owner.py",
        "self.is_pending(cell.kind) and cell == self.get_cell(cell.kind):",
        "self.is_pending(cell.kind) and (cell := self.get_cell(cell.kind)):",
    ),
    PlantedBug(
        "overwrite an unacknowledged message",
        "core/outbox.py",
        "if self._may_evict_pending_message(message):",
        "if False:",
    ),
    PlantedBug(
        "let a receipt cover the messages of a gap",
        "core/inbox.py",
        "gap.after_number < message.number and first_number <= gap.last_number",
        "False",
    ),
    PlantedBug(
        "take any version that differs from the held one",
        "core/records.py",
        "held is None or cell.stamp > held.stamp",
        "True",
    ),
    PlantedBug(
        "stamp a write below the previous one", "core/owner.py", "old.stamp + 1 if old else 0", "0"
    ),
    PlantedBug(
        "forget the mesh clock at a restart",
        "core/clock.py",
        "self.stored_us + MILLISECOND_US",
        "MIN_CLOCK_US + MILLISECOND_US",
        soak_options=("--season",),
    ),
    PlantedBug(
        "never adopt a later write from a lost disk",
        "core/owner.py",
        "if own and (kind in self._boot_writes_us or",
        "if own and (True or",
    ),
    PlantedBug(
        "let a lost disk's write displace one of this boot",
        "core/owner.py",
        "if own and (kind in self._boot_writes_us or",
        "if False and (kind in self._boot_writes_us or",
        ("core/owner.py", "if stamp > own.stamp + margin_ms:", "if False:"),
    ),
    PlantedBug(
        "show a copy from before the reader's boot",
        "core/presence.py",
        "max(0, now_us - GONE_TIMEOUT_US)",
        "DISTANT_PAST_US",
    ),
    PlantedBug(
        "do not store the row cells that a reader shows",
        "core/presence.py",
        "store.store_row_cells(new_cells)",
        "pass",
    ),
    PlantedBug(
        "refresh the age of a relayed row",
        "core/presence.py",
        "(times_us[form] + offset_us) // TICK_US",
        "(max(self.heard_us) + offset_us) // TICK_US",
    ),
    PlantedBug(
        "report an owner gone one minute late",
        "core/presence.py",
        "GONE_TIMEOUT_US = 900 *",
        "GONE_TIMEOUT_US = 960 *",
    ),
    PlantedBug(
        "keep an end in force after its owner's next boot",
        "core/presence.py",
        *wrap_method(
            "_get_end",
            "return self.__dict__.setdefault('_kept', {}).get(arguments) "
            "or self._kept.update({arguments: self._original__get_end(*arguments)}) "
            "or self._kept[arguments]",
        ),
        soak_options=("--season",),
    ),
    PlantedBug(
        "never report an owner gone that is catching up",
        "core/presence.py",
        "        if now_us >= deadline_us:\n",
        "        if now_us >= deadline_us and self._vouched_masks[address]:\n",
        (
            "core/presence.py",
            "        elif address not in self._gone:\n",
            "        elif address not in self._gone and now_us < deadline_us:\n",
        ),
    ),
    PlantedBug(
        "do not store what the inbox has",
        "core/inbox.py",
        'self._context.require_record(f"{CURSOR_KEY_PREFIX}',
        '(f"{CURSOR_KEY_PREFIX}',
        ("core/delivered.py", "self._context.require_record(", "("),
    ),
    PlantedBug(
        "do not link a boot's first message to the previous boot's last",
        "core/outbox.py",
        "first = chain.last_sent or chain.last_recovered",
        "first = chain.last_recovered",
    ),
    PlantedBug(
        "skip the direct messages that a channel's readers need",
        "core/directory.py",
        "return other in map_recipient_names(self._context.network, member)",
        "return False",
    ),
    PlantedBug(
        "skip a gap without a notice",
        "core/inbox.py",
        "self._context.emit_event(notice)",
        "str(notice)",
    ),
    PlantedBug(
        "give up a missing message at once",
        "core/gaps.py",
        "        presence, sender = self._presence,",
        "        return True\n        presence, sender = self._presence,",
    ),
    PlantedBug(
        "deliver a message after its gap notice without the mark",
        "core/inbox.py",
        "text, True, False, now_us)",
        "text, False, False, now_us)",
    ),
    PlantedBug(
        "never report a lost disk",
        "core/inbox.py",
        "self._context.emit_event(HistoryReset(",
        "str(HistoryReset(",
    ),
    PlantedBug(
        "accept a replayed frame",
        "sync/framing.py",
        "if slot < current_slot or slot <= last_slot:",
        "if False:",
    ),
    PlantedBug(
        "ignore a difference between summaries",
        "sync/repair.py",
        "found.append(Difference(start, end, compute_digest(entries), 0, expected_count))",
        "pass",
        only_delays=True,
    ),
    PlantedBug(
        "ignore shutdown notices",
        "core/presence.py",
        *wrap_method("_get_end", "return None"),
        soak_options=("--season",),
    ),
    PlantedBug(
        "never sync another owner's status",
        "core/store.py",
        *wrap_method(
            "store_cell",
            "arguments[0].kind == TEXT_KINDS[1] or self._original_store_cell(*arguments)",
        ),
    ),
    PlantedBug(
        "drop the urgent flag",
        "effects.py",
        *overwrite_field("MessageDelivered", "is_urgent", "False"),
        soak_options=("--fire-day",),
    ),
    PlantedBug(
        "drop the position of an urgent message",
        "effects.py",
        *overwrite_field("MessageDelivered", "position", "None"),
        soak_options=("--fire-day",),
    ),
    PlantedBug(
        "give every cell an age of 0",
        "interface.py",
        *overwrite_field("CellView", "value_age_us", "0"),
    ),
    PlantedBug(
        "retain no message that leaves the ring",
        "core/store.py",
        *wrap_method("may_retain", "return False"),
        soak_options=("--season",),
    ),
)
