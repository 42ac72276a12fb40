"""Tables by cell kind and owner. Few owners have places, so those kinds have sparse columns."""

from collections.abc import Container, Iterable
from typing import Generic, Protocol, TypeVar

from cellmesh.protocol.core.records import DISPLACED_KINDS
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

T = TypeVar("T")


class Column(Protocol[T]):
    def __getitem__(self, address: int, /) -> T: ...

    def __setitem__(self, address: int, value: T, /) -> None: ...


class _SparseColumn(dict[int, T], Generic[T]):
    __slots__ = ("_default",)

    def __init__(self, default: T) -> None:
        self._default = default

    def __missing__(self, address: int) -> T:
        return self._default


def create_table(dense_kinds: Container[int], default: T) -> list[Column[T]]:
    """Return a column for each kind. Those of `dense_kinds` are lists, which are faster."""
    return [
        [default] * MAX_NODE_COUNT if kind in dense_kinds else _SparseColumn(default)
        for kind in range(DISPLACED_KINDS.stop)
    ]


def iterate_column(column: Column[T | None]) -> Iterable[T]:
    """Yield the values that are set."""
    assert isinstance(column, dict | list)
    return filter(None, column.values() if isinstance(column, dict) else column)
