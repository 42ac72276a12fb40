"""Checks from the history that no corrupt frame, and no detectable replay, was accepted."""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from cellmesh.analysis.details import NamedViolation
from cellmesh.analysis.history.reading import Event, History
from cellmesh.analysis.history.schema import INJECTED_SENDER, EventType
from cellmesh.analysis.violations import ViolationKind
from cellmesh.soak.findings import Finding

# What docs/guarantees.md says that an undetectable replay can cause, and for how long.
REPLAY_EFFECT_KINDS = (
    ViolationKind.VERSION_REGRESSION,
    ViolationKind.OLD_SESSION_PREFERRED,
    ViolationKind.LATER_WRITE_DISPLACED,
    ViolationKind.LATE_GONE,
)
REPLAY_EFFECT_US = 930_000_000


class Replay(NamedTuple):
    """An accepted replay that its receiver could not detect."""

    time_us: int
    sender_name: str
    follows_replay: bool  # So it may have been on time, and its rows of other owners used.


@dataclass(slots=True)
class InjectionResult:
    findings: list[Finding] = field(default_factory=list)
    replays: list[Replay] = field(default_factory=list)

    def is_replay_effect(self, violation: NamedViolation) -> bool:
        return violation.kind in REPLAY_EFFECT_KINDS and any(
            0 <= violation.time_us - replay.time_us <= REPLAY_EFFECT_US
            and (replay.follows_replay or violation.owner == replay.sender_name)
            for replay in self.replays
        )


class EventIndex:
    def __init__(self, history: History, event_type: EventType) -> None:
        self._events: defaultdict[int, list[Event]] = defaultdict(list)
        for event in history.iterate_events(event_type):
            self._events[event.node].append(event)

    def find_latest(self, node: int, time_us: int) -> Event:
        events = self._events[node]
        return events[bisect_right(events, time_us, key=lambda event: event.time_us) - 1]


def check_injected_frames(history: History) -> InjectionResult:
    """A replay is detectable if the receiver accepted that or a later frame of its sender.

    Only acceptances since the receiver's last boot count, and only those whose epoch is at least
    the replay's. After the sender lost its disk, an old frame with a higher epoch than any that
    the receiver knows is byte for byte what a new boot could send.
    """
    result = InjectionResult()
    columns = (history.frames[name].tolist() for name in ("sender", "start_us", "payload"))
    frames = dict(zip(history.frames["frame_id"].tolist(), zip(*columns, strict=True), strict=True))
    original_ids = {frame[2]: key for key, frame in frames.items() if frame[0] != INJECTED_SENDER}
    boots = EventIndex(history, EventType.BOOT)
    sessions = EventIndex(history, EventType.SESSION_STARTED)
    # (receiver, its boot time, sender) -> epoch -> the newest accepted frame id.
    accepted_ids: defaultdict[tuple[int, int, int], dict[int, int]] = defaultdict(dict)
    replayed_links: set[tuple[int, int]] = set()
    receptions = history.receptions
    accepted = (receptions[name][receptions["is_accepted"]] for name in ("frame_id", "receiver"))
    for frame_id, receiver in zip(*(column.tolist() for column in accepted), strict=True):
        _, time_us, payload = frames[frame_id]
        prefix = f"{time_us / 1e6:.3f} s {history.scenario.nodes[receiver].name} accepted"
        if payload not in original_ids:
            result.findings.append(Finding("corrupt_frame_accepted", f"{prefix} {payload.hex()}"))
            continue
        original_id = original_ids[payload]
        sender, sent_us, _ = frames[original_id]
        epoch = sessions.find_latest(sender, sent_us).epoch
        newest_ids = accepted_ids[receiver, boots.find_latest(receiver, time_us).time_us, sender]
        if original_id < frame_id and any(
            other_epoch >= epoch and other_id >= original_id
            for other_epoch, other_id in newest_ids.items()
        ):
            description = f"{prefix} frame_id={original_id} of {sender=} again"
            result.findings.append(Finding("replay_accepted", description))
        elif original_id < frame_id:
            sender_name = history.scenario.nodes[sender].name
            result.replays.append(
                Replay(time_us, sender_name, (receiver, sender) in replayed_links)
            )
            replayed_links.add((receiver, sender))
        newest_ids[epoch] = max(newest_ids.get(epoch, -1), original_id)
    return result
