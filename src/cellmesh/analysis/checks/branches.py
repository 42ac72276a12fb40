"""Writes from two branches of one owner's disk, whose order only a wall clock can tell.

Let branch A and branch B start from one disk image and never hear each other. "A, then B" and
"B, snapshot, A, restore B" give every node the same frames and disks, apart from wall clocks.
"""

from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.violations import ViolationKind

CLOCK_NOTE = "; only the owner's wall clock, which had no fault, could order them"


def classify_branch_conflict(
    run: Run, kind: ViolationKind, owner: int, later_write_us: int
) -> tuple[ViolationKind, str]:
    """Return the kind to report, and a suffix for its detail."""
    if run.lifecycle.has_had_clock_fault(owner, later_write_us):
        return ViolationKind.UNORDERED_WITHOUT_CLOCK, ""
    return kind, CLOCK_NOTE


def classify_displacement(
    run: Run, kind: ViolationKind, republished_rank: int, displaced_rank: int
) -> tuple[ViolationKind, str]:
    """Classify a republished value that replaces a later write."""
    versions = run.versions
    owner = int(versions.cells[displaced_rank]) // KIND_COUNT
    earlier, later = versions.write_ranks[[republished_rank, displaced_rank]]
    earlier_us, later_us = versions.stored_us[[earlier, later]].tolist()
    boot_us = run.lifecycle.running.find_starts(owner, versions.stored_us[republished_rank])
    if (
        versions.epochs[later] <= versions.epochs[earlier]
        and later_us < boot_us
        and run.lifecycle.has_lost_disk(owner, earlier_us, later_us)
    ):
        return classify_branch_conflict(run, kind, owner, later_us)
    return kind, ""
