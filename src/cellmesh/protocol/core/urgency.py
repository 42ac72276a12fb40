"""The bound on one node's urgent writes: a token bucket on the mesh clock, which restarts keep.

A stuck button repeats one call. That cannot take the last tokens, so a different call still passes.
"""

import math

from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.core.clock import MeshClock
from cellmesh.protocol.core.records import compute_fingerprint
from cellmesh.protocol.values import WriteRefusedError

URGENT_KEY_PREFIX = "urgent/"
TOKEN_INTERVAL_US = 60 * SECOND_US
MAX_TOKEN_COUNT = 6
MAX_REPEAT_TOKEN_COUNT = 3  # The part of the bucket that a repeat of a recent call may use.


class UrgentLimit:
    """`noun` names the writes in errors and in the record's key."""

    def __init__(self, context: NodeContext, clock: MeshClock, noun: str) -> None:
        self._context = context
        self._clock = clock
        self._noun = noun
        # When the bucket is full again, and the fingerprints of the last calls.
        self._full_us, self._calls = context.load_record(URGENT_KEY_PREFIX + noun, (0, []))

    def validate_call(self, call: tuple[str, ...], now_us: int) -> None:
        is_repeat = compute_fingerprint(call) in self._calls
        token_count = MAX_REPEAT_TOKEN_COUNT if is_repeat else MAX_TOKEN_COUNT
        allowed_us = self._full_us - (token_count - 1) * TOKEN_INTERVAL_US - self._clock.offset_us
        if allowed_us > now_us:
            raise WriteRefusedError(
                f"a radio may send {MAX_TOKEN_COUNT} {self._noun} at once, or "
                f"{MAX_REPEAT_TOKEN_COUNT} with one text, and then one every "
                f"{TOKEN_INTERVAL_US // SECOND_US} s; this one is allowed in "
                f"{math.ceil((allowed_us - now_us) / SECOND_US)} s"
            )

    def spend_token(self, call: tuple[str, ...], now_us: int) -> None:
        self._full_us = max(self._full_us, now_us + self._clock.offset_us) + TOKEN_INTERVAL_US
        self._calls = [*self._calls, compute_fingerprint(call)][-MAX_TOKEN_COUNT:]
        self._context.store_record(URGENT_KEY_PREFIX + self._noun, (self._full_us, self._calls))
