"""Promise 4 and the second half of promise 5: staleness, message delay and convergence."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass
from functools import partial

from audit.checks import Finding
from audit.checks.index import (
    CELL_NAMES,
    RecordIndex,
    convert_value,
    get_cell,
    get_stored_cell,
    is_present,
    list_cells,
)
from audit.checks.order import get_report_times_s
from cellmesh.client.model import NodeView, Version

MAX_STALENESS_S = 60
MAX_CONVERGENCE_S = 120
_SETTLING_S = 300


@dataclass
class Timing:
    samples_s: dict[str, list[float]]  # By the name of a figure.
    findings: list[Finding]


def measure_timing(index: RecordIndex) -> Timing:
    timing = Timing(defaultdict(list), [])
    _measure_staleness(index, timing)
    _measure_messages(index, timing)
    _measure_acknowledgements(index, timing)
    _measure_cell_convergence(index, timing)
    return timing


def _get_phase_name(index: RecordIndex, time_s: float) -> str | None:
    names = (name for name, start_s in reversed(index.phase_times_s.items()) if start_s <= time_s)
    return next(names, None)


def _measure_staleness(index: RecordIndex, timing: Timing) -> None:
    """Staleness is the time since the owner stored the first version newer than the shown one."""
    store_times_s = defaultdict[tuple[str, str], dict[Version, float]](dict)
    for (node, name, version), time_s in get_report_times_s(index).items():
        store_times_s[node, name][version] = time_s
    sorted_times_s = {key: sorted(times_s.values()) for key, times_s in store_times_s.items()}
    absences = {node: index.list_absences(node) for node in index.node_names}
    for reader in index.node_names:
        worst = (0.0, 0.0, "")
        for read, views in index.iterate_polls(reader):
            time_s, phase = read.start_s, _get_phase_name(index, read.start_s)
            interval = time_s - _SETTLING_S, time_s
            if phase not in ("steady", "faults") or not is_present(absences[reader], *interval):
                continue
            for (owner, name), times_s in sorted_times_s.items():
                if owner == reader or not is_present(absences[owner], *interval):
                    continue
                cell = get_cell(views.get(owner), name)
                shown_s = store_times_s[owner, name].get(cell.version, 0) if cell else 0
                newer_index = bisect.bisect_right(times_s, shown_s)
                staleness_s = max(0, time_s - times_s[newer_index]) if times_s[newer_index:] else 0
                timing.samples_s[f"{name} staleness, {phase}"].append(staleness_s)
                if phase == "steady":
                    worst = max(worst, (staleness_s, time_s, f"{owner} {name}"))
        if worst[0] > MAX_STALENESS_S:
            detail = f"{worst[2]} is {worst[0]:.0f} s stale"
            timing.findings.append(Finding("stale_copy", worst[1], reader, detail))


def _measure_messages(index: RecordIndex, timing: Timing) -> None:
    quiet_s = index.phase_times_s["quiet"]
    absences = {node: index.list_absences(node) for node in index.node_names}
    for reader in index.node_names:
        last = (0.0, "")
        for sender, sends in index.sends.items():
            for send in sends:
                if not send.result or not index.is_recipient(reader, send):
                    continue
                time_s = index.delivery_times_s[send.text].get(reader, math.inf)
                phase = _get_phase_name(index, send.start_s)
                interval = send.start_s - _SETTLING_S, send.start_s + 120
                if phase in ("steady", "faults", "peak") and is_present(
                    absences[reader] + absences[sender], *interval
                ):
                    noun = "urgent" if send.urgent else "message"
                    timing.samples_s[f"{noun} delay, {phase}"].append(time_s - send.start_s)
                if index.has_lost_disk(sender, send.end_s, index.get_acknowledgement_time_s(send)):
                    continue
                time_s = index.get_outcome_time_s(reader, send)
                timing.samples_s["message convergence"].append(max(0, time_s - quiet_s))
                last = max(last, (time_s - quiet_s, repr(send.text)))
        _add_convergence_finding(timing, reader, quiet_s, *last)


def _measure_acknowledgements(index: RecordIndex, timing: Timing) -> None:
    """Count the time for which a message is pending since its sender's last absence."""
    for sender, sends in index.sends.items():
        absences = index.list_absences(sender)
        for send in sends:
            time_s = index.get_acknowledgement_time_s(send)
            if not send.result or index.has_lost_disk(sender, send.end_s, time_s):
                continue
            returned_s = max(end_s for start_s, end_s in absences if start_s < time_s)
            if returned_s < math.inf:
                delay_s = max(0, time_s - max(send.end_s, returned_s))
                timing.samples_s["message acknowledgement"].append(delay_s)


