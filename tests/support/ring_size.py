"""Small rings, which a short history fills."""

import sys


def set_ring_size(monkeypatch, ring_size):
    for name, module in list(sys.modules.items()):
        if name.startswith("cellmesh.protocol.core.") and hasattr(module, "RING_SIZE"):
            monkeypatch.setattr(module, "RING_SIZE", ring_size)
        if name.startswith("cellmesh.protocol.core.") and hasattr(module, "MIN_LISTED_DISTANCE"):
            monkeypatch.setattr(module, "MIN_LISTED_DISTANCE", ring_size // 2)
