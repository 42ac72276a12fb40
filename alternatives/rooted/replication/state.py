"""The components of one node's replicated state, and the queries that span several of them."""

import math

from alternatives.rooted.cells.owner import Owner
from alternatives.rooted.cells.replica import Replica
from alternatives.rooted.context import NodeContext
from alternatives.rooted.mail.directory import Directory
from alternatives.rooted.mail.inbox import Inbox
from alternatives.rooted.mail.outbox import Outbox
from alternatives.rooted.mail.rings import Rings
from alternatives.rooted.replication.announcements import Announcements
from alternatives.rooted.replication.backlog import Backlog
from alternatives.rooted.replication.digests import Digests
from alternatives.rooted.replication.duty import create_duty_budget
from alternatives.rooted.replication.load import LoadMeter
from alternatives.rooted.replication.neighbours import Neighbours
from alternatives.rooted.replication.publisher import Publisher
from alternatives.rooted.replication.routing import Router
from alternatives.rooted.replication.shutdowns import Shutdowns
from alternatives.rooted.wire.envelope import Envelope
from alternatives.rooted.wire.frames import Schedule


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
