"""The text cells for which `last_known` is the right answer at a reader that is up to date.

An owner that has adopted a version after a lost disk may have written a later one. A reader whose
present disk has shown no version of that cell cannot tell whether an earlier disk showed that.
"""

import numpy as np

from cellmesh.analysis.checks.lost_disk import list_adopted_ranks
from cellmesh.analysis.history.reading import Columns
from cellmesh.analysis.history.schema import POSITION, TELEMETRY
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView


class GuessIndex:
    def __init__(self, run: Run) -> None:
        self._run, versions = run, run.versions
        ranks: set[int] = set()  # Of each adoption, and of the later stores of the same write.
        for rank in list_adopted_ranks(run):
            is_text = versions.cells[rank] % KIND_COUNT not in (POSITION, TELEMETRY)
            if is_text and not versions.is_call[versions.version_ids[rank]]:
                is_same_write = versions.write_ranks[rank:] == versions.write_ranks[rank]
                ranks.update((rank + np.flatnonzero(is_same_write)).tolist())
        self._ranks = sorted(ranks)

    def add_withheld_guesses(self, view: ReaderView, copies: Columns) -> ReaderView:
        """Return a view that also shows each guess while the reader holds and may withhold it."""
        versions, disks, periods = self._run.versions, self._run.disks, []
        for rank in self._ranks:
            is_shown = (view.cells == versions.cells[rank]) & ~versions.is_missing[view.ranks]
            is_held = copies["version_id"] == versions.version_ids[rank]
            for held_us in copies["time_us"][is_held].tolist():
                start_us = max(held_us, int(versions.stored_us[rank]))
                end_us = min(
                    disks.find_next_loss_us(view.reader, held_us + 1),
                    int(versions.superseded_us[rank]),
                )
                losses_us = (each for each in disks.loss_times_us[view.reader] if each <= held_us)
                shown_us = view.times_us[is_shown & (view.times_us >= max(losses_us, default=0))]
                if start_us < (end_us := int(shown_us.min(initial=end_us))):
                    periods.append((rank, start_us, end_us))
        return view.fill_periods(periods, versions) if periods else view
