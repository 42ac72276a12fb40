"""Messages: the rings that hold them, the outbox and ordered delivery."""
