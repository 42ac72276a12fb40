"""Hosting a node: its clocks, disk, radio and clients."""
