"""The sans-I/O node: it takes frames, writes and time, and returns effects."""
