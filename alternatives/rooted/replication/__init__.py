"""What a node sends: its own changes, what it relays, and repair."""
