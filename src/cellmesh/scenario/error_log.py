"""Collecting all errors of an input, so that one run reports them together."""

import contextlib
from collections.abc import Callable, Iterator
from typing import ParamSpec, TypeVar

from cellmesh.errors import InputError
from cellmesh.scenario.source import LocatedError, Location, format_locations

MAX_CAUSE_COUNT = 100

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")
Substitute = TypeVar("Substitute")


class ErrorLog:
    """The errors of one file. Equal causes are reported once, with all of their lines."""

    def __init__(self) -> None:
        self._locations_by_cause: dict[str, list[Location]] = {}

    def add_error(self, location: Location, cause: str) -> None:
        """Raise `InputError` instead of recording more than `MAX_CAUSE_COUNT` causes."""
        is_full = len(self._locations_by_cause) == MAX_CAUSE_COUNT
        if is_full and cause not in self._locations_by_cause:
            raise InputError(
                f"{self._format_errors()}\n{location}: stopped after {MAX_CAUSE_COUNT} errors"
            )
        self._locations_by_cause.setdefault(cause, []).append(location)

    def try_call(
        self,
        substitute: Substitute,
        function: Callable[Parameters, Result],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result | Substitute:
        """Return the result of `function`, or record its `LocatedError` and return `substitute`."""
        try:
            return function(*args, **kwargs)
        except LocatedError as error:
            self.add_error(error.location, error.cause)
            return substitute

    def raise_errors(self) -> None:
        """Raise one `InputError` with a line for each cause, if any was recorded."""
        if self._locations_by_cause:
            raise InputError(self._format_errors())

    def _format_errors(self) -> str:
        entries = sorted(self._locations_by_cause.items(), key=lambda entry: min(entry[1]))
        return "\n".join(f"{format_locations(locations)}: {cause}" for cause, locations in entries)


class FileErrors:
    """The errors of several files that are read independently."""

    def __init__(self) -> None:
        self._messages: list[str] = []

    @contextlib.contextmanager
    def capture_error(self) -> Iterator[None]:
        try:
            yield
        except InputError as error:
            self._messages.append(str(error))

    def raise_errors(self) -> None:
        if self._messages:
            raise InputError("\n".join(self._messages))
