"""The bound on one node's urgent writes: a token bucket, which restarts keep.

A stuck button repeats one call. That cannot take the last tokens, so a different call still passes.
Across a restart the wall clock counts the time off. If it cannot, that time may have been long, so
the boot starts with at least one token.
"""

import math

import msgspec

from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.core.clock import MeshClock
from cellmesh.protocol.core.records import compute_fingerprint
from cellmesh.protocol.values import WriteRefusedError

URGENT_KEY_PREFIX = "urgent/"
TOKEN_INTERVAL_US = 60 * SECOND_US
MAX_TOKEN_COUNT = 6
MAX_REPEAT_TOKEN_COUNT = 3  # The part of the bucket that a repeat of a recent call may use.


class _Bucket(msgspec.Struct, array_like=True):
    full_mesh_us: int = 0  # When the bucket is full again, on the mesh clock.
    calls: list[int] = []  # The fingerprints of the last calls.
    call_wall_us: int | None = None  # The wall clock at the last call, if it was set.
    debt_us: int = 0  # From that call until the bucket is full.


class UrgentLimit:
    """`noun` names the writes in errors and in the record's key."""

    def __init__(self, context: NodeContext, clock: MeshClock, noun: str) -> None:
        self._context = context
        self._clock = clock
        self._noun = noun
        self._bucket: _Bucket = context.load_record(URGENT_KEY_PREFIX + noun, _Bucket(), _Bucket)
        self._full_us: int | None = None  # On the monotonic clock, once that is known.
        call_us, boot_us = self._bucket.call_wall_us, clock.boot_wall_us
        if call_us is not None and boot_us is not None and call_us <= boot_us:
            self._full_us = call_us + self._bucket.debt_us - boot_us

    def validate_call(self, call: tuple[str, ...], now_us: int) -> None:
        if self._full_us is None:
            return
        allowed_us = self._full_us - self._get_max_debt_us(call)
        if allowed_us > now_us:
            raise WriteRefusedError(
                f"a radio may send {MAX_TOKEN_COUNT} {self._noun} at once, or "
                f"{MAX_REPEAT_TOKEN_COUNT} with one text, and then one every "
                f"{TOKEN_INTERVAL_US // SECOND_US} s; this one is allowed in "
                f"{math.ceil((allowed_us - now_us) / SECOND_US)} s"
            )

    def spend_token(self, call: tuple[str, ...], now_us: int) -> None:
        clock, full_us = self._clock, self._full_us
        if full_us is None:
            full_us = self._bucket.full_mesh_us - clock.offset_us
            full_us = min(full_us, now_us + self._get_max_debt_us(call))
        self._full_us = max(full_us, now_us) + TOKEN_INTERVAL_US
        self._bucket = _Bucket(
            self._full_us + clock.offset_us,
            [*self._bucket.calls, compute_fingerprint(call)][-MAX_TOKEN_COUNT:],
            clock.boot_wall_us and clock.boot_wall_us + now_us,
            self._full_us - now_us,
        )
        self._context.store_record(URGENT_KEY_PREFIX + self._noun, self._bucket)

    def _get_max_debt_us(self, call: tuple[str, ...]) -> int:
        """Return the time until the bucket is full, up to which `call` is allowed."""
        is_repeat = compute_fingerprint(call) in self._bucket.calls
        return ((MAX_REPEAT_TOKEN_COUNT if is_repeat else MAX_TOKEN_COUNT) - 1) * TOKEN_INTERVAL_US
