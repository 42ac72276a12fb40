"""Protocol switches, set with `--option KEY=VALUE`. All nodes of a mesh use the same values."""

from collections.abc import Mapping
from typing import Literal

import msgspec


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    access: Literal["rounds", "contention"] = "rounds"
    repair_period: int = 0
    wide_per_slot: float = 3.5
    wide_cost: float = 2.2
    backlog_target: float = 30
    min_overlap_db: float = 25
    request_backoff: float = 0.8
    max_demand: float = 255
    wide_backoff: float = 0.6
    harmless_db: float = -3
    startup_slot_count: int = 44
    open_margin_db: float = 28
    open_probability: float = 0.25
    max_delay_per_owner: float = 0.95
    slot_count: int = 0
    uplink_slot_count: int = 0
    pass_count: int = 2
    message_pass_count: int = 0
    relay_rotation: bool = False
    block_slack: float = 1.0
    backlog_weight: float = 0.5
    downlink_reserve_ms: int = 250
    retry_factor: float = 0.2
    slot_yield: float = 0.55
    delay_gain: float = 0.3
    delay_release: float = 0.3
    repeater_server_penalty_db: float = 5
    late_share: float = 0.3
    late_gain: float = 4
    stream_request_probability: float = 0.15
    poll_slack: float = 1.0
    radio_target_db: float = 42


def parse_options(options: Mapping[str, str]) -> Options:
    try:
        return msgspec.convert(dict(options), Options, strict=False)
    except msgspec.ValidationError as error:
        raise ValueError(f"invalid protocol option: {error}") from error
