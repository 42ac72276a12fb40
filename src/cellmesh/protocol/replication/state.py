"""The components of one node's replicated state, and the queries that span several of them."""

import math

from cellmesh.protocol.cells.owner import Owner
from cellmesh.protocol.cells.replica import Replica
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.mail.directory import Directory
from cellmesh.protocol.mail.inbox import Inbox
from cellmesh.protocol.mail.outbox import Outbox
from cellmesh.protocol.mail.rings import Rings
from cellmesh.protocol.replication.announcements import Announcements
from cellmesh.protocol.replication.backlog import Backlog
from cellmesh.protocol.replication.digests import Digests
from cellmesh.protocol.replication.duty import create_duty_budget
from cellmesh.protocol.replication.load import LoadMeter
from cellmesh.protocol.replication.neighbours import Neighbours
from cellmesh.protocol.replication.publisher import Publisher
from cellmesh.protocol.replication.routing import Router
from cellmesh.protocol.replication.shutdowns import Shutdowns
from cellmesh.protocol.wire.envelope import Envelope
from cellmesh.protocol.wire.frames import Schedule


class NodeState:
    def __init__(self, context: NodeContext) -> None:
        self.context = context
        self.owner = Owner(context)
        self.replica = Replica(context)
        self.directory = Directory(context)
        self.rings = Rings(context, self.directory)
        self.inbox = Inbox(context, self.directory, self.rings)
        self.outbox = Outbox(context, self.owner, self.directory, self.rings)
        self.digests = Digests(self.owner, self.replica, self.rings)
        self.neighbours = Neighbours(context, self.directory)
        self.router = Router(context, self.neighbours)
        self.publisher = Publisher(context, self.owner)
        self.announcements = Announcements(context, self.owner, self.replica)
        self.shutdowns = Shutdowns(self.owner, self.replica)
        self.duty = create_duty_budget(context.is_repeater)
        self.load = LoadMeter(context)
        self.envelope = Envelope(context, self.owner, self.replica)
        self.schedule: Schedule | None = None  # Set while the node follows rounds.
        self.open_span_us = range(0)  # In which the uninvited frames of this round end.
        # In rounds, `backlog` goes toward the root, or from it, and `replies` to near neighbours.
        self.backlog = Backlog()
        self.replies = Backlog()
        self.can_collect = context.is_repeater and context.address in context.network.roster

    def get_root_margin_db(self) -> float:
        root = None if self.router.root is None else self.neighbours.table.get(self.router.root)
        return -math.inf if root is None else root.margin_db

    @property
    def is_core(self) -> bool:
        return self.schedule is not None and any(
            self.context.address in tier for tier in self.schedule.tiers
        )
