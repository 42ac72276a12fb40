"""What a sweep sends to a worker process, and what it gets back."""

import hashlib
import sys
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto
from importlib.metadata import version
from typing import Generic, NamedTuple, TypeVar

import msgspec

from cellmesh.node.protocols import PROTOCOLS, get_node_factory
from cellmesh.simulation.program_version import compute_program_version, compute_protocol_digest

Result = TypeVar("Result")

_NUMERIC_LIBRARIES = ("numpy", "numba")


@dataclass(frozen=True)
class Task(Generic[Result]):
    """A call whose result depends only on its arguments and on the program's version."""

    function: Callable[..., Result]  # Defined at the top level of a module.
    arguments: tuple[object, ...]  # msgspec encodes them and the result.
    result_type: type[Result]
    protocol: str
    description: str

    def compute_key(self, program_version: str) -> str | None:
        """Return None for a user's protocol, whose version does not cover what it imports."""
        if self.protocol not in PROTOCOLS:
            return None
        call = (program_version, self.function.__module__, self.function.__name__, self.arguments)
        return hashlib.sha256(encode_value(call)).hexdigest()


class Request(NamedTuple):
    protocol: str
    program_version: str
    pickled_task: bytes  # Only a worker of `program_version` unpickles it.


class Status(Enum):
    COMPLETED = auto()
    REFUSED = auto()  # By an `InputError`.
    FAILED = auto()  # By any other exception.
    OTHER_VERSION = auto()
    PROCESS_LOST = auto()  # The task may be the cause, as when it exhausts the memory.
    MACHINE_LOST = auto()


class Reply(NamedTuple):
    status: Status
    error: str = ""
    encoded_result: bytes = b""


def encode_value(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=lambda numpy_scalar: numpy_scalar.item())


def describe_program_version(protocol: str) -> str:
    """Name everything, apart from a task's arguments, on which its result depends."""
    parts = [
        f"cellmesh {compute_program_version()}",
        f"Python {sys.version_info.major}.{sys.version_info.minor}",
        *(f"{name} {version(name)}" for name in _NUMERIC_LIBRARIES),
    ]
    if protocol not in PROTOCOLS:
        get_node_factory(protocol)  # Makes the working directory importable.
        parts.append(f"{protocol} {compute_protocol_digest(protocol).hex()[:12]}")
    return ", ".join(parts)
