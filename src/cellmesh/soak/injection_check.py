"""Checks from the history that no corrupt frame, and no detectable replay, was accepted."""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from cellmesh.analysis.details import NamedViolation
from cellmesh.analysis.history.reading import Event, History
from cellmesh.analysis.history.schema import INJECTED_SENDER, EventType
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.violations import ViolationKind
from cellmesh.soak.findings import Finding

# What docs/guarantees.md says that an undetectable replay can cause, and for how long.
REGRESSION_KINDS = (
    ViolationKind.VERSION_REGRESSION,
    ViolationKind.OLD_SESSION_PREFERRED,
    ViolationKind.LATER_WRITE_DISPLACED,
)
EVIDENCE_KINDS = (ViolationKind.LATE_GONE, ViolationKind.CELL_AGE_UNDERSTATED)
REPLAY_EFFECT_US = 930_000_000
MAX_CLOCK_SPREAD_S = 5  # Correct wall clocks differ by less.
MAX_MESH_CLOCK_LAG_US = 30_000_000  # With correct wall clocks, no mesh clock lags by more.


class Replay(NamedTuple):
    """An accepted replay that its receiver could not detect."""

    time_us: int
    receiver_name: str
    sender_name: str
    has_lost_disk: bool  # The receiver. With its disk, it knows every version that it has shown.
    follows_replay: bool  # So it may have been on time, and its rows of other owners used.

    def explains_violation(self, violation: NamedViolation) -> bool:
        return (
            violation.kind in EVIDENCE_KINDS + REGRESSION_KINDS * self.has_lost_disk
            and violation.node == self.receiver_name
            and 0 <= violation.time_us - self.time_us <= REPLAY_EFFECT_US
            and (self.follows_replay or violation.owner == self.sender_name)
        )


@dataclass(slots=True)
class InjectionResult:
    findings: list[Finding] = field(default_factory=list)
    replays: list[Replay] = field(default_factory=list)

    def is_replay_effect(self, violation: NamedViolation) -> bool:
        return any(replay.explains_violation(violation) for replay in self.replays)


class EventIndex:
    def __init__(self, history: History, event_type: EventType) -> None:
        self._events: defaultdict[int, list[Event]] = defaultdict(list)
        for event in history.iterate_events(event_type):
            self._events[event.node].append(event)

    def find_latest(self, node: int, time_us: int) -> Event:
        events = self._events[node]
        return events[bisect_right(events, time_us, key=lambda event: event.time_us) - 1]


def _are_wall_clocks_correct(run: Run) -> bool:
    origins_s = [each.clock_origin_s for node in run.sessions.values() for each in node.values()]
    set_origins_s = [each for each in origins_s if each is not None]
    return len(set_origins_s) == len(origins_s) and (
        max(set_origins_s) - min(set_origins_s) < MAX_CLOCK_SPREAD_S
    )


def check_injected_frames(run: Run) -> InjectionResult:
    """A replay is detectable if the receiver accepted that or a later frame of its sender.

    Only acceptances since the receiver's last boot count, and only those whose epoch is at least
    the replay's. After the sender lost its disk, an old frame with a higher epoch than any that
    the receiver knows is byte for byte what a new boot could send. If all wall clocks are correct,
    the mesh clock reveals it after a current frame of any sender.
    """
    history, result, has_common_clock = (
        run.history,
        InjectionResult(),
        _are_wall_clocks_correct(run),
    )
    heard_us: dict[tuple[int, int], int] = {}  # By (receiver, its boot time): the last new frame.
    misled_nodes: set[int] = set()  # They accepted a replay, so their clocks may lag.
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
        boot = (receiver, boots.find_latest(receiver, time_us).time_us)
        newest_ids = accepted_ids[*boot, sender]
        if original_id == frame_id:
            if has_common_clock and sender not in misled_nodes:
                heard_us[boot] = time_us
        elif heard_us.get(boot, 0) > sent_us + MAX_MESH_CLOCK_LAG_US or any(
            other_epoch >= epoch and other_id >= original_id
            for other_epoch, other_id in newest_ids.items()
        ):
            description = f"{prefix} frame_id={original_id} of {sender=} again"
            result.findings.append(Finding("replay_accepted", description))
        else:
            names = run.node_names[receiver], run.node_names[sender]
            has_lost_disk = run.disks.has_lost_disk(receiver, 0, time_us)
            follows_replay = (receiver, sender) in replayed_links
            result.replays.append(Replay(time_us, *names, has_lost_disk, follows_replay))
            misled_nodes.add(receiver)
            replayed_links.add((receiver, sender))
        newest_ids[epoch] = max(newest_ids.get(epoch, -1), original_id)
    return result
