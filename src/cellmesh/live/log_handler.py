"""Logging to standard error that cannot stop the process, even if nothing reads the output."""

import contextlib
import logging
import os
import sys
import threading
from collections import deque

WRITE_TIMEOUT_S = 0.5  # Waited for once each time that the output becomes blocked.
MAX_QUEUED_LINE_COUNT = 10_000


class NonBlockingHandler(logging.Handler):
    """A thread writes the lines, and ends when none is left. Of too many, the oldest are lost."""

    _is_writing: bool

    def __init__(self) -> None:
        super().__init__()
        self._reset_queue()
        os.register_at_fork(after_in_child=self._reset_queue)

    def emit(self, record: logging.LogRecord) -> None:
        line = f"{self.format(record)}\n"
        with self._queue_lock:
            self._lines.append(line)
            if self._is_writing:
                return
            self._is_writing = True
        thread = threading.Thread(target=self._write_lines, daemon=True)
        try:
            thread.start()
        except RuntimeError:  # The process has reached its limit of threads.
            self._write_lines()
        else:
            thread.join(WRITE_TIMEOUT_S)  # The caller may be about to exit.

    def _reset_queue(self) -> None:
        self._queue_lock = threading.Lock()
        self._lines: deque[str] = deque(maxlen=MAX_QUEUED_LINE_COUNT)
        self._is_writing = False

    def _write_lines(self) -> None:
        while True:
            with self._queue_lock:
                if not self._lines:
                    self._is_writing = False
                    return
                line = self._lines.popleft()
            # Not through `sys.stderr`, whose lock would block the flush before each fork.
            with contextlib.suppress(OSError):
                data = line.encode(sys.stderr.encoding, "backslashreplace") if sys.stderr else b""
                while data:
                    data = data[os.write(sys.stderr.fileno(), data) :]
