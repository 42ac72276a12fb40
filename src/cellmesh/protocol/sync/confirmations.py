"""When a node sends confirmations. They only ride in frames that it sends anyway.

A recipient reports its own until a turn has it, and once any that it overhears and no turn has.
A relay passes new members on. Whatever that loses, a relay or the message's sender requests again,
ever more rarely, and only while a missing recipient was recently heard or some node has returned.
See journal/urgent-and-confirmations.md.
"""

from dataclasses import dataclass, field
from functools import lru_cache, reduce
from itertools import combinations, product
from operator import and_, xor

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.clock import MILLISECOND_US
from cellmesh.protocol.core.confirmations import create_mask, list_addresses
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import compute_fingerprint
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.confirmation_codec import MAX_CARRIED_COUNT, get_neighbour_mask
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import (
    JOINT_DIGEST_BITS,
    Confirmations,
    FrameOrigin,
    JointConfirmations,
)

TURN_SHARE = 0.25  # The most that the confirmations of one message take of a turn,
MAX_TURN_SHARE = 0.4  # and those of several.
BLOCK_SIZE = 8  # A turn has all known members of a block of addresses, which lengthens the runs.
FULL_PRIORITY_COUNT = 12  # So many second-hand members are worth a message's id in every turn.
MAX_REQUEST_INTERVAL_US = GONE_TIMEOUT_US // 3
FRESH_AGE_US = 2 * MAX_REQUEST_INTERVAL_US
MIN_FRESHNESS = 0.4  # So much of its share still holds a message's id and a few blocks.
EAGER_REPORT_COUNT = 2  # Later attempts leave ever more reports to the rows.
JOINT_COUNT = 4  # One report confirms any of its sender's so many newest messages.
CANDIDATE_COUNT = 6  # A receiver may have newer ones. It tries 57 sets, so 1 in 2^34 is mistaken.


def _compute_digest(keys: list[MessageId]) -> int:
    return reduce(xor, map(compute_fingerprint, keys), 0) % (1 << JOINT_DIGEST_BITS)


@lru_cache(maxsize=16)
def _map_digests(keys: tuple[MessageId, ...]) -> dict[int, list[MessageId]]:
    """Return each subset of several `keys`, by its digest."""
    subsets = (list(x) for size in range(2, len(keys) + 1) for x in combinations(keys, size))
    return {_compute_digest(subset): subset for subset in subsets}


@dataclass(slots=True)
class _Progress:
    request_us: int  # When a request is next considered.
    interval_us: int
    due_mask: int = 0  # The members that this node has yet to send in a turn,
    repeat_mask: int = 0  # and those of them that it sends twice.
    report_count: int | None = None  # Of its own confirmation, while no turn has had that.
    is_delivered: bool = False
    is_requested: bool = False  # By its sender, since this node last considered a request.
    # By address: when a turn should have had a confirmation that this node overheard.
    echoes_due_us: dict[int, int] = field(default_factory=dict)


