from tests.support.small_mesh import start_mesh

__all__ = ["start_mesh"]
