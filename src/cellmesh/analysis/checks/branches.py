"""Writes from two branches of one owner's disk, which no node can order.

Let branch A and branch B start from one disk image and never hear each other. "A, then B" and
"B, snapshot, A, restore B" give every node the same frames and disks. Only wall clocks differ, and
safety must not depend on them.
"""

from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.violations import ViolationKind


def classify_displacement(
    run: Run, kind: ViolationKind, republished_rank: int, displaced_rank: int
) -> ViolationKind:
    """Return `kind` unless no node could know that the displaced write is the later one."""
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
        return ViolationKind.UNORDERED_AFTER_DISK_LOSS
    return kind
