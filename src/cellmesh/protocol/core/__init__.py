"""Every safety rule: the clock, cells, presence, mail and their store. See `node_state.py`."""
