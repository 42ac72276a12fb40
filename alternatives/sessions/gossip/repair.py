"""Which digests a node sends, what it does with those that it hears, and when it reports a gap."""

import math
from collections.abc import Callable
from itertools import filterfalse

from alternatives.sessions.access.neighbours import MIN_NEARNESS, SINGLE_PATH_EXPOSURE
from alternatives.sessions.access.slots import SlotGrid
from alternatives.sessions.cells.replica import GONE_TIMEOUT_US
from alternatives.sessions.cells.rows import TICK_US
from alternatives.sessions.context import DISTANT_PAST_US, NodeContext
from alternatives.sessions.entries import Message
from alternatives.sessions.gossip.differences import (
    MAX_CANDIDATE_COUNT,
    compute_salted_digest,
    find_missing_entries,
    hash_entry,
    split_scope,
    sum_fingerprints,
)
from alternatives.sessions.gossip.gaps import GapTimer
from alternatives.sessions.mail.recipients import (
    FIRST_CHANNEL_CODE,
    get_channel_code,
    is_direct,
    list_recipients,
    list_roster_channels,
)
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.store import (
    CELLS_TOPIC,
    SITES_TOPIC,
    UNDELIVERED_TOPIC,
    HeldEntry,
    Scope,
    get_bucket_scope,
)
from alternatives.sessions.wire.frame_codec import FrameBody
from alternatives.sessions.wire.frames import Digest, Inventory
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS

SETTLE_ROUNDS = 5  # Gossip has brought an entry to 99% of the nodes by then.
AUDIT_AGE_SHARE = 0.25  # Of its age, between the audits of a message whose recipient stays away.
MAX_UNLISTED_ENTRY_COUNT = 2  # Sending so few entries costs no more than an inventory.
MAX_RETRY_COUNT = 3  # Of an unanswered request for a known difference. Each doubles the timeout.
MAX_SKIPPED_COUNT = 4  # Frames in which requests for mail may displace one for cells.
RECENT_MAIL_US = GONE_TIMEOUT_US // 3  # Several laps, in which a relay advertises changed mail.
CREW_SIZE = 10  # The readers of a typical channel, whose digest has the weight of any other bucket.


