"""For how long overdue owners have been unheard, so that a restart does not renew their timeout.

A node cannot tell how long it was off, or how old its disk is. So a stored silence counts as if the
boot had followed the last sync at once, and it shrinks in the sync that brings newer evidence.
"""

from alternatives.sessions.context import NodeContext

SILENCES_KEY = "silences"


class SilenceLog:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.stored_us: dict[int, int] = context.load_record(SILENCES_KEY, {})  # By address.
        self._boot_silences_us: dict[int, int] = dict(self.stored_us)

    def get_evidence_limit_us(self, address: int) -> int:
        """Return an upper bound on the evidence that this node had before its boot."""
        return -self._boot_silences_us.get(address, 0)

    def store_silences(self, silences_us: dict[int, int]) -> None:
        if silences_us != self.stored_us:
            self.stored_us = silences_us
            self._context.require_record(SILENCES_KEY, silences_us)

    def shorten_silence(self, address: int, silence_us: int, min_silence_us: int) -> None:
        """Take evidence of the age `silence_us`. After a boot, it may be what the disk counts."""
        if silence_us >= self.stored_us[address]:
            return
        if silence_us >= min_silence_us:
            self.stored_us[address] = silence_us
        else:
            del self.stored_us[address]
        self._context.require_record(SILENCES_KEY, self.stored_us)
