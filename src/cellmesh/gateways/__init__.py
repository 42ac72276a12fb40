"""Servers that present one node of a live mesh to other clients."""
