"""Lets only one process use the state that a kind of gateway keeps for a node."""

import contextlib
import fcntl
from collections.abc import Iterator

from cellmesh.errors import InputError
from cellmesh.gateways.follower import NodeLocator
from cellmesh.storage.files import create_private_directory


@contextlib.contextmanager
def lock_gateway(locator: NodeLocator, kind: str) -> Iterator[None]:
    """Raise `InputError` if the node already has a gateway of this `kind`."""
    lock_path = locator.get_state_path(kind, "lock")
    with contextlib.ExitStack() as stack:
        try:
            create_private_directory(lock_path.parent)
            fcntl.flock(stack.enter_context(lock_path.open("ab")), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(
                f"`cellmesh gateway {kind}` is already running for node {locator.node_name!r}"
            ) from None
        except OSError as error:
            raise InputError(f"cannot lock {lock_path}: {error.strerror}") from error
        yield
