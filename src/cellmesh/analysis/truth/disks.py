"""Which part of each node's past its disk descends from, after wipes and restores."""

from bisect import bisect_left, bisect_right
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import NEVER_US, Integers, combine_keys


class _Image(NamedTuple):
    generation: int  # The number of wipes and restores before it.
    time_us: int


_EMPTY_IMAGE = _Image(-1, -1)


class DiskLineage:
    def __init__(self, history: History) -> None:
        self.loss_times_us: list[list[int]] = [[] for _ in range(history.node_count)]
        # For each of those losses, the image that replaced the disk.
        self._images: list[list[_Image]] = [[] for _ in range(history.node_count)]
        snapshots = [_EMPTY_IMAGE] * history.node_count
        for event in history.iterate_events(EventType.WIPE, EventType.SNAPSHOT, EventType.RESTORE):
            node = event.node
            if event.type is EventType.SNAPSHOT:
                snapshots[node] = _Image(len(self._images[node]), event.time_us)
            else:
                is_wipe = event.type is EventType.WIPE
                self.loss_times_us[node].append(event.time_us)
                self._images[node].append(_EMPTY_IMAGE if is_wipe else snapshots[node])
        self._loss_keys = np.concatenate(
            [combine_keys(node, [0, *times_us]) for node, times_us in enumerate(self.loss_times_us)]
        )

    def find_last_losses_us(self, nodes: Integers, times_us: Integers) -> Integers:
        """Return each node's last wipe or restore by each time, or 0."""
        indexes = self._loss_keys.searchsorted(combine_keys(nodes, times_us), "right") - 1
        losses_us: Integers = self._loss_keys[indexes] & NEVER_US
        return losses_us

    def find_next_loss_us(self, node: int, time_us: int) -> int:
        return next((each for each in self.loss_times_us[node] if each >= time_us), NEVER_US)

    def has_lost_disk(self, node: int, start_us: int, end_us: int) -> bool:
        return any(start_us <= time_us <= end_us for time_us in self.loss_times_us[node])

    def is_inherited(self, node: int, synced_us: int, time_us: int) -> bool:
        """Return whether the disk of `node` at `time_us` descends from its disk at `synced_us`."""
        generation = bisect_left(self.loss_times_us[node], synced_us)
        image = _Image(bisect_right(self.loss_times_us[node], time_us), time_us)
        while image.generation > generation:
            image = self._images[node][image.generation - 1]
        return image.generation == generation and synced_us <= image.time_us
