"""Who transmits when: carrier sense, or rounds timed from the root."""
