"""Promise 5: an unheard owner is reported gone in time, and a heard one is not."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.intervals import (
    NEVER_US,
    SECOND_US,
    Booleans,
    Integers,
    IntervalSet,
    combine_keys,
    expand_ranges,
)
from cellmesh.analysis.truth.connectivity import PairIntervals
from cellmesh.analysis.truth.gone_reports import GoneReports, GoneStates
from cellmesh.analysis.truth.lifecycle import MAX_REPORT_DELAY_US, SYNC_DURATION_US
from cellmesh.analysis.truth.partitions import Separations
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.views import ReaderView
from cellmesh.analysis.violations import ViolationKind, ViolationLog, format_time

EARLIEST_GONE_US = 870 * SECOND_US
LATEST_GONE_US = 930 * SECOND_US
SUFFICIENT_CONNECTION_US = 480 * SECOND_US
CLOCK_SETTING_US = 60 * SECOND_US
SHUTDOWN_NOTICE_US = 120 * SECOND_US

_CAUSES = (
    "no node has received a frame from it for 15.5 minutes",
    "it has been in another partition for 15.5 minutes",
    "it shut down at least 120 s ago",
    "only a node that changed partitions could have brought evidence of it for 15.5 minutes",
)
_UNHEARD, _PARTITIONED, _SHUT_DOWN, _BRIDGED = range(len(_CAUSES))


class _Shutdown(NamedTuple):
    owner: int
    time_us: int
    next_boot_us: int
    notice_holders: Integers


class GoneChecker:
    def __init__(self, run: Run) -> None:
        self._run = run
        history = run.history
        frames, receptions = history.frames, history.receptions
        self._reports = GoneReports(history)
        self._states = GoneStates(history)
        self._revoked_us = run.roster.list_revocation_times_us()
        # Nodes that wrote format 1 reported only the owners that they had shown.
        self._is_expected = np.array(
            [
                node.on_roster and history.manifest.format_version > 1
                for node in history.scenario.nodes
            ]
        )
        frame_rows = frames["frame_id"].searchsorted(receptions["frame_id"])
        is_genuine = frames["sender"] >= 0
        is_received = is_genuine & (np.bincount(frame_rows, minlength=len(is_genuine)) > 0)
        self._unheard = self._find_unheard_intervals(
            frames["sender"][is_received], frames["end_us"][is_received]
        )
        self._never_heard = self._find_initial_silences(is_genuine, is_received)
        # Only acceptances from an owner that some reader reports gone can matter.
        is_relevant = is_genuine & np.isin(frames["sender"], self._reports.owners)
        accepted = np.flatnonzero(receptions["is_accepted"] & is_relevant[frame_rows])
        self._recently_accepted = self._build_sorted_set(
            self._get_pairs(
                receptions["receiver"][accepted], frames["sender"][frame_rows[accepted]]
            ),
            frames["end_us"][frame_rows[accepted]],
        )
        self._separations = Separations(
            run.connectivity.groups, run.connectivity.group_boundaries_us, LATEST_GONE_US
        )
        is_accepted = np.zeros(len(is_genuine), bool)
        is_accepted[frame_rows[accepted]] = True
        self._shutdowns = []
        for owner, time_us, next_boot_us in run.lifecycle.shutdowns:
            holders = np.union1d(
                self._find_notice_holders(owner, time_us, is_accepted),
                self._find_witnesses(owner, time_us, frame_rows),
            )
            self._shutdowns.append(_Shutdown(owner, time_us, next_boot_us, holders))
        self._shutdowns_by_owner: defaultdict[int, list[_Shutdown]] = defaultdict(list)
        for shutdown in self._shutdowns:
            self._shutdowns_by_owner[shutdown.owner].append(shutdown)

    def _get_pairs(self, readers: Integers | int, owners: Integers) -> Integers:
        return np.asarray(readers, np.int64) * self._run.history.node_count + owners

    @staticmethod
    def _build_sorted_set(keys: Integers, times_us: Integers) -> IntervalSet:
        order = combine_keys(keys, times_us).argsort()
        return IntervalSet(keys[order], times_us[order], times_us[order] + EARLIEST_GONE_US + 1)

    def _find_unheard_intervals(self, senders: Integers, times_us: Integers) -> IntervalSet:
        heard = self._build_sorted_set(senders, times_us)
        next_heard_us = np.full(len(senders), self._run.history.end_us)
        has_next = np.flatnonzero(heard.keys[1:] == heard.keys[:-1])
        next_heard_us[has_next] = heard.starts_us[has_next + 1]
        return heard.replace_bounds(heard.starts_us + LATEST_GONE_US, next_heard_us)

    def _find_initial_silences(self, is_genuine: Booleans, is_received: Booleans) -> IntervalSet:
        """Return when each node was not yet heard, or not yet booted if it sent no frame."""
        history, running = self._run.history, self._run.lifecycle.running
        senders = history.frames["sender"]
        ends_us = np.full(history.node_count, history.end_us)
        np.minimum.at(ends_us, running.keys, running.starts_us)
        ends_us[senders[is_genuine]] = history.end_us
        np.minimum.at(ends_us, senders[is_received], history.frames["end_us"][is_received])
        owners = np.flatnonzero(ends_us > LATEST_GONE_US)
        return IntervalSet(owners, np.full_like(owners, LATEST_GONE_US), ends_us[owners])

    def _find_notice_holders(self, owner: int, shutdown_us: int, is_accepted: Booleans) -> Integers:
        """Return the nodes that reported the owner gone within 120 s. `is_accepted` is by frame.

        A report is a timeout unless some node had accepted a frame sent after `shutdown_us`.
        """
        frames = self._run.history.frames
        is_candidate = (
            is_accepted & (frames["sender"] == owner) & (frames["start_us"] >= shutdown_us)
        )
        first_notice_us = frames["end_us"][is_candidate].min(initial=NEVER_US)
        return self._reports.find_readers(owner, first_notice_us, shutdown_us + SHUTDOWN_NOTICE_US)

    def _find_witnesses(self, owner: int, shutdown_us: int, frame_rows: Integers) -> Integers:
        """Return the nodes that accepted every frame from a shutdown request to its completion.

        Each has the notice, whichever frame carried it. Without any frame, every node is one.
        `frame_rows` is by reception.
        """
        history, stop_us = self._run.history, self._run.lifecycle.stops_us.get((owner, shutdown_us))
        if stop_us is None:
            return np.empty(0, np.int64)
        frames, receptions = history.frames, history.receptions
        starts_us = frames["start_us"]
        is_sent = (frames["sender"] == owner) & (shutdown_us <= starts_us) & (starts_us <= stop_us)
        bounds = frame_rows.searchsorted(np.flatnonzero(is_sent)[:, None] + [0, 1])
        rows = expand_ranges(bounds[:, 0], bounds[:, 1] - bounds[:, 0])
        receivers = receptions["receiver"][rows[receptions["is_accepted"][rows]]]
        return np.flatnonzero(np.bincount(receivers, minlength=history.node_count) == len(bounds))

    def check_reader(self, view: ReaderView, pairs: PairIntervals, log: ViolationLog) -> None:
        false_reports = self._check_false_reports(view, pairs, log)
        if self._run.history.manifest.format_version > 1:  # Format 1 has no withdrawals.
            self._check_standing_reports(view, pairs.connected, false_reports, log)
        self._check_late_reports(view, pairs, log)

    def _check_false_reports(
        self, view: ReaderView, pairs: PairIntervals, log: ViolationLog
    ) -> set[tuple[int, int]]:
        """Return (owner, time_us) of each false report."""
        owners, times_us = self._reports.list_transitions(view)
        windows = (owners, times_us - EARLIEST_GONE_US, times_us)
        longest_us = self._run.outages.measure_overlaps_us(pairs.connected, *windows)[1]
        # A node in a loop of short boots sends nothing, so the sum omits the time after a boot.
        totals_us = self._run.outages.measure_overlaps_us(pairs.established, *windows)[0]
        accepted_us = self._find_last_acceptances(view.reader, owners, times_us)
        is_false = (np.maximum(totals_us, longest_us) >= SUFFICIENT_CONNECTION_US) | (
            accepted_us >= 0
        )
        false_reports = set()
        for index in np.flatnonzero(is_false & (times_us < self._revoked_us[owners])).tolist():
            owner, time_us = int(owners[index]), int(times_us[index])
            if self._is_after_shutdown(view, owner, time_us):
                continue
            kind = ViolationKind.FALSE_GONE
            if accepted_us[index] >= 0:
                detail = f"the reader accepted a frame from it at {format_time(accepted_us[index])}"
            elif longest_us[index] >= SUFFICIENT_CONNECTION_US:
                detail = f"it was connected for {format_time(longest_us[index])} without a break"
            else:
                kind = ViolationKind.GONE_WHILE_CONNECTED
                detail = f"its connections add up to {format_time(totals_us[index])}"
            log.add(time_us, kind, view.reader, owner, detail)
            false_reports.add((owner, time_us))
        return false_reports

    def _find_last_acceptances(self, reader: int, owners: Integers, times_us: Integers) -> Integers:
        """Return the arrival of the last frame accepted in 14.5 minutes before each report, or -1.

        A node takes no input during a sync. A frame that arrives during that of a report is
        accepted after the report, which the withdrawal among the frame's effects proves.
        """
        pairs = self._get_pairs(reader, owners)
        arrivals_us = self._recently_accepted.find_starts(pairs, times_us)
        withdrawn_us = self._states.compute_intervals(reader).find_ends(owners, times_us)
        is_queued = (times_us - SYNC_DURATION_US < arrivals_us) & (times_us < withdrawn_us)
        is_queued &= withdrawn_us <= arrivals_us + MAX_REPORT_DELAY_US
        earlier_us = self._recently_accepted.find_starts(pairs, (arrivals_us - 1).clip(0))
        earlier_us[earlier_us + EARLIEST_GONE_US < times_us] = -1
        return np.where(is_queued, earlier_us, arrivals_us)

    def _check_standing_reports(
        self,
        view: ReaderView,
        connected: IntervalSet,
        false_reports: set[tuple[int, int]],
        log: ViolationLog,
    ) -> None:
        """A report must be withdrawn once its owner is back. `false_reports` are not repeated."""
        run, reader = self._run, view.reader
        gone = self._states.compute_intervals(reader)
        is_first = np.diff(combine_keys(gone.keys, gone.ends_us), prepend=-1) != 0
        owners, starts_us = gone.keys[is_first], gone.starts_us[is_first]
        ends_us = np.minimum(gone.ends_us[is_first], run.history.end_us)
        ends_us = np.minimum(ends_us, run.lifecycle.running.find_ends(reader, starts_us))
        ends_us = np.minimum(ends_us, self._revoked_us[owners]).clip(starts_us)
        # A reader that is paused during the sync of a withdrawal has not reported it yet.
        inputs_us = np.array(
            [run.lifecycle.find_earliest_input_us(reader, each) for each in ends_us.tolist()],
            np.int64,
        )
        # The first frames may serve only to set the reader's clock, so this needs a later one.
        pairs = self._get_pairs(reader, owners)
        last_us = self._recently_accepted.find_last_starts(pairs, inputs_us)
        accepted_us = self._recently_accepted.find_last_starts(
            pairs, (last_us - CLOCK_SETTING_US).clip(0)
        )
        boots_us = run.lifecycle.running.find_starts(owners, accepted_us.clip(0))
        is_heard = (accepted_us > starts_us) & (boots_us >= 0)
        is_heard &= accepted_us >= boots_us + SHUTDOWN_NOTICE_US
        is_heard &= last_us < run.lifecycle.running.find_ends(owners, accepted_us.clip(0))
        longest_us = run.outages.measure_overlaps_us(connected, owners, starts_us, ends_us)[1]
        for index in np.flatnonzero(is_heard | (longest_us >= SUFFICIENT_CONNECTION_US)).tolist():
            owner, start_us, end_us = (int(each[index]) for each in (owners, starts_us, ends_us))
            if (owner, start_us) in false_reports or view.has_shown_owner(owner, start_us, end_us):
                continue
            cause = "it was connected for 8 minutes"
            if is_heard[index]:
                cause = f"the reader accepted frames from it from {format_time(accepted_us[index])}"
            detail = f"is gone from {format_time(start_us)} until now, although {cause}"
            log.add(end_us, ViolationKind.GONE_WHILE_CONNECTED, reader, owner, detail)

    def _is_after_shutdown(self, view: ReaderView, owner: int, time_us: int) -> bool:
        """A notice may arrive after the owner's next boot, until the reader shows that boot."""
        versions = self._run.versions
        for shutdown in self._shutdowns_by_owner.get(owner, ()):
            if shutdown.time_us <= time_us < shutdown.next_boot_us:
                return True
            if shutdown.time_us <= time_us <= shutdown.time_us + LATEST_GONE_US:
                window = np.array([[owner], [shutdown.next_boot_us], [time_us]])
                ranks = view.find_runs(*window).ranks
                # A version that a wiped owner has adopted is no sign of its next boot.
                written_us = versions.stored_us[versions.first_store_ranks[ranks]]
                is_new = written_us >= shutdown.next_boot_us
                if not (is_new & ~versions.is_missing[ranks]).any():
                    return True
        return False

    def _list_gone_windows(self, reader: int, pairs: PairIntervals) -> Integers:
        """Return the rows (owner, start_us, end_us, cause) in which an owner must be gone."""
        unbridged, bridged = self._separations.compute_intervals(reader)
        windows = [
            np.stack([spans.keys, spans.starts_us, spans.ends_us, np.full_like(spans.keys, cause)])
            for spans, cause in (
                (self._unheard, _UNHEARD),
                (self._never_heard, _UNHEARD),
                (unbridged, _PARTITIONED),
                (bridged, _BRIDGED),
            )
        ]
        active = self._run.lifecycle.active
        for owner, time_us, next_boot_us, holders in self._shutdowns:
            deadline_us = self._run.outages.add_usable_time(time_us, SHUTDOWN_NOTICE_US)
            is_holder = reader in holders and active.find_ends(reader, time_us) >= deadline_us
            if pairs.settled.find_ends(owner, time_us - 1) >= 0 and (
                is_holder or (pairs.connected.find_ends(holders, time_us) >= deadline_us).any()
            ):
                windows.append(np.array([[owner], [deadline_us], [next_boot_us], [_SHUT_DOWN]]))
        return np.concatenate(windows, axis=1)

    def _find_missing_reports(
        self,
        view: ReaderView,
        owners: Integers,
        starts_us: Integers,
        ends_us: Integers,
        causes: Integers,
    ) -> dict[int, int]:
        """Return by window the first time at which the reader's clients did not see `gone`.

        A reader counts a silence from its own boot. Only the boot that could have got a shutdown
        notice must report it. An owner that is not on the roster counts once that boot showed it.
        """
        lifecycle, reader = self._run.lifecycle, view.reader
        active, gone = lifecycle.active, self._states.compute_intervals(reader)
        unreported_us: dict[int, int] = {}
        for row in np.flatnonzero(active.keys == reader)[::-1]:
            boot_us = int(lifecycle.running.find_starts(reader, active.starts_us[row]))
            first_us = np.where(
                causes == _SHUT_DOWN,
                np.where(boot_us <= starts_us - SHUTDOWN_NOTICE_US, starts_us, NEVER_US),
                np.maximum(starts_us, boot_us + LATEST_GONE_US),
            ).clip(active.starts_us[row] + MAX_REPORT_DELAY_US)
            last_us = np.minimum(ends_us, active.ends_us[row])
            windows = np.flatnonzero(
                (first_us < last_us) & (causes != _BRIDGED) & (owners != reader)
            )
            due_owners, first_us, last_us = owners[windows], first_us[windows], last_us[windows]
            reported_us = gone.find_starts(due_owners, first_us)
            # A copy that was shown after the report, or without one, shows a known, live owner.
            runs = view.find_runs(due_owners, np.maximum(reported_us, boot_us), first_us)
            was_shown = np.zeros(len(windows), bool)
            was_shown[runs.windows[~self._run.versions.is_missing[runs.ranks]]] = True
            late_us = np.where(
                was_shown, first_us, np.maximum(first_us, gone.find_ends(due_owners, first_us))
            )
            is_known = was_shown | (reported_us >= 0) | self._is_expected[due_owners]
            is_late = is_known & (late_us < last_us)
            unreported_us.update(
                zip(windows[is_late].tolist(), late_us[is_late].tolist(), strict=True)
            )
        return unreported_us

    def _check_late_reports(
        self, view: ReaderView, pairs: PairIntervals, log: ViolationLog
    ) -> None:
        owners, starts_us, ends_us, causes = self._list_gone_windows(view.reader, pairs)
        if not len(owners):
            return
        versions, active = self._run.versions, self._run.lifecycle.active
        first_shown_us: dict[int, int] = {}  # By window.
        for row in np.flatnonzero(active.keys == view.reader)[::-1]:
            runs = view.find_runs(
                owners,
                np.maximum(starts_us, active.starts_us[row] + MAX_REPORT_DELAY_US),
                np.minimum(ends_us, active.ends_us[row]),
            )
            shown = np.flatnonzero(~versions.is_missing[runs.ranks])
            shown = shown[np.argsort(-runs.starts_us[shown])]
            first_shown_us.update(
                zip(runs.windows[shown].tolist(), runs.starts_us[shown].tolist(), strict=True)
            )
        unreported_us = self._find_missing_reports(view, owners, starts_us, ends_us, causes)
        # Overlapping causes count once.
        reported_until_us: dict[tuple[int, ViolationKind], int] = {}
        late_us = unreported_us | first_shown_us
        for window, time_us in sorted(late_us.items(), key=lambda item: item[::-1]):
            owner, cause = owners[window], causes[window]
            is_bridged = cause == _BRIDGED
            kind = ViolationKind.SHOWN_THROUGH_CARRIER if is_bridged else ViolationKind.LATE_GONE
            previous_end_us = reported_until_us.get((owner, kind), 0)
            if time_us >= previous_end_us:
                state = "shown" if window in first_shown_us else "not reported gone"
                log.add(time_us, kind, view.reader, owner, f"{state}, although {_CAUSES[cause]}")
            reported_until_us[owner, kind] = max(previous_end_us, ends_us[window])
