"""Logs a repeating failure once, and its end."""

import logging

logger = logging.getLogger(__name__)


class OutageLog:
    def __init__(self, subject: str) -> None:
        self._subject = subject
        self._reasons: set[str] = set()

    def report_failure(self, error: Exception) -> None:
        reason = str(error) or type(error).__name__
        if reason not in self._reasons:
            logger.warning("Waiting for %s: %s", self._subject, reason)
        self._reasons.add(reason)

    def report_recovery(self) -> None:
        if self._reasons:
            logger.warning("Resumed with %s", self._subject)
        self._reasons.clear()
