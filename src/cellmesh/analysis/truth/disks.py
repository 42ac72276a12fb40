"""Which part of each node's past its disk descends from, after wipes and restores."""

from bisect import bisect_left, bisect_right
from typing import NamedTuple

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import EventType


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

    def has_lost_disk(self, node: int, start_us: int, end_us: int) -> bool:
        return any(start_us <= time_us <= end_us for time_us in self.loss_times_us[node])

    def is_inherited(self, node: int, synced_us: int, time_us: int) -> bool:
        """Return whether the disk of `node` at `time_us` descends from its disk at `synced_us`."""
        generation = bisect_left(self.loss_times_us[node], synced_us)
        image = _Image(bisect_right(self.loss_times_us[node], time_us), time_us)
        while image.generation > generation:
            image = self._images[node][image.generation - 1]
        return image.generation == generation and synced_us <= image.time_us
