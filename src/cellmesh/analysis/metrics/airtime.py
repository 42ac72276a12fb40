"""Duty cycles, airtime by purpose, and what the airtime achieved."""

from dataclasses import dataclass

import numpy as np

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import INJECTED_SENDER, PURPOSES
from cellmesh.analysis.intervals import SECOND_US, Floats
from cellmesh.analysis.metrics.duty_limit import check_duty_limit
from cellmesh.analysis.metrics.percentiles import Figures, compute_share
from cellmesh.analysis.violations import ViolationKind, ViolationLog
from cellmesh.channel.airtime import compute_airtime_us
from cellmesh.scenario.model import NodeKind


@dataclass(frozen=True, slots=True)
class AirtimeResult:
    figures: Figures
    duty_cycles: Floats


def measure_airtime(
    history: History, record_counts: dict[str, int], log: ViolationLog
) -> AirtimeResult:
    """`record_counts` holds the number of versions and messages that were new to a reader."""
    is_genuine = history.frames["sender"] != INJECTED_SENDER
    frames = {name: column[is_genuine] for name, column in history.frames.items()}
    sizes_bytes = np.stack([frames[f"{purpose}_bytes"] for purpose in PURPOSES])
    counted_bytes = sizes_bytes.sum(axis=0)
    payload_bytes = np.fromiter(map(len, frames["payload"]), np.int64)
    for row in np.flatnonzero((counted_bytes != payload_bytes) | (sizes_bytes < 0).any(axis=0)):
        sender = frames["sender"][row]
        detail = (
            f"frame_id={frames['frame_id'][row]} has {payload_bytes[row]} bytes, "
            f"but its purposes count {sizes_bytes[:, row].tolist()}"
        )
        kind = ViolationKind.PURPOSE_SIZES_MISMATCH
        log.add(frames["start_us"][row], kind, sender, sender, detail)

    airtimes_us = (np.minimum(frames["end_us"], history.end_us) - frames["start_us"]).clip(0)
    total_us = int(airtimes_us.sum())
    # The airtime of an empty frame is overhead; the rest is divided evenly among the bytes.
    payload_us = (airtimes_us - compute_airtime_us(history.scenario.settings.radio, 0)).clip(0)
    purpose_us = (sizes_bytes * (payload_us / np.maximum(counted_bytes, 1))).sum(axis=1)
    purpose_us[PURPOSES.index("overhead")] += total_us - purpose_us.sum()
    duty_cycles = np.bincount(frames["sender"], airtimes_us, history.node_count) / history.end_us
    is_repeater = np.array([node.kind is NodeKind.REPEATER for node in history.scenario.nodes])
    record_counts = {**record_counts, "total": sum(record_counts.values())}
    figures = {
        "max_duty_cycle": {
            "radio": float(duty_cycles[~is_repeater].max(initial=0)),
            "repeater": float(duty_cycles[is_repeater].max(initial=0)),
        },
        "duty_cycle_limit": check_duty_limit(history),
        "airtime_share": {
            purpose: round(compute_share(airtime_us, total_us), 6)
            for purpose, airtime_us in zip(PURPOSES, purpose_us, strict=True)
        },
        "airtime_s": total_us / SECOND_US,
        "frame_count": len(airtimes_us),
        "reception_count": len(history.receptions["frame_id"]),
        "useful_records_per_airtime_s": {
            name: round(compute_share(count, total_us / SECOND_US), 3)
            for name, count in record_counts.items()
        },
    }
    return AirtimeResult(figures, duty_cycles)
