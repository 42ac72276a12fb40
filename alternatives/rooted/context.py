"""What all components of one node share: provisioning, randomness and the effect buffer."""

from typing import Any

import msgspec

from alternatives.rooted.options import parse_options
from cellmesh.protocol.effects import Effects, Event, StoreRecord
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.provisioning import NodeKind
from cellmesh.protocol.values import CellCopy, MessageId

SECOND_US = 1_000_000
NEVER_US = 1 << 62
DISTANT_PAST_US = -NEVER_US
SYNC_DURATION_US = 10_000

REPORT_SIZE_BYTES = 22  # A frame with its sender's position and telemetry.
NOMINAL_REPORT_AIRTIME_US = 329_728  # Of such a frame at spreading factor 11 and 250 kHz.
RECORD_FORMAT_KEY = "format"
RECORD_FORMAT_VERSION = 1


class NodeContext:
    def __init__(self, boot: BootContext) -> None:
        self.provisioning = boot.provisioning
        self.network = boot.provisioning.network
        self.radio = self.network.radio
        self.member = boot.provisioning.member
        self.address = self.member.address
        self.is_repeater = self.member.kind is NodeKind.REPEATER
        self.options = parse_options(boot.options)
        self.rng = boot.rng
        self.effects = Effects()
        self._time_scale = self.radio.airtime_us[REPORT_SIZE_BYTES] / NOMINAL_REPORT_AIRTIME_US
        self._stored_records = boot.stored_records
        self._deferred_records: dict[str, Any] = {}
        for _, version in self.load_records(RECORD_FORMAT_KEY):
            if version != RECORD_FORMAT_VERSION:
                raise ValueError(
                    f"record_format_version={version}; this release reads {RECORD_FORMAT_VERSION}"
                )
        self.store_record(RECORD_FORMAT_KEY, RECORD_FORMAT_VERSION)

    def load_records(self, prefix: str) -> list[tuple[str, Any]]:
        """Return (key without `prefix`, value) for the records found at boot, in key order."""
        return [
            (key.removeprefix(prefix), msgspec.msgpack.decode(self._stored_records[key]))
            for key in sorted(self._stored_records)
            if key.startswith(prefix)
        ]

    def store_record(
        self, key: str, value: Any, subject: MessageId | CellCopy | None = None
    ) -> None:
        """Sync `value` before the pending events and transmission. None deletes the record."""
        self._deferred_records.pop(key, None)
        data = None if value is None else msgspec.msgpack.encode(value)
        self.effects.records.append(StoreRecord(key, data, subject))

    def defer_record(self, key: str, value: Any) -> None:
        """Store `value` with the next sync. It is for data that can be fetched again."""
        self._deferred_records[key] = value

    def flush_deferred_records(self) -> None:
        for key, value in list(self._deferred_records.items()):
            self.store_record(key, value)

    def emit_event(self, event: Event) -> None:
        self.effects.events.append(event)

    def take_effects(self) -> Effects | None:
        effects = self.effects
        if effects.records:
            self.flush_deferred_records()
        elif not (
            effects.shown_copies
            or effects.events
            or effects.held_copies
            or effects.transmission
            or effects.sense_carrier
        ):
            return None
        self.effects = Effects()
        return effects

    def scale_delay_us(self, nominal_s: float) -> int:
        """Convert a delay that suits the nominal modem setting to the one in use."""
        return int(nominal_s * self._time_scale * SECOND_US)

    def draw_delay_us(self, minimum_s: float, maximum_s: float) -> int:
        return self.scale_delay_us(self.rng.uniform(minimum_s, maximum_s))
