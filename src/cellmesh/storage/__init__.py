"""The durable store of a node: SQLite, or a simulated disk."""
