"""The components of one node's replicated state, and the queries that span several of them."""

import math

from cellmesh.protocol.cells.owner import Owner
from cellmesh.protocol.cells.replica import Replica
from cellmesh.protocol.cells.rows import Row
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.mail.directory import Directory
from cellmesh.protocol.mail.inbox import Inbox
from cellmesh.protocol.mail.outbox import Outbox
from cellmesh.protocol.mail.rings import Rings
from cellmesh.protocol.replication.custody import Custody
from cellmesh.protocol.replication.duty import DutyBudget
from cellmesh.protocol.replication.follower import Follower
from cellmesh.protocol.replication.log import UNKNOWN
from cellmesh.protocol.replication.neighbours import Neighbours
from cellmesh.protocol.replication.pace import Pace, compute_phase_lengths
from cellmesh.protocol.replication.publisher import Publisher
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.envelope import Envelope
from cellmesh.protocol.wire.frames import MAX_RANK, AgedRow

SPENT_RANK_PENALTY = 5

VOLUNTEER_CROWD_SIZE = 12  # With up to this many neighbours, every radio volunteers.


class NodeState:
    def __init__(self, context: NodeContext) -> None:
        self.context = context
        self.owner = Owner(context)
        self.replica = Replica(context)
        self.directory = Directory(context)
        self.rings = Rings(context, self.directory)
        self.inbox = Inbox(context, self.directory, self.rings)
        self.outbox = Outbox(context, self.owner, self.directory, self.rings)
        has_rounds = context.options.access == "rounds"
        phase_lengths = None if has_rounds else compute_phase_lengths(context.network)
        self.pace = Pace(context.radio, phase_lengths, len(context.network.roster))
        self.follower = Follower(context, self.directory, self.pace)
        self.neighbours = Neighbours(context, self.directory, self.pace)
        self.publisher = Publisher(context, self.owner, self.pace)
        self.custody = Custody()
        self.duty = DutyBudget(context.is_repeater)
        self.envelope = Envelope(context, self.owner, self.replica, self.follower.get_logged_row)
        self.repair_demand_us = DISTANT_PAST_US  # When a request last needed a repair round.
        self.coverage_gap_us = (
            DISTANT_PAST_US  # When a neighbour last showed that it misses blocks.
        )
        self.own_log_id: int | None = None  # The log that this node last wrote.
        self.unaudited_senders = set(self.rings.streams)  # May have entries that the log lacks.
        for entry in self.outbox.list_pending_entries():
            self.custody.add_own_entry(entry, 0)

    @property
    def is_sequencer(self) -> bool:
        log = self.follower.log
        return log is not None and log.log_id == self.own_log_id

    @property
    def is_current(self) -> bool:
        return self.follower.log is not None and self.follower.log.is_current

    def get_rank(self, now_us: int) -> int:
        """Along a tree, a radio that is short of airtime raises its rank to shed its children."""
        if self.is_sequencer:
            return 0
        rank = self.neighbours.get_route(now_us)[0]
        if self.context.is_repeater or not self.pace.is_routed or self.duty.has_reserve(now_us):
            return rank
        return min(rank + SPENT_RANK_PENALTY, MAX_RANK)

    def get_sequencer_margin_db(self) -> float:
        """Return the margin with which the sequencer hears this node at full power."""
        log, table = self.follower.log, self.neighbours.table
        sequencer = None if log is None else table.get(log.newest_header.sequencer)
        return -math.inf if sequencer is None else self.neighbours.get_two_way_margin_db(sequencer)

    def should_volunteer(self) -> bool:
        """Draw whether to do a job for others. Near repeaters, few of the many radios need to."""
        neighbours = self.neighbours
        if self.context.is_repeater or self.is_sequencer or not neighbours.repeater_count:
            return True
        crowd_size = len(neighbours.table) + 4 * (neighbours.repeater_count - 1)
        if crowd_size <= VOLUNTEER_CROWD_SIZE:
            return True
        return self.context.rng.random() * crowd_size**2 < VOLUNTEER_CROWD_SIZE**2

    def can_use_short_header(self, now_us: int) -> bool:
        """Short headers need receivers that have this session from the log."""
        return self.publisher.base_row is not None and self.envelope.can_use_short_header(now_us)

    def get_aged_row(self, address: int, now_us: int) -> AgedRow | None:
        if address == self.context.address:
            return AgedRow(self.owner.row, self.owner.get_tick_age_us(now_us))
        record = self.replica.records[address]
        return None if record is None else AgedRow(record.row, now_us - record.evidence_us)

    def is_row_unlogged(self, row: Row) -> bool:
        """Return whether the log lacks `row`, or may lack it."""
        return row.supersedes(self.follower.get_logged_row(row.address))

    def is_entry_logged(self, message_id: MessageId) -> bool | None:
        """Return whether the log's heads lead a reader to the entry; None if that is unknown."""
        log = self.follower.log
        heads = UNKNOWN if log is None else log.heads[message_id.sender]
        return None if heads is UNKNOWN else self.rings.is_covered(message_id, heads)
