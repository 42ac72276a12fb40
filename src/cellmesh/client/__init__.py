"""The typed client of a live mesh. See docs/client-api.md."""

from cellmesh.client.connection import ApiError, RequestRefusedError, UnavailableError
from cellmesh.client.mesh import MeshClient
from cellmesh.client.node import NodeClient, Subscription
from cellmesh.client.roster import RosterClient

__all__ = [
    "ApiError",
    "MeshClient",
    "NodeClient",
    "RequestRefusedError",
    "RosterClient",
    "Subscription",
    "UnavailableError",
]
