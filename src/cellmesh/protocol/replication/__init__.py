"""The replication log: election, forwarding to the sequencer, and repair."""