class ConfirmationExchange:
    def __init__(self, context: NodeContext, grid: SlotGrid, state: NodeState) -> None:
        self._context = context
        self._state = state
        self._sets = state.confirmed
        self._own_bit = 1 << context.address
        self._echo_timeout_us = grid.turn_interval_us
        self._min_interval_us = max(grid.cycle_us // 2, 2 * grid.turn_interval_us)
        self._first_request_us = grid.cycle_us + self._min_interval_us  # Each owner has reported.
        self._has_reported = False  # In its last report.
        self._skipped_count = 0  # The reports since one had an item.
        self._progress = {  # A request recovers whatever the last boot had yet to send.
            key: _Progress(0, self._min_interval_us, is_delivered=bool(mask & self._own_bit))
            for key, mask in self._sets.masks.items()
        }
        self.relay_count = 0  # Of those that this node hears.

    def receive_item(
        self,
        item: Confirmations | JointConfirmations,
        origin: FrameOrigin,
        exposure: float,
        now_us: int,
    ) -> None:
        if isinstance(item, JointConfirmations):
            candidates = tuple(self._sets.list_newest_ids(origin.sender, CANDIDATE_COUNT))
            for key in _map_digests(candidates).get(item.digest, ()):
                self.receive_item(Confirmations(key, item.mask), origin, exposure, now_us)
            return
        self._update_progress(now_us)
        if (progress := self._progress.get(item.message_id)) is None:
            return
        if item.is_request:
            answer_mask = item.mask & self._sets.masks[item.message_id]
            progress.due_mask |= answer_mask
            if origin.sender == item.message_id.sender and item.mask & ~answer_mask:
                progress.is_requested = True
            if answer_mask & self._own_bit and progress.report_count is None:
                progress.report_count = 0
            return
        is_sparse = self.relay_count < MAX_SPARSE_COUNT
        if origin.is_turn:
            for address in [each for each in progress.echoes_due_us if item.mask >> each & 1]:
                del progress.echoes_due_us[address]
            if item.mask & self._own_bit:
                progress.report_count, progress.is_delivered = None, True
            if not is_sparse and self._context.rng.random() < exposure:
                self._note_send(progress, item.mask)
        else:
            progress.due_mask |= 1 << origin.sender  # It has heard no turn with its bit.
        if new_mask := self._sets.merge_mask(item.message_id, item.mask):
            progress.due_mask |= new_mask
            progress.repeat_mask |= new_mask if is_sparse or not origin.is_turn else 0
            for address in () if origin.is_turn else list_addresses(new_mask):
                progress.echoes_due_us[address] = now_us + self._echo_timeout_us
            progress.interval_us = self._min_interval_us
            progress.request_us = min(progress.request_us, now_us + self._first_request_us)

    def fill_report(self, body: FrameBody, now_us: int) -> None:
        """Add at most one item, which displaces a part of the rows."""
        self._update_progress(now_us)
        has_reported, self._has_reported = self._has_reported, False
        pending = [
            (each.report_count, -key.number, key)
            for key, each in self._progress.items()
            if each.report_count is not None
        ]
        self._skipped_count = 0 if has_reported else self._skipped_count + 1
        if pending and self._skipped_count >= self._count_skips(min(pending)[0]):
            count, _, key = min(pending)
            # A relay that lacks one of the messages cannot read a joint item, so some are single.
            keys = self._list_joint_keys(key) if count % 3 < 2 else [key]
            self._has_reported = self._add_report(body, keys, now_us)
            for progress in map(self._progress.__getitem__, keys):
                if progress.report_count is not None:
                    progress.report_count += self._has_reported
        elif not has_reported:
            own_keys = [key for key in self._progress if key.sender == self._context.address]
            self._has_reported = self._add_request(body, own_keys, 0, now_us)
        if not (pending or self._has_reported):
            for key, progress in self._progress.items():
                if progress.is_delivered and self._list_unechoed(progress, now_us):
                    self._add_report(body, self._list_joint_keys(key), now_us)
                    return

    def fill_spare_room(self, body: FrameBody, now_us: int) -> None:
        """Take an extra frame or a window, which a weak radio gets through more often."""
        self._update_progress(now_us)
        added_keys: list[MessageId] = []
        for key, progress in self._progress.items():
            if progress.report_count is not None and key not in added_keys:
                added_keys += (keys := self._list_joint_keys(key))
                self._add_report(body, keys, now_us)

    def fill_turn(self, body: FrameBody, now_us: int) -> None:
        self._update_progress(now_us)
        if not self._progress:
            return
        due_keys = [key for key, each in self._progress.items() if each.due_mask]
        weight = sum(max(self._compute_freshness(x, now_us), MIN_FRESHNESS) for x in due_keys)
        share = min(TURN_SHARE * (weight or 1), MAX_TURN_SHARE)
        rng, reserved_bits = self._context.rng, int(body.free_bits * (1 - share))
        is_sparse = self.relay_count < MAX_SPARSE_COUNT
        for key, progress in rng.sample(list(self._progress.items()), len(self._progress)):
            due_mask = progress.due_mask
            priority = due_mask.bit_count() / FULL_PRIORITY_COUNT
            if due_mask and (is_sparse or progress.repeat_mask or rng.random() < priority):
                item = Confirmations(key, self._sets.masks[key])
                first_mask = progress.repeat_mask
                sent_mask = self._add_blocks(body, item, (first_mask, due_mask), reserved_bits)
                self._note_send(progress, sent_mask)
        self._add_request(body, list(self._progress), reserved_bits, now_us)

    def _update_progress(self, now_us: int) -> None:
        masks = self._sets.masks
        for key in self._progress.keys() - masks.keys():
            del self._progress[key]
        for key, mask in masks.items():
            if (progress := self._progress.get(key)) is None:
                progress = _Progress(now_us + self._first_request_us, self._min_interval_us)
                self._progress[key] = progress
            if mask & self._own_bit and not progress.is_delivered:
                progress.is_delivered, progress.report_count = True, 0
                progress.due_mask |= self._own_bit
                progress.repeat_mask |= self._own_bit

    def _count_skips(self, report_count: int) -> int:
        """Among many relays, the echo is often what was lost, and a request recovers the rest."""
        skip_count = max(0, report_count + 1 - EAGER_REPORT_COUNT)
        return min(skip_count, 1) if self.relay_count < MAX_SPARSE_COUNT else skip_count**2

    def _draw_request(self, key: MessageId, now_us: int) -> bool:
        """All neighbours hear the answer, so a few requests serve many relays."""
        progress = self._progress[key]
        is_requested, progress.is_requested = progress.is_requested, False
        weight = 2 if is_requested else self._compute_freshness(key, now_us)
        draw = self._context.rng.random() * self.relay_count
        return key.sender == self._context.address or draw <= weight * MAX_SPARSE_COUNT / 2

    def _compute_freshness(self, key: MessageId, now_us: int) -> float:
        """Return 1, or among many relays less for an old message, whose air the rows need."""
        message = self._state.store.get_record(key)
        if self.relay_count < MAX_SPARSE_COUNT or message is None:
            return 1
        age_us = now_us + self._state.clock.offset_us - message.stamp * MILLISECOND_US
        return (FRESH_AGE_US / max(FRESH_AGE_US, age_us)) ** 2

    def _list_unechoed(self, progress: _Progress, now_us: int) -> list[int]:
        addresses = [each for each, due_us in progress.echoes_due_us.items() if due_us <= now_us]
        return addresses[:MAX_CARRIED_COUNT]

    def _list_joint_keys(self, key: MessageId) -> list[MessageId]:
        """Return `key`, and the messages that one item can confirm with it and no turn has had."""
        newest_keys = self._sets.list_newest_ids(self._context.address, JOINT_COUNT)
        keys = [key]
        for each in newest_keys if key in newest_keys else ():
            progress = self._progress[each]
            is_due = progress.report_count is not None or progress.echoes_due_us
            if each != key and is_due and self._sets.masks[each] & self._own_bit:
                keys.append(each)
        return keys

    def _add_report(self, body: FrameBody, keys: list[MessageId], now_us: int) -> bool:
        """Return whether this node's own confirmation of `keys` was added."""
        known_mask = reduce(and_, (self._sets.masks[key] for key in keys))
        unechoed = self._list_unechoed(self._progress[keys[0]], now_us)
        for carried in ([each for each in unechoed if known_mask >> each & 1], []):
            mask = known_mask & get_neighbour_mask(self._context.address) | create_mask(carried)
            joint = JointConfirmations(_compute_digest(keys), mask)
            if body.add_item(joint if keys[1:] else Confirmations(keys[0], mask)):
                for key, address in product(keys, carried):
                    self._progress[key].echoes_due_us.pop(address, None)
                return True
        return False

    def _note_send(self, progress: _Progress, mask: int) -> None:
        progress.due_mask &= ~mask | progress.repeat_mask
        progress.repeat_mask &= ~mask

    def _add_request(
        self, body: FrameBody, keys: list[MessageId], reserved_bits: int, now_us: int
    ) -> bool:
        """Consider the most overdue of `keys`; return whether a request was added."""
        presence = self._state.presence
        for key in sorted(keys, key=lambda each: self._progress[each].request_us):
            if now_us < (progress := self._progress[key]).request_us:
                break
            progress.request_us = now_us + progress.interval_us
            progress.interval_us = min(2 * progress.interval_us, MAX_REQUEST_INTERVAL_US)
            if not self._draw_request(key, now_us):
                continue
            missing_mask = self._sets.compute_missing_mask(key) & ~self._own_bit
            # One that has shut down may have confirmed just before.
            heard_us, since_us = presence.heard_us, now_us - GONE_TIMEOUT_US
            live_mask = create_mask(
                x for x in list_addresses(missing_mask) if heard_us[x] > since_us
            )
            # A node that has returned may hold the confirmation of one that has died since.
            has_return = max(presence.returned_us.values(), default=0) > since_us
            item = Confirmations(key, (1 << MAX_NODE_COUNT) - 1 & ~self._sets.masks[key], True)
            if self._add_blocks(body, item, (live_mask, missing_mask * has_return), reserved_bits):
                return True
        return False

    def _add_blocks(
        self, body: FrameBody, item: Confirmations, due_masks: tuple[int, ...], reserved_bits: int
    ) -> int:
        """Add the blocks of `item` that intersect `due_masks`, while they fit; return those."""
        first, mask = self._context.rng.randrange(0, MAX_NODE_COUNT, BLOCK_SIZE), 0
        for due_mask in filter(None, due_masks):
            for start in range(first, first + MAX_NODE_COUNT, BLOCK_SIZE):
                block = item.mask & (1 << BLOCK_SIZE) - 1 << start % MAX_NODE_COUNT
                if block & due_mask & ~mask:
                    size_bits = body.count_bits(item._replace(mask=mask | block))
                    if size_bits + reserved_bits > body.free_bits:
                        break
                    mask |= block
        return mask if mask and body.add_item(item._replace(mask=mask)) else 0
