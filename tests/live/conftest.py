from tests.support.live_mesh import live_mesh

__all__ = ["live_mesh"]
