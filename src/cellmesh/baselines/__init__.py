"""Flooding protocols behind the `MeshNode` interface, for comparison with cell replication.

They model the frame sizes and forwarding rules of the originals, not their wire formats or ciphers.
"""
