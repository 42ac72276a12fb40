"""The text cells for which `last_known` is the right answer at a reader that is up to date.

After a lost disk, an owner may store a write again without proof that it is the last. What a reader
may withhold depends on the write of that cell which its present disk has last shown:

- A later one: it may withhold the earlier write.
- An earlier one: only an adopted write, and only if the two are of unrelated disks.
- None: only a write that is adopted or is not the last, and only if the reader's disk had shown no
  cell of the writing disk before that write. Otherwise it has replaced no disk that showed more.
"""

from collections import defaultdict

import numpy as np

from cellmesh.analysis.checks.lost_disk import has_inherited_write, list_adopted_ranks
from cellmesh.analysis.history.reading import NULL, Columns
from cellmesh.analysis.history.schema import POSITION, TELEMETRY
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView


class GuessIndex:
    def __init__(self, run: Run) -> None:
        self._run, versions = run, run.versions
        self._adopted_ranks: defaultdict[int, list[int]] = defaultdict(list)  # By write.
        for rank in list_adopted_ranks(run):
            self._adopted_ranks[int(versions.write_ranks[rank])].append(rank)
        self._ranks = [
            rank
            for rank in np.flatnonzero(versions.origin_version_ids != NULL).tolist()
            if versions.cells[rank] % KIND_COUNT not in (POSITION, TELEMETRY)
            and not versions.is_call[versions.version_ids[rank]]
            and run.disks.has_lost_disk(
                int(versions.cells[rank]) // KIND_COUNT, 0, int(versions.stored_us[rank])
            )
        ]

    def add_withheld_guesses(self, view: ReaderView, copies: Columns) -> ReaderView:
        """Return a view that also shows each guess while the reader holds and may withhold it."""
        versions, disks, periods = self._run.versions, self._run.disks, []
        for rank in self._ranks:
            is_shown = (view.cells == versions.cells[rank]) & ~versions.is_missing[view.ranks]
            is_held = copies["version_id"] == versions.version_ids[rank]
            for held_us in copies["time_us"][is_held].tolist():
                start_us = max(held_us, int(versions.stored_us[rank]))
                losses_us = (each for each in disks.loss_times_us[view.reader] if each <= held_us)
                loss_us = max(losses_us, default=0)
                end_us = view.times_us[is_shown & (view.times_us > start_us)].min(
                    initial=min(
                        disks.find_next_loss_us(view.reader, held_us + 1),
                        versions.superseded_us[rank],
                    )
                )
                if start_us < end_us and self._may_withhold(view, rank, loss_us, start_us):
                    periods.append((rank, start_us, int(end_us)))
        return view.fill_periods(periods, versions) if periods else view

    def _may_withhold(self, view: ReaderView, rank: int, loss_us: int, start_us: int) -> bool:
        """`loss_us` is the reader's last lost disk before `start_us`, or 0."""
        run, versions = self._run, self._run.versions
        owner, write_rank = int(versions.cells[rank]) // KIND_COUNT, int(versions.write_ranks[rank])
        written_us, stored_us = versions.stored_us[[write_rank, rank]].tolist()
        if versions.session_orders[rank] == versions.session_orders[write_rank]:
            return False  # The owner knows that a write of its present boot is the last.
        is_adopted = any(
            each <= rank and run.disks.is_inherited(owner, int(versions.stored_us[each]), stored_us)
            for each in self._adopted_ranks[write_rank]
        )
        is_shown = (view.cells // KIND_COUNT == owner) & ~versions.is_missing[view.ranks]
        is_shown &= (view.times_us >= loss_us) & (view.times_us <= start_us)
        if len(shown_ranks := view.ranks[is_shown & (view.cells == versions.cells[rank])]):
            shown_write_rank = int(versions.write_ranks[shown_ranks[-1]])
            if shown_write_rank >= write_rank:
                return shown_write_rank > write_rank
            return is_adopted and not has_inherited_write(
                run, owner, shown_write_rank, written_us, before_rank=write_rank
            )
        # A version from the disk of the write has put the reader on the clock of its stamp.
        earlier_ranks = np.unique(view.ranks[is_shown & (view.times_us < written_us)])
        earlier_us = versions.stored_us[earlier_ranks].tolist()
        if any(run.disks.is_inherited(owner, each, written_us) for each in earlier_us):
            return False
        return is_adopted or bool((versions.write_ranks[write_rank:rank] > write_rank).any())
