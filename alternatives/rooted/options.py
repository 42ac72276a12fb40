"""Protocol switches, set with `--option KEY=VALUE`. All nodes of a mesh use the same values."""

from collections.abc import Mapping
from typing import Literal

import msgspec


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # "contention" needs no schedule but cannot carry a large mesh: journal/carrier-sense.md.
    access: Literal["rounds", "contention"] = "rounds"


def parse_options(options: Mapping[str, str]) -> Options:
    try:
        return msgspec.convert(dict(options), Options, strict=False)
    except msgspec.ValidationError as error:
        raise ValueError(f"invalid protocol option: {error}") from error
