"""Checks from the history that no corrupt frame, and no detectable replay, was accepted."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import INJECTED_SENDER, EventType
from cellmesh.soak.findings import Finding


def check_injected_frames(history: History) -> Iterator[Finding]:
    """A replay is detectable if the receiver accepted that or a later frame of its sender.

    Only acceptances since the receiver's last boot count.
    """
    frame_ids, senders, ends_us, payloads = (
        history.frames[name].tolist() for name in ("frame_id", "sender", "end_us", "payload")
    )
    frames = dict(zip(frame_ids, zip(senders, ends_us, payloads, strict=True), strict=True))
    originals = {
        payload: (sender, frame_id)
        for frame_id, (sender, _, payload) in frames.items()
        if sender != INJECTED_SENDER
    }
    boot_times_us = defaultdict(list)
    for row in history.find_events(EventType.BOOT):
        boot_times_us[history.events["node"][row]].append(history.events["time_us"][row])
    newest_accepted: dict[tuple[int, int, int], int] = {}  # By (receiver, boot number, sender).
    receptions = history.receptions
    accepted = (receptions[name][receptions["is_accepted"]] for name in ("frame_id", "receiver"))
    for frame_id, receiver in zip(*(column.tolist() for column in accepted), strict=True):
        sender, end_us, payload = frames[frame_id]
        original_id = frame_id
        if sender == INJECTED_SENDER:
            prefix = f"{end_us / 1e6:.3f} s {history.scenario.nodes[receiver].name} accepted"
            if payload not in originals:
                yield Finding("corrupt_frame_accepted", f"{prefix} {payload.hex()}")
                continue
            sender, original_id = originals[payload]
        key = (receiver, bisect_right(boot_times_us[receiver], end_us), sender)
        newest_id = newest_accepted.get(key, -1)
        if original_id != frame_id and original_id <= newest_id:
            yield Finding(
                "replay_accepted",
                f"{prefix} frame_id={original_id} after frame_id={newest_id} of sender={sender}",
            )
        newest_accepted[key] = max(newest_id, original_id)
