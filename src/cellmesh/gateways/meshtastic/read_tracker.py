"""Decides which of the texts that one connection forwarded count as read by its client."""

import math
import time
from collections import deque

from cellmesh.gateways.meshtastic.backlog import ReadState
from cellmesh.gateways.meshtastic.connection import ClientConnection
from cellmesh.gateways.meshtastic.schema import ONLY_NODES_CONFIG_ID, WITHOUT_NODES_CONFIG_ID

# The backlog advances only for a client that stays this long after its handshake and its last
# reply, because `meshtastic --info` and `--sendtext --ack` print no received messages.
MIN_READER_DURATION_S = 5.0
# A forwarded frame that arrives sooner after a text may have been sent before the text was read.
MAX_ROUND_TRIP_S = 5.0


class ReadTracker:
    """Each `state` parameter covers all that the connection has forwarded so far."""

    def __init__(self, connection: ClientConnection) -> None:
        self._connection = connection
        self.read_state: ReadState | None = None  # Valid unless the connection is reset.
        self.has_sent_command = False  # A packet other than a text.
        self._config_ids: set[int] = set()  # Those of a phone app's two stages.
        self._deadline_s = math.inf
        # For each text of the last `MAX_ROUND_TRIP_S`: its time, and the state without it.
        self._recent_texts: deque[tuple[float, ReadState]] = deque()

    @property
    def may_wait_for_command(self) -> bool:
        """After a command, the official CLI may ignore the reply and stay until its timeout."""
        return self.has_sent_command and not self.is_phone_app

    @property
    def is_phone_app(self) -> bool:
        """A phone app consumes nothing: behind its tunnel, no frame proves that it read a text."""
        return ONLY_NODES_CONFIG_ID in self._config_ids

    @property
    def _may_be_phone_app(self) -> bool:
        """Until its second stage, a phone app cannot be told from `meshtastic --no-nodes`."""
        return bool(self._config_ids)

    def record_config_request(self, config_id: int) -> None:
        self._config_ids |= {config_id} & {WITHOUT_NODES_CONFIG_ID, ONLY_NODES_CONFIG_ID}
        if self.is_phone_app:
            self.read_state = None

    def renew_deadline(self) -> None:
        self.read_state = None  # The packet's own frame may have set it.
        self._deadline_s = time.monotonic() + MIN_READER_DURATION_S

    def record_text(self, state: ReadState) -> None:
        """Call before a text is forwarded."""
        self._discard_old_texts()
        self._recent_texts.append((time.monotonic(), state))

    def record_frame(self, state: ReadState) -> None:
        """Call when a frame arrives from a client that waits for no acknowledgement."""
        self._discard_old_texts()
        is_in_flight = self._may_be_phone_app and self._recent_texts
        self._update_read_state(self._recent_texts[0][1] if is_in_flight else state)

    def record_close(self, state: ReadState) -> None:
        """Call when the stream of a client that waits for no acknowledgement ends."""
        # A phone is behind a port forwarder, which reads and closes in order even if the app hangs.
        if not self._may_be_phone_app:
            self._update_read_state(state)

    def _update_read_state(self, state: ReadState) -> None:
        has_stayed = self._connection.last_open_time_s >= self._deadline_s
        if has_stayed and not (self.is_phone_app or self.has_sent_command):
            self.read_state = state

    def _discard_old_texts(self) -> None:
        while (
            self._recent_texts and self._recent_texts[0][0] <= time.monotonic() - MAX_ROUND_TRIP_S
        ):
            self._recent_texts.popleft()
