"""Protocol switches, set with `--option KEY=VALUE`. All nodes of a mesh use the same values."""

from collections.abc import Mapping
from typing import Literal

import msgspec


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # "contention" needs no schedule but cannot carry a large mesh: journal/carrier-sense.md.
    access: Literal["rounds", "contention"] = "rounds"
    polls: int = 90
    pollb: int = 420
    slots: int = 0
    mslots: int = 2
    bb: int = 255
    red: int = 8
    sends: int = 2
    rp: float = 0.1
    ep: float = 0.03
    a: float = 22
    b: float = 250
    c: float = 0


def parse_options(options: Mapping[str, str]) -> Options:
    try:
        return msgspec.convert(dict(options), Options, strict=False)
    except msgspec.ValidationError as error:
        raise ValueError(f"invalid protocol option: {error}") from error
