"""What all components of one node share: provisioning, randomness and the effect buffer."""

from typing import Any

import msgspec

from cellmesh.protocol.effects import Effects, Event, StoreRecord
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.provisioning import NodeKind
from cellmesh.protocol.values import CellCopy, MessageId

# Processors differ in the last bits of a vectorized power or logarithm, so those are rounded.
PORTABLE_DECIMALS = 6
SECOND_US = 1_000_000
NEVER_US = 1 << 62
DISTANT_PAST_US = -NEVER_US
SYNC_DURATION_US = 10_000

_ENCODER = msgspec.msgpack.Encoder()


class NodeContext:
    def __init__(self, boot: BootContext) -> None:
        for key, value in boot.options.items():
            if key != "prefer":
                raise ValueError(f"invalid protocol option: unknown key {key!r}")
            if value not in ("positions", "messages"):
                raise ValueError(
                    f"invalid protocol option: prefer={value} is not positions or messages"
                )
        # Repeaters then repeat messages more. It gains about 2 s of their p99, and is off because
        # positions get 12 s staler. Use it in a wide valley; see journal/overload.md.
        self.prefers_messages = boot.options.get("prefer") == "messages"
        self.provisioning = boot.provisioning
        self.network = boot.provisioning.network
        self.radio = self.network.radio
        self.member = boot.provisioning.member
        self.address = self.member.address
        self.is_repeater = self.member.kind is NodeKind.REPEATER
        self.rng = boot.rng
        self.session_id = boot.rng.getrandbits(32)
        self.boot_wall_clock_s = boot.wall_clock_s
        self.effects = Effects()
        self._stored_records = dict(boot.stored_records)
        self._deferred_records: dict[str, Any] = {}
        self._is_sync_required = False

    def load_records(self, prefix: str, value_type: Any = Any) -> list[tuple[str, Any]]:
        """Return (key without `prefix`, value) for the records found at boot, in key order."""
        return [
            (key.removeprefix(prefix), msgspec.msgpack.decode(data, type=value_type))
            for key, data in sorted(self._stored_records.items())
            if key.startswith(prefix)
        ]

    def load_record(self, key: str, default: Any, value_type: Any = Any) -> Any:
        data = self._stored_records.get(key)
        return default if data is None else msgspec.msgpack.decode(data, type=value_type)

    def store_record(
        self, key: str, value: Any, subject: MessageId | CellCopy | None = None
    ) -> None:
        """Sync `value` before the pending events and transmission. None deletes the record."""
        self._deferred_records.pop(key, None)
        data = None if value is None else _ENCODER.encode(value)
        self.effects.records.append(StoreRecord(key, data, subject))

    def defer_record(self, key: str, value: Any) -> None:
        """Store `value` with the next sync. It is for data that can be fetched again."""
        self._deferred_records[key] = value

    def require_record(self, key: str, value: Any) -> None:
        """Like `store_record`, but `value` may change until the sync, and is encoded only once."""
        self._is_sync_required = True
        self.defer_record(key, value)

    def needs_sync(self) -> bool:
        return self._is_sync_required or bool(self.effects.records)

    def flush_deferred_records(self) -> None:
        for key, value in list(self._deferred_records.items()):
            self.store_record(key, value)

    def emit_event(self, event: Event) -> None:
        self.effects.events.append(event)

    def take_effects(self) -> Effects | None:
        effects = self.effects
        if self.needs_sync():
            self._is_sync_required = False
            self.flush_deferred_records()
        elif not (
            effects.shown_copies
            or effects.changed_owners
            or effects.events
            or effects.held_copies
            or effects.transmission
            or effects.sense_carrier
        ):
            return None
        self.effects = Effects()
        return effects
