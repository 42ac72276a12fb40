"""Whether a repeater's send would bring a message nearer to its few readers.

In a backlog, such messages go before those that only fill the other relays' stores.
See journal/message-direction.md.
"""

from cellmesh.protocol.access.coverage import Coverage
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.recipients import list_recipients
from cellmesh.protocol.core.records import POSITION, Message, Record
from cellmesh.protocol.core.store import RecordStore

MAX_READER_COUNT = 16  # A larger channel has readers in most zones.
MIN_USEFUL_SHARE = 0.05  # The chance that a send is the first to reach a reader.


class Heading:
    """The progress of one message toward the zones of its readers."""

    def __init__(self, coverage: Coverage, own_zone: int, reader_zones: set[int]) -> None:
        self._coverage = coverage
        self._own_zone = own_zone
        self._miss_shares = dict.fromkeys(reader_zones, 1.0)
        self._ahead_zones = set(reader_zones)  # No relay that is as near to them has sent it.

    def note_send(self, sender: int) -> None:
        if (sender_zone := self._coverage.zones.get(sender)) is None:
            return
        points = self._coverage.points
        for zone in self._miss_shares:
            self._miss_shares[zone] *= 1 - self._coverage.shares[sender_zone, zone]
            distances = abs(points[[sender_zone, self._own_zone]] - points[zone])
            if distances[0] <= distances[1]:
                self._ahead_zones.discard(zone)

    def is_useful(self) -> bool:
        shares = self._coverage.shares[self._own_zone]
        return any(
            miss_share * (1 if zone in self._ahead_zones else shares[zone]) > MIN_USEFUL_SHARE
            for zone, miss_share in self._miss_shares.items()
        )


def create_heading(
    context: NodeContext, store: RecordStore, coverage: Coverage, record: Record
) -> Heading | None:
    """Return None unless `record` is a message to a few readers whose positions are known."""
    if not (isinstance(record, Message) and coverage.zones):
        return None
    readers = list_recipients(context.network, record.recipient)
    cells = (store.cells[POSITION][each] for each in readers[:MAX_READER_COUNT])
    points = [complex(*cell.value) for cell in cells if cell is not None]
    if not 0 < len(points) == len(readers):
        return None
    zones = list(coverage.zones.values())
    reader_zones = {zones[abs(coverage.points[zones] - point).argmin()] for point in points}
    return Heading(coverage, coverage.zones[context.address], reader_zones)
