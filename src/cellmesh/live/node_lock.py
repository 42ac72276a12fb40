"""Keeps a restore and a running node apart. Each node has one byte of a lock file."""

import contextlib
import fcntl
from typing import BinaryIO

from cellmesh.client.connection import Connection, UnavailableError
from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.storage.files import create_private_directory
from cellmesh.storage.store import StoreError

NODE_LOCK_NAME = "nodes.lock"
CONNECT_TIMEOUT_S = 1.0


def open_lock_file(directory: DataDirectory) -> BinaryIO:
    """Closing the file releases its locks."""
    path = directory.socket_directory / NODE_LOCK_NAME
    try:
        create_private_directory(path.parent)
        return path.open("a+b")
    except OSError as error:
        raise StoreError(f"cannot open {path}: {error.strerror}") from error


def lock_for_boot(lock_file: BinaryIO, address: int) -> None:
    """Wait for a restore of the node that is in progress."""
    fcntl.lockf(lock_file, fcntl.LOCK_SH, 1, address)


def lock_for_restore(
    lock_file: BinaryIO, directory: DataDirectory, address: int, name: str
) -> None:
    with contextlib.suppress(BlockingIOError, PermissionError):
        fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, address)
        try:  # A node of an earlier release runs without the lock.
            Connection(directory.get_node_socket_path(address), name, CONNECT_TIMEOUT_S).close()
        except UnavailableError:
            return
    raise InputError(
        f"node {name!r} is running; stop it with `cellmesh stop` or `cellmesh kill` first"
    )
