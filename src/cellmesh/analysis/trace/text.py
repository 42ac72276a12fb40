"""The lines of a trace."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from cellmesh.analysis.conclusions import join_first_texts
from cellmesh.analysis.history.reading import History
from cellmesh.analysis.intervals import Integers
from cellmesh.analysis.report.formatting import format_count
from cellmesh.analysis.trace.replay import TracedFrame, explain_frames
from cellmesh.analysis.trace.subjects import Step, Subject
from cellmesh.analysis.truth.lifecycle import MAX_REPORT_DELAY_US
from cellmesh.analysis.violations import format_time
from cellmesh.channel.explanation import ReceptionOutcome

TIME_WIDTH = 12
_REJECTED_LABEL = "received but not accepted"
_INDENT = " " * (TIME_WIDTH + 4)


def _format_line(time_us: int, text: str) -> str:
    return f"{format_time(time_us):>{TIME_WIDTH}}  {text}"


def _format_power(power_mw: float) -> str:
    return f"{10 * math.log10(power_mw):.1f} dBm"


def _get_time_us(entry: TracedFrame | Step) -> int:
    return entry.time_us if isinstance(entry, Step) else entry.frame.end_us


@dataclass(frozen=True, slots=True)
class TraceFormatter:
    history: History
    subject: Subject
    reader: int | None  # Describe only this node's receptions.
    max_name_count: int

    def list_lines(self, start_us: float, end_us: float) -> Iterator[str]:
        """A frame is listed at its end. Equal steps within 50 ms share a line."""
        subject, frames = self.subject, self.history.frames
        is_inside = (start_us <= frames["end_us"]) & (frames["end_us"] <= end_us)
        traced_frames = explain_frames(
            self.history, np.intersect1d(subject.frame_ids, frames["frame_id"][is_inside])
        )
        yield f"{subject.title}: {format_count(len(traced_frames), 'frame')}"
        entries: list[TracedFrame | Step] = [*traced_frames]
        entries += (
            step
            for step in subject.steps
            if start_us <= step.time_us <= end_us
            and (self.reader is None or step.node in (self.reader, subject.owner))
        )
        steps: list[Step] = []
        for entry in sorted(entries, key=_get_time_us):
            if isinstance(entry, Step):
                steps.append(entry)
            else:
                yield from self._describe_steps(steps)
                yield from self._describe_frame(entry)
                steps = []
        yield from self._describe_steps(steps)

    def _join_names(self, nodes: Iterable[int]) -> str:
        names = [self.history.scenario.nodes[node].name for node in dict.fromkeys(nodes)]
        return join_first_texts(names, self.max_name_count)

    def _describe_steps(self, steps: list[Step]) -> Iterator[str]:
        groups: list[list[Step]] = []
        latest_groups: dict[str, list[Step]] = {}
        for step in steps:
            group = latest_groups.get(step.label)
            if group is None or step.time_us > group[0].time_us + MAX_REPORT_DELAY_US:
                group = latest_groups[step.label] = []
                groups.append(group)
            group.append(step)
        for group in groups:
            names = self._join_names(step.node for step in group)
            yield _format_line(group[0].time_us, f"{group[0].label} {names}")

    def _describe_frame(self, traced: TracedFrame) -> Iterator[str]:
        frame, outcomes = traced.frame, traced.explanation.outcomes
        heading = _format_line(
            frame.end_us,
            f"frame {traced.frame_id} from {self._join_names([frame.sender])}, "
            f"{traced.size_bytes} bytes at {frame.tx_power_dbm:g} dBm",
        )
        if outcomes is None:
            yield f"{heading}: cut off before its end"
        elif not traced.is_reproduced:
            receivers = self._join_names(traced.recorded_receivers) or "no node"
            yield f"{heading}: received by {receivers}; the channel model does not reproduce this"
        elif self.reader is None:
            yield heading
            yield from self._describe_receivers(traced, outcomes)
        elif self.reader == frame.sender:
            yield heading
        else:
            outcome = ReceptionOutcome(outcomes[self.reader])
            yield f"{heading}: {self._describe_reception(traced, self.reader, outcome)}"

    def _describe_receivers(self, traced: TracedFrame, outcomes: Integers) -> Iterator[str]:
        """Recipients that still lack the message come first."""
        frame, waiting_until_us = traced.frame, self.subject.waiting_until_us
        groups = {each.name.lower(): np.flatnonzero(outcomes == each) for each in ReceptionOutcome}
        groups[_REJECTED_LABEL] = traced.rejecting_receivers
        for label, group in groups.items():
            nodes = group[group != frame.sender].tolist()
            waiting = [node for node in nodes if waiting_until_us.get(node, 0) >= frame.end_us]
            note = f" ({len(waiting)} waiting)" if waiting else ""
            if nodes:
                yield f"{_INDENT}{label} {len(nodes)}{note}: {self._join_names(waiting + nodes)}"

    def _describe_reception(self, traced: TracedFrame, node: int, outcome: ReceptionOutcome) -> str:
        explanation = traced.explanation
        text = _REJECTED_LABEL if node in traced.rejecting_receivers else outcome.name.lower()
        if explanation.power_mw[node]:
            text += f", {_format_power(explanation.power_mw[node])}"
        if outcome is ReceptionOutcome.COLLISION:
            interferer = self._join_names([explanation.interferers[node]])
            text += f" against {_format_power(explanation.interference_mw[node])} from {interferer}"
        return text