def _measure_cell_convergence(index: RecordIndex, timing: Timing) -> None:
    """A copy converges at the first poll from which it equals the owner's final version."""
    quiet_s = index.phase_times_s["quiet"]
    own_views = {
        node: views[node] for node in index.node_names for _, views in index.iterate_polls(node)
    }
    final_versions = {
        node: [
            cell.version if cell else None
            for cell in map(partial(get_stored_cell, view), CELL_NAMES)
        ]
        for node, view in own_views.items()
    }
    guess_times_s = _find_guess_times_s(index, own_views)
    for reader in index.node_names:
        guesses = _list_withholdable_cells(index, reader, guess_times_s)
        delays_s = dict.fromkeys(final_versions, math.inf)
        poll_count = 0
        for read, views in index.iterate_polls(reader):
            if read.start_s < quiet_s:
                continue
            poll_count += 1
            for owner, expected in final_versions.items():
                is_current = _list_versions(index, views.get(owner), reader, guesses) == expected
                delay_s = min(delays_s[owner], read.start_s - quiet_s)
                delays_s[owner] = delay_s if is_current else math.inf
        if poll_count > 1:
            timing.samples_s["cell convergence"] += delays_s.values()
        else:  # The final poll alone shows whether a copy converged, and not when.
            delays_s = {owner: delay for owner, delay in delays_s.items() if delay == math.inf}
        if delays_s:
            owner = max(delays_s, key=delays_s.__getitem__)
            _add_convergence_finding(timing, reader, quiet_s, delays_s[owner], f"{owner}'s cells")


def _list_withholdable_cells(
    index: RecordIndex, reader: str, write_times_s: dict[tuple[str, str], float]
) -> set[tuple[str, str]]:
    """Return the guesses of which an earlier disk of `reader` may have shown a later version.

    Its present disk has not shown that cell, nor any cell of that owner before the write.
    """
    if not index.has_lost_disk(reader, 0):
        return set()
    guesses = set(write_times_s)
    for read, views in index.iterate_polls(reader):
        if not index.has_lost_disk(reader, read.start_s):
            guesses = {
                (owner, name)
                for owner, name in guesses
                if not get_cell(views.get(owner), name)
                and not (read.end_s < write_times_s[owner, name] and list_cells(views.get(owner)))
            }
    return guesses


def _find_guess_times_s(
    index: RecordIndex, own_views: dict[str, NodeView]
) -> dict[tuple[str, str], float]:
    """Return when each text was written that its owner lists as last known after a lost disk.

    No reader withholds an active call.
    """
    report_times_s = get_report_times_s(index)
    times_s = {}
    for owner, view in own_views.items():
        for name, cell in list_cells(view.last_known):
            is_call = name == "emergency" and cell.value.active
            if not (is_call or name in ("position", "telemetry")) and _is_guess(index, owner, name):
                value, writes = convert_value(cell.value), index.writes.get((owner, name), ())
                times_s[owner, name] = min(
                    [report_times_s.get((owner, name, cell.version), 0)]
                    + [each.start_s for each in writes if each.value == value]
                )
    return times_s


def _is_guess(index: RecordIndex, owner: str, name: str) -> bool:
    return index.may_be_guess(owner, name, math.inf, math.inf)


def _list_versions(
    index: RecordIndex, view: NodeView | None, reader: str, guesses: set[tuple[str, str]]
) -> list[Version | None]:
    """What an owner has adopted is only last known to it, and each of `guesses` to `reader`.

    So is a call that withholds a clear.
    """
    stored_names: set[str] = set()
    if view is not None and index.has_lost_disk(view.name, 0):
        stored_names = {
            name
            for name, _ in list_cells(view.last_known)
            if (view.name, name) in guesses
            or (view.name == reader and _is_guess(index, reader, name))
        }
        if index.has_call_of_lost_disk(view, math.inf):
            stored_names.add("emergency")
    cells = (
        (get_stored_cell if name in stored_names else get_cell)(view, name) for name in CELL_NAMES
    )
    return [cell.version if cell else None for cell in cells]


def _add_convergence_finding(
    timing: Timing, reader: str, quiet_s: float, delay_s: float, subject: str
) -> None:
    if delay_s > MAX_CONVERGENCE_S:
        kind = "not_converged" if delay_s == math.inf else "late_convergence"
        timing.findings.append(Finding(kind, quiet_s, reader, f"{subject}: {delay_s:.0f} s"))
