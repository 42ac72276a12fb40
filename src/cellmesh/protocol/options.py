"""Protocol switches, set with `--option KEY=VALUE`. All nodes of a mesh use the same values."""

from collections.abc import Mapping
from typing import Literal

import msgspec


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    access: Literal["rounds", "contention"] = "rounds"
    repair_period: int = 0
    wide_per_slot: float = 3.5
    backlog_target: float = 50
    min_overlap_db: float = 25
    request_backoff: float = 0.8
    wide_backoff: float = 0.6
    named_always: bool = True
    direct_margin_db: float = 14
    min_poll_margin_db: float = 9
    crew_request_probability: float = 0.35
    min_poll_size: int = 33
    block_slack: float = 1.12
    polled_margin_db: float = 16
    harmless_db: float = -6
    startup_slot_count: int = 46
    open_margin_db: float = 28
    max_delay_per_owner: float = 1.15
    slot_count: int = 0
    uplink_slot_count: int = 0
    second_pass: Literal["alternate", "parity", "copy", "messages"] = "parity"
    parity_period: int = 2
    rotation: float = 0.7
    wide_period: int = 2
    startup_backlog: float = 60
    startup_gain: float = 0.01
    parity_wait_rounds: int = 6
    relay_set_count: int = 4
    max_poll_size: int = 99
    heartbeat_s: int = 390
    backlog_weight: float = 1.0
    forward_reserve_ms: int = 650
    retry_factor: float = 0.55
    slot_yield: float = 0.85
    delay_gain: float = 0.5
    delay_release: float = 0.3
    repeater_server_penalty_db: float = 5
    late_share: float = 0.65
    late_gain: float = 4
    stream_request_probability: float = 0.15
    poll_slack: float = 1.0
    radio_target_db: float = 42


def parse_options(options: Mapping[str, str]) -> Options:
    try:
        return msgspec.convert(dict(options), Options, strict=False)
    except msgspec.ValidationError as error:
        raise ValueError(f"invalid protocol option: {error}") from error
