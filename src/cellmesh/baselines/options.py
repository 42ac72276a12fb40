"""The tunables of the flooding baselines, parsed from `BootContext.options`."""

import csv
from collections.abc import Mapping
from typing import Annotated, Literal, TypeVar

import msgspec

from cellmesh.protocol.provisioning import Member, NodeKind

Count = Annotated[int, msgspec.Meta(ge=0)]
AttemptCount = Annotated[int, msgspec.Meta(ge=1, le=16)]
Seconds = Annotated[float, msgspec.Meta(ge=1, le=1e7)]
Factor = Annotated[float, msgspec.Meta(ge=0, le=100)]


class FloodingOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The options that both baselines share. The defaults are the stock forwarding rules."""

    routers: str = "all"  # The repeaters that route: "all", or their names as a CSV row.
    position_interval_s: Seconds = 30
    telemetry_interval_s: Seconds = 120
    # A radio reports early after it has moved so far, at most so often.
    smart_distance_m: Annotated[float, msgspec.Meta(ge=0)] = 100
    smart_interval_s: Seconds = 300
    interval_scaling: bool = True  # Longer intervals above 40 online nodes, except on routers.
    utilization_gate_percent: Factor = 25  # Reports wait above this use; 0 turns them off.
    node_table_size: Count = 0  # 0 is unlimited; stock handhelds hold 80 to 250 nodes.
    direct_attempts: AttemptCount = 1  # End-to-end sends of a direct message without a receipt.
    direct_timeout_s: Seconds = 15
    link_attempts: AttemptCount = 3  # Transmissions of a text until a relay of it is heard.

    def is_router(self, member: Member) -> bool:
        return member.kind is NodeKind.REPEATER and (
            self.routers == "all" or member.name in next(csv.reader([self.routers]))
        )


class ManagedFloodOptions(FloodingOptions, frozen=True):
    hop_limit: Annotated[int, msgspec.Meta(ge=0, le=7)] = 3
    radio_role: Literal["client", "client_mute"] = "client"  # Also of repeaters not in `routers`.
    router_role: Literal["router", "client"] = "router"
    zero_cost_hops: bool = False  # A router spends no hop on another router's relay.
    text_cancel_count: AttemptCount = 1  # Duplicates that cancel a client's relay of a text.


class RepeaterFloodOptions(FloodingOptions, frozen=True):
    interval_scaling: bool = False
    utilization_gate_percent: Factor = 100
    direct_attempts: AttemptCount = 4
    link_attempts: AttemptCount = 1
    hop_limit: Annotated[int, msgspec.Meta(ge=0, le=32)] = 32
    relay_delay_airtimes: Factor = 2.5  # The longest delay of a flood relay.
    airtime_factor: Factor = 1.0  # Silence after a transmission, in units of its airtime.


OptionsT = TypeVar("OptionsT", bound=FloodingOptions)


def parse_options(options: Mapping[str, str], options_type: type[OptionsT]) -> OptionsT:
    try:
        return msgspec.convert(dict(options), options_type, strict=False)
    except msgspec.ValidationError as error:
        known_keys = ", ".join(options_type.__struct_fields__)
        raise ValueError(f"invalid protocol option: {error}; the keys are {known_keys}") from error