class Repair:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        state: ReplicatedState,
        offer_entry: Callable[[HeldEntry, float, int], None],
    ) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._store = state.store
        self._offer_entry = offer_entry
        self.settle_us = SETTLE_ROUNDS * grid.round_us
        self.gap_timer = GapTimer(grid, state)
        self.is_relay = False
        self.is_single_path = False
        self.unanswered_count = 0  # Of requests that were sent again since the last progress.
        self.has_progress = False  # A request was answered since the caller last cleared this.
        self.has_oversized_request = False  # The last frame was too small for one, even if empty.
        self._requests: dict[Scope, int] = {}  # Each lapses when the scope's digest changes.
        self._sent_requests: dict[Scope, int] = {}
        self._retries: dict[Scope, tuple[int, int]] = {}  # (since_us, retry count)
        self._retry_timeout_us = max(self.settle_us, 2 * grid.lap_us)
        # By (scope, relay): the (digest, salt, time) that showed mail which this node still lacks.
        self._unsolved_digests: dict[tuple[Scope, int], tuple[int, int, int]] = {}
        self._skipped_count = 0
        # By scope: the last (sender, unsalted digest that the solution implies, time).
        self._heard_requests: dict[Scope, tuple[int, int, int]] = {}
        self._reader_requests_us: dict[int, int] = {}  # By reader: when it last asked for its mail.
        self._replies: dict[Scope, float] = {}  # The demand for this relay's digests.
        self._inventories: dict[Scope, float] = {}  # The same for its inventories.
        self._listed_us: dict[Scope, int] = {}  # When another relay last sent an inventory.
        # The entries that the last inventory lacked. The next request leaves them out.
        self._surpluses: dict[Scope, list[HeldEntry]] = {}
        self._advertised_us: dict[Scope, float] = {}
        self._matched_us: dict[int, int] = {}  # By topic: when a relay last had the same entries.
        self._unconfirmed_topics: set[int] = set()  # Requested, and not matched by a relay since.
        self._root_rank, self._root_us = -1, 0  # It names this node's group, since that time.
        self._audits: dict[int, tuple[int, int]] = {}  # By sender: the last (time, digest).
        self._change_count = 0

    def is_subscribed(self, scope: Scope) -> bool:
        topic = scope.topic
        if topic == CELLS_TOPIC or topic in self._state.inbox.recipient_names:
            return True
        if self.is_relay:
            return not is_direct(topic)
        if is_direct(topic) or (topic == UNDELIVERED_TOPIC and scope.depth <= ADDRESS_BITS):
            return False  # Audits cover these.
        # It may be the only holder. It stores no further sites, so it must not request them.
        return topic != SITES_TOPIC and bool(self._store.list_entries(scope))

    def start_relaying(self) -> None:
        """A relay also advertises that it has nothing, so that a holder can supply it."""
        network = self._context.network
        for channel in list_roster_channels(network):
            self._store.get_bucket(Scope(get_channel_code(network, channel)))
        for address in network.roster:
            self._store.get_bucket(get_bucket_scope(CELLS_TOPIC, address))

    def note_root(self, root_rank: int, now_us: int) -> None:
        """On joining another group, compare the channels that changed in the previous one."""
        if root_rank != self._root_rank:
            for scope, bucket in self._store.buckets.items():
                if scope.topic >= FIRST_CHANNEL_CODE and bucket.changed_us > self._root_us:
                    self.request_scope(scope)
            self._root_rank, self._root_us = root_rank, now_us

    def request_scope(self, scope: Scope) -> None:
        self._requests.pop(scope, None)  # It becomes the newest.
        self._requests[scope] = self._store.compute_digest(scope)

    def request_own_topics(self) -> None:
        """Compare all mail after an absence. The newest request goes first: the largest channel."""
        for topic in sorted(
            self._state.inbox.recipient_names, key=lambda each: (not is_direct(each), -each)
        ):
            self.request_scope(Scope(topic))

    def request_unconfirmed_channels(self) -> None:
        """Renew, once in a cycle, the requests whose answers may have been lost or partial."""
        for topic in sorted(self._unconfirmed_topics & self._state.inbox.recipient_names.keys()):
            if not is_direct(topic) and all(each.topic != topic for each in self._requests):
                self.request_scope(Scope(topic))

    def retry_requests(self, now_us: int) -> None:
        """Repeat lost requests. The next digest of an old bucket may be many minutes away."""
        self.has_requests()
        timeout_us, unsolved_scopes = self._retry_timeout_us, self._list_unsolved_scopes(now_us)
        if self._has_relay_with_unknown_mail():
            self.gap_timer.note_unknown_entries(now_us)
        open_scopes = {*self._sent_requests, *filterfalse(self._is_large, unsolved_scopes)}
        for scope, (since_us, retry_count) in list(self._retries.items()):
            if scope in self._requests:
                self._retries[scope] = (now_us, retry_count)
            elif scope not in open_scopes or not (
                self.is_subscribed(scope) or self._is_audit(scope)
            ):
                del self._retries[scope]
            elif retry_count < MAX_RETRY_COUNT and now_us >= since_us + (timeout_us << retry_count):
                self._retries[scope] = (now_us, retry_count + 1)
                self.request_scope(scope)
        # A stopped owner sends no further row that would renew a lapsed request.
        for owner in self._state.replica.list_awaited_owners():
            # A walk-in whose identity is unknown gets no gone report that would end the wait.
            record = self._state.replica.records[owner]
            if record is not None and now_us < record.end_learned_us + GONE_TIMEOUT_US:
                self.request_scope(Scope(CELLS_TOPIC, ADDRESS_BITS, owner))

    def has_requests(self) -> bool:
        compute_digest, replica = self._store.compute_digest, self._state.replica
        while replica.incomplete_owners:
            scope = Scope(CELLS_TOPIC, ADDRESS_BITS, replica.incomplete_owners.pop())
            if self._requests.keys().isdisjoint(scope.list_ancestors()):
                self.request_scope(scope.get_bucket_scope())
        is_changed, self._change_count = (
            self._change_count < self._store.change_count,
            self._store.change_count,
        )
        for requests in (self._requests, self._sent_requests) if is_changed else ():
            for scope in [key for key, value in requests.items() if compute_digest(key) != value]:
                del requests[scope]
                self._surpluses.pop(scope, None)
                self.has_progress |= requests is self._sent_requests
        return bool(self._requests)

    def receive_digest(
        self,
        digest: Digest,
        sender: int,
        exposure: float,
        demand: float,
        now_us: int,
        salt: int = 0,
    ) -> None:
        """`demand` is the exposure that an answer needs, or 0 if this node should not answer."""
        store, (scope, value, is_request) = self._store, digest
        self._unsolved_digests.pop((scope, sender), None)
        if is_request and scope.topic == sender and self.is_relay:
            self._reader_requests_us[sender] = now_us
        if scope in self._replies and not is_request:
            self._replies[scope] -= exposure
        if value == compute_salted_digest(store, scope, salt):
            for part, relay in list(self._unsolved_digests):
                if relay == sender and scope in part.list_ancestors():
                    del self._unsolved_digests[part, relay]
            self._note_match(digest, exposure, demand, now_us)
            return
        is_subscribed = self.is_subscribed(scope)
        if not (demand or is_request):
            demand = self._get_answer_demand(scope)
        if not (is_subscribed or (demand and (is_request or not self.is_relay))):
            return
        missing_entries = find_missing_entries(store, scope, value, salt)
        if missing_entries is None and is_subscribed and exposure and scope.topic >= 0:
            self._unsolved_digests[scope, sender] = (value, salt, now_us)
        for held in missing_entries or () if demand else ():
            if is_request or held.received_us + self.settle_us <= now_us:
                self._offer_entry(held, demand, now_us)
        if is_request and self.is_relay:
            # The same solution again shows that the offered entries have not arrived.
            implied = store.compute_digest(scope) ^ sum_fingerprints(missing_entries or (), 0)
            is_repeated = self._heard_requests.get(scope, ())[:2] == (sender, implied)
            self._heard_requests[scope] = (sender, implied, now_us)
            if not missing_entries or (
                is_repeated and len(missing_entries) > MAX_UNLISTED_ENTRY_COUNT
            ):
                self._answer_unsolved_request(scope, demand, now_us)
            elif is_repeated and scope.topic >= 0:
                # No turn has had room for the entries. A digest keeps their reader waiting.
                self._advertised_us[scope.get_bucket_scope()] = DISTANT_PAST_US
        elif missing_entries is None and is_subscribed and not is_request:
            if scope.topic in self._state.inbox.recipient_names:
                self.gap_timer.note_unknown_entries(now_us)
            self._narrow_requests(scope)
            # A relay's parts omit the ranges in which only this node has entries.
            is_split = self._is_large(scope) and (
                scope != scope.get_bucket_scope() or scope in self._sent_requests
            )
            if is_split:
                self._sent_requests.pop(scope, None)
            for part in split_scope(store, scope) if is_split else (scope,):
                self.request_scope(part)
            if not is_split:
                self._retries[scope] = (now_us, 0)

    def receive_inventory(
        self, inventory: Inventory, salt: int, exposure: float, demand: float, now_us: int
    ) -> None:
        """Offer what the sender lacks, and request the rest with a digest that it can solve."""
        scope, hashes = inventory.scope, set(inventory.hashes)
        since_us = now_us - self.settle_us
        self._listed_us = {key: each for key, each in self._listed_us.items() if each >= since_us}
        self._listed_us[scope] = now_us
        if scope in self._inventories:
            self._inventories[scope] -= exposure
        demand = demand or self._get_answer_demand(scope)
        surplus, own_hashes = [], set()
        for held in self._store.list_entries(scope):
            own_hashes.add(value := hash_entry(held.entry, salt))
            if value not in hashes:
                surplus.append(held)
                if (demand or scope in self._sent_requests) and self._is_worth_offering(
                    held, now_us
                ):
                    self._offer_entry(held, demand, now_us)
        is_answer = self._sent_requests.pop(scope, None) is not None
        self.has_progress |= is_answer
        if hashes - own_hashes and scope.topic in self._state.inbox.recipient_names:
            self.gap_timer.note_unknown_entries(now_us)
        # A former relay would not store the entries, and so would request them for ever.
        is_holder = is_answer and bool(own_hashes) and scope.topic != SITES_TOPIC
        if hashes - own_hashes and (is_holder or self.is_subscribed(scope)):
            self._narrow_requests(scope)
            self.request_scope(scope)
            self._surpluses[scope] = surplus
            self._retries.setdefault(scope, (now_us, 0))

    def add_requests(self, body: FrameBody, reserved_bits: int = 0) -> None:
        self.has_requests()
        self.has_oversized_request = False
        # Messages come before cells; then the answer with the most readers; then the newest.
        newest_first = list(reversed(self._requests))
        scopes = sorted(newest_first, key=lambda each: -self._compute_weight(each))
        # Sites go first, because a repeater that lacks any sends in another one's turn.
        scopes.sort(key=lambda each: (each.topic != SITES_TOPIC, each.topic == CELLS_TOPIC))
        cell_scope = next((each for each in scopes if each.topic == CELLS_TOPIC), None)
        if cell_scope is not None and self._skipped_count >= (
            1 if self._lacks_sessions(cell_scope) else MAX_SKIPPED_COUNT
        ):
            scopes.sort(key=lambda each: each != cell_scope)  # Mail may wait for an identity in it.
        item_count = len(body.items)
        for scope in scopes:
            surplus, salt = self._surpluses.get(scope, ()), body.origin.salt
            value = compute_salted_digest(self._store, scope, salt)
            request = Digest(scope, value ^ sum_fingerprints(surplus, salt), True)
            if body.count_bits(request) > body.free_bits + body.writer.size_bits:
                self.has_oversized_request = True
                self.unanswered_count += 1
                continue
            if not body.add_item(request, Purpose.REPAIR, reserved_bits):
                break
            is_repeated = self._sent_requests.get(scope) == self._requests[scope]
            self.unanswered_count += is_repeated and not surplus
            self._sent_requests[scope] = self._requests.pop(scope)
            self._surpluses.pop(scope, None)
            self._unconfirmed_topics.add(scope.topic)
        if cell_scope in self._requests:
            self._skipped_count += len(body.items) > item_count
        else:
            self._skipped_count = 0

    def add_replies(self, body: FrameBody, reserved_bits: int) -> None:
        for scope, demand in list(self._inventories.items()):
            entries = self._store.list_entries(scope)
            hashes = tuple(hash_entry(held.entry, body.origin.salt) for held in entries)
            is_obsolete = demand <= 0 or self._is_large(scope)
            if is_obsolete or body.add_item(Inventory(scope, hashes)):
                del self._inventories[scope]
        for scope, demand in list(self._replies.items()):
            reply = self._create_digest(scope, body)
            if demand <= 0 or body.add_item(reply, Purpose.REPAIR, reserved_bits):
                del self._replies[scope]

    def add_digests(
        self,
        body: FrameBody,
        max_count: int,
        now_us: int,
        is_eligible: Callable[[int], bool] | None = None,
    ) -> None:
        """Advertise each settled bucket at intervals that grow with the time since it changed.

        With `is_eligible`, consider only the recently changed mail of the recipients that pass it.
        """
        priorities = []
        undelivered_topics = self._state.store.list_undelivered_recipients()
        for scope, bucket in self._store.buckets.items():
            age_us = now_us - bucket.changed_us
            is_needed = scope.topic in undelivered_topics or (
                not is_direct(scope.topic) and (bucket.entries or scope.topic != UNDELIVERED_TOPIC)
            )
            elapsed_us = now_us - self._advertised_us.get(scope, 0)
            if is_eligible is not None:
                is_recent = self.settle_us <= min(age_us, elapsed_us) and age_us < RECENT_MAIL_US
                is_needed = (
                    is_needed and is_recent and scope.topic >= 0 and is_eligible(scope.topic)
                )
            if is_needed and max(age_us, elapsed_us - 3 * self.settle_us) >= self.settle_us:
                weight = self._compute_weight(scope)
                priorities.append((weight * elapsed_us / max(age_us, self.settle_us), scope))
        self._context.rng.shuffle(priorities)
        for _, scope in sorted(priorities, key=lambda pair: -pair[0])[:max_count]:
            if body.add_item(self._create_digest(scope, body)):
                self._advertised_us[scope] = now_us

    def request_audit(self, now_us: int) -> None:
        """Ask whether the relays have the direct messages that this radio holds undelivered."""
        changed_us = {
            held.entry.owner: max(held.received_us, self._root_us)
            for held in self._store.list_undelivered_messages()
            if not held.received_us or held.received_us + 2 * self.settle_us <= now_us
        }
        for sender in sorted(changed_us, key=lambda key: self._audits.get(key, (0, 0))):
            scope = Scope(UNDELIVERED_TOPIC, ADDRESS_BITS, sender)
            audited_us, audited_digest = self._audits.get(sender, (0, 0))
            interval_us = max(TICK_US, (now_us - changed_us[sender]) * AUDIT_AGE_SHARE)
            digest = self._store.compute_digest(scope)
            if digest != audited_digest or now_us >= audited_us + interval_us:
                self._audits[sender] = (now_us, digest)
                self._retries.setdefault(scope, (now_us, 0))
                self.request_scope(scope)
                return

    def request_sites(self, now_us: int) -> None:
        """Request the sites that running repeaters have had time to publish."""
        for address in self._grid.repeaters:
            # After a wipe, evidence of the other repeaters arrives long before their sessions.
            record = self._state.replica.records[address]
            is_known = record is not None or self._state.replica.heard_us[address] > 0
            learned_us = 0 if record is None else record.learned_us
            is_due = is_known and 0 < now_us - learned_us - self._grid.lap_us < GONE_TIMEOUT_US
            if is_due and self._store.get_entry(("site", address)) is None:
                self.request_scope(get_bucket_scope(SITES_TOPIC, address))

    def has_message_requests(self) -> bool:
        return self.has_requests() and any(each.topic != CELLS_TOPIC for each in self._requests)

    def has_mail_replies(self) -> bool:
        return any(scope.topic >= 0 for scope in (*self._replies, *self._inventories))

    def has_inbox_requests(self) -> bool:
        topics = self._state.inbox.recipient_names
        return self.has_requests() and any(each.topic in topics for each in self._requests)

    def has_unsolved_digest(self, topic: int) -> bool:
        """Return whether a relay has recently shown entries in `topic` that this node may lack."""
        return any(scope.topic == topic for scope, _ in self._unsolved_digests)

    def get_match_us(self, topic: int) -> int:
        """Return when a relay last showed the same entries in `topic`."""
        return self._matched_us.get(topic, DISTANT_PAST_US)

    def review_blocked_messages(self, now_us: int) -> None:
        """Request what blocks a message. Give it up once a relay lacks it too, or none is heard."""
        inbox = self._state.inbox
        self.retry_requests(now_us)
        self._heard_requests = {
            scope: request
            for scope, request in self._heard_requests.items()
            if request[2] > now_us - GONE_TIMEOUT_US
        }
        self.gap_timer.update_contacts(now_us)
        for sender, messages in list(inbox.blocked_messages.items()):
            progress_us = inbox.get_progress_us(messages[0].message)
            while sender in inbox.blocked_messages and self._review_gap(
                sender, progress_us, now_us
            ):
                self._state.skip_gap(sender, now_us)

    def _create_digest(self, scope: Scope, body: FrameBody) -> Digest:
        return Digest(scope, compute_salted_digest(self._store, scope, body.origin.salt), False)

    def _list_unsolved_scopes(self, now_us: int) -> set[Scope]:
        """A request lapses with any new entry, so it does not show that a difference has ended."""
        since_us = now_us - (self._retry_timeout_us << MAX_RETRY_COUNT)
        self._unsolved_digests = {
            (scope, relay): (value, salt, heard_us)
            for (scope, relay), (value, salt, heard_us) in self._unsolved_digests.items()
            if heard_us > since_us and find_missing_entries(self._store, scope, value, salt) is None
        }
        return {scope for scope, _ in self._unsolved_digests}

    def _has_relay_with_unknown_mail(self) -> bool:
        """A relay that has restarted since its unsolved digest may have lost that disk."""
        return any(
            scope.topic in self._state.inbox.recipient_names
            and not (
                (record := self._state.replica.records[relay]) and record.learned_us > heard_us
            )
            for (scope, relay), (_, _, heard_us) in self._unsolved_digests.items()
        )

    def _review_gap(self, sender: int, progress_us: int, now_us: int) -> bool:
        """Request what the sender's first blocked message needs; return whether to give it up."""
        inbox = self._state.inbox
        message, _, since_us = inbox.blocked_messages[sender][0]
        topics = {link.recipient for link in inbox.list_missing_links(message)}
        if sender in topics:  # The recipient of a missing message is unknown.
            topics = set(inbox.recipient_names)
        if self._state.directory.get_member(sender) is None:
            self.request_scope(get_bucket_scope(CELLS_TOPIC, sender))
            if is_direct(message.recipient) and not self._state.directory.get_public_key(sender):
                progress_us = max(progress_us, self.gap_timer.get_key_deadline_us(sender, since_us))
            elif not topics:  # It lacks only the sender's name, whose repair may take an hour.
                return now_us >= since_us + 2 * self.settle_us
        due_us = self.gap_timer.get_deadline_us(message, max(since_us, progress_us))
        if inbox.is_beyond_ring(sender):
            if now_us >= since_us + self.gap_timer.timeout_us:
                return True
            due_us = since_us
        if now_us >= due_us:
            topics, since_us = set(inbox.recipient_names), due_us
        topics = {key for key in topics if self.get_match_us(key) < since_us}
        # A renewed request for the whole topic would go ahead of those for its parts, for ever.
        for topic in sorted(topics - {scope.topic for scope in self._requests if scope.depth}):
            self.request_scope(Scope(topic))
        return now_us >= due_us and (not topics or self.gap_timer.is_isolated(now_us))

    def _note_match(self, digest: Digest, exposure: float, demand: float, now_us: int) -> None:
        scope, state = digest.scope, self._state
        if state.unacknowledged_entries:
            for held in self._store.list_entries(scope):
                state.acknowledge_entry(held.entry)
        for sender in self._audits if scope.topic == UNDELIVERED_TOPIC and exposure else ():
            audit = Scope(UNDELIVERED_TOPIC, ADDRESS_BITS, sender)
            if scope == audit or scope in audit.list_ancestors():  # It stands for this node's.
                self._audits[sender] = (now_us, self._store.compute_digest(audit))
        if digest.is_request and scope in self._requests and scope not in self._surpluses:
            self._sent_requests[scope] = self._requests.pop(scope)  # One answer serves both.
        if digest.is_request and self.is_relay and (scope.topic >= 0 or self._is_audit(scope)):
            self._replies[scope] = MIN_NEARNESS
        if exposure and not digest.is_request:
            if scope not in self._surpluses:  # Else another relay has listed entries that it lacks.
                self._requests.pop(scope, None)
            advertised_us = self._advertised_us.get(scope, 0)
            # On a single path, the peer on the other side has not heard that digest.
            share = exposure * (SINGLE_PATH_EXPOSURE if self.is_single_path else 1)
            self._advertised_us[scope] = advertised_us + share * (now_us - advertised_us)
            if not scope.depth:
                self._matched_us[scope.topic] = now_us
                self._unconfirmed_topics.discard(scope.topic)
            self.has_progress |= self._sent_requests.pop(scope, None) is not None

    def _is_worth_offering(self, held: HeldEntry, now_us: int) -> bool:
        """A relay that answers a reader itself gives other relays none of its delivered mail."""
        entry = held.entry
        return (
            not isinstance(entry, Message)
            or self._store.get_receipt(entry.id) is None
            or self._reader_requests_us.get(entry.recipient, DISTANT_PAST_US)
            < now_us - self.settle_us
        )

    def _get_answer_demand(self, scope: Scope) -> float:
        """A radio supplies its parent, and whichever relay answers its request."""
        is_requested = not self._sent_requests.keys().isdisjoint([scope, *scope.list_ancestors()])
        return MIN_NEARNESS * is_requested

    def _compute_weight(self, scope: Scope) -> float:
        """Rates by the square root of the reader count minimize a broadcast's mean wait."""
        if scope.topic < FIRST_CHANNEL_CODE:
            return 1
        return math.sqrt(
            max(1, len(list_recipients(self._context.network, scope.topic)) / CREW_SIZE)
        )

    def _lacks_sessions(self, scope: Scope) -> bool:
        """Return whether heard owners in `scope` lack sessions, which voids their frames' rows."""
        bucket, heard_us = scope.get_bucket_scope(), self._state.replica.heard_us
        size = 1 << ADDRESS_BITS - bucket.depth
        addresses = range(bucket.prefix * size, (bucket.prefix + 1) * size)
        owners = self._state.sessions.list_unknown_owners(addresses)
        return sum(heard_us[owner] > 0 for owner in owners) > 1  # It can solve for one.

    def _is_audit(self, scope: Scope) -> bool:
        return scope[:2] == (UNDELIVERED_TOPIC, ADDRESS_BITS)

    def _is_large(self, scope: Scope) -> bool:
        return len(self._store.list_entries(scope)) >= MAX_CANDIDATE_COUNT

    def _narrow_requests(self, scope: Scope) -> None:
        """Take a reply that locates a difference in `scope`, which answers any wider request."""
        for ancestor in scope.list_ancestors():
            self._requests.pop(ancestor, None)
            self.has_progress |= self._sent_requests.pop(ancestor, None) is not None

    def _answer_unsolved_request(self, scope: Scope, demand: float, now_us: int) -> None:
        if self._is_large(scope):
            self._replies |= dict.fromkeys(split_scope(self._store, scope), demand)
        # A request that follows an inventory is meant for the sender of that inventory.
        elif now_us > self._listed_us.get(scope, DISTANT_PAST_US) + self.settle_us:
            self._inventories[scope] = demand
