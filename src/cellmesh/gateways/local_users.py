"""Identifies the local user at the other end of a TCP connection, by Linux's sock_diag(7).

A data directory is its owner's alone, but every local user can connect to a loopback port.
"""

import os
import socket
import struct
from pathlib import Path
from typing import Any

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
TCP_LISTEN_STATE = 10
ALL_BITS = 0xFFFFFFFF  # As the states, every state; as a cookie, none.
ROOT_UID = 0

_HEADER = struct.Struct("=IHHII")  # nlmsghdr
_REQUEST = struct.Struct("=BBxxI4s16s16sIII")  # inet_diag_req_v2
_RESPONSE = struct.Struct("=xB62xII")  # The state, UID and inode in inet_diag_msg.


def is_trusted_peer(data_directory: Path, local_address: Any, peer_address: Any) -> bool:
    """Return whether the peer is a local process that could open `data_directory` itself.

    That is one of its owner, of this process's user, or of root. The addresses are from
    `getsockname` and `getpeername`. Raise `OSError` if the kernel cannot be asked.
    """
    uid = read_peer_uid(local_address, peer_address)
    if uid is None or uid in (ROOT_UID, os.geteuid()):
        return uid is not None
    return data_directory.exists() and uid == data_directory.stat().st_uid


def read_peer_uid(local_address: Any, peer_address: Any) -> int | None:
    """Return None if the peer is on another machine, or has closed its socket."""
    family = socket.AF_INET6 if ":" in peer_address[0] else socket.AF_INET
    addresses = (peer_address, local_address)  # The source and destination of the peer's socket.
    request = _REQUEST.pack(
        family,
        socket.IPPROTO_TCP,
        ALL_BITS,
        struct.pack("!HH", *(each[1] for each in addresses)),
        *(socket.inet_pton(family, each[0].partition("%")[0]) for each in addresses),
        0,  # Any interface.
        ALL_BITS,
        ALL_BITS,
    )
    header = _HEADER.pack(_HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        response = kernel.recv(4096)
    if _HEADER.unpack_from(response)[1] != SOCK_DIAG_BY_FAMILY:  # There is no such socket.
        return None
    state, uid, inode = _RESPONSE.unpack_from(response, _HEADER.size)
    # Without a match, the kernel returns a listener on the peer's port. A closed socket has no
    # inode, and may be listed with the UID of root.
    return int(uid) if inode and state != TCP_LISTEN_STATE else None
