"""The text cells for which `last_known` is the right answer at a reader that is up to date.

After a lost disk, an owner may store a write again without proof that it is the last. A reader may
withhold it if the owner has adopted it and the reader's present disk has shown no version of that
cell, or if that disk has last shown a write which is later or of an unrelated disk.
"""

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
        self._adopted_ranks: dict[int, int] = {}  # By write: its first adoption.
        for rank in list_adopted_ranks(run):
            self._adopted_ranks.setdefault(int(versions.write_ranks[rank]), rank)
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
                is_earlier = view.times_us <= start_us
                is_on_disk = view.times_us >= max(losses_us, default=0)
                end_us = view.times_us[is_shown & ~is_earlier].min(
                    initial=min(
                        disks.find_next_loss_us(view.reader, held_us + 1),
                        versions.superseded_us[rank],
                    )
                )
                shown_ranks = view.ranks[is_shown & is_earlier & is_on_disk].tolist()
                if start_us < end_us and self._may_withhold(rank, shown_ranks):
                    periods.append((rank, start_us, int(end_us)))
        return view.fill_periods(periods, versions) if periods else view

    def _may_withhold(self, rank: int, shown_ranks: list[int]) -> bool:
        versions = self._run.versions
        write_rank = int(versions.write_ranks[rank])
        if not shown_ranks:
            return self._adopted_ranks.get(write_rank, rank + 1) <= rank
        if versions.session_orders[rank] == versions.session_orders[write_rank]:
            return False  # The owner knows that a write of its present boot is the last.
        shown_write_rank = int(versions.write_ranks[shown_ranks[-1]])
        owner, written_us = int(versions.cells[rank]) // KIND_COUNT, versions.stored_us[write_rank]
        return shown_write_rank != write_rank and not has_inherited_write(
            self._run, owner, shown_write_rank, int(written_us), before_rank=write_rank
        )
