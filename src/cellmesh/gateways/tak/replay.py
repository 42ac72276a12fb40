"""Decides what to send again for a user who may have been disconnected from the server.

A server tells nobody of a user's connections, and a broadcast has no receipt. A user's report of
its position proves only that it is connected now. So each change is repeated after the next
`REPEAT_COUNT` reports of each user. Since the link may lose those too, it is also repeated
without end, at intervals that double. Clients keep one chat for each message ID.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from cellmesh.client.model import InboxMessage
from cellmesh.gateways.bridge.items import Entry, Item

REPEAT_COUNT = 2  # The connection may end again before the first repeat arrives.
MIN_REPLAY_INTERVAL_S = 5  # One replay serves all users who have reported in this time.
MIN_USER_LIFETIME_S = 60
FIRST_BACKOFF_INTERVAL_S = 15
# Every user gets what is repeated for one, and a call for help behind it. This is about 130 kbit/s.
MAX_REPEAT_RATE_HZ = 20
MAX_URGENT_REPLAY_COUNT = MAX_REPEAT_RATE_HZ * MIN_REPLAY_INTERVAL_S


@dataclass(slots=True)
class _Change:
    index: int
    state: object
    item: Item
    start_time_s: float | None = None  # Of the first `take_replay` that saw it.
    backoff_age_s: float = FIRST_BACKOFF_INTERVAL_S  # At its next repeat.

    def advance_backoff(self, now_s: float) -> bool:
        """Return whether a repeat is due."""
        if self.start_time_s is None:
            self.start_time_s = now_s
        age_s = now_s - self.start_time_s
        if is_due := age_s >= self.backoff_age_s:
            self.backoff_age_s = 2 * age_s
        return is_due


@dataclass(slots=True)
class _User:
    deadline_s: float  # When its last report goes stale.
    replay_indexes: deque[int]  # The log's next index at each of its last replays.
    # The same, but neither an absence nor the first report adds a 0 to it.
    served_indexes: deque[int] = field(default_factory=lambda: deque(maxlen=REPEAT_COUNT))


class ReplayLog:
    """Serves one connection. Each `now_s` is from `time.monotonic`."""

    def __init__(self) -> None:
        self._changes: dict[str, _Change] = {}  # By key.
        self._next_index = 0
        self._users: dict[str, _User] = {}  # By UID.
        self._reported_uids: set[str] = set()  # Since the last replay.
        self._min_replay_time_s = -math.inf
        self._rate_limit_end_s = -math.inf  # It holds for new users too.
        self._last_urgent_index = -1
        self._urgent_start_index: int | None = None  # Of the urgent replay that is waiting, if any.
        self._min_urgent_replay_time_s = -math.inf

    @property
    def replay_time_s(self) -> float:
        """When the next replay is due."""
        time_s = max(self._min_replay_time_s, self._rate_limit_end_s)
        return time_s if self._reported_uids else math.inf

    @property
    def urgent_replay_time_s(self) -> float:
        """When `take_urgent_replay` is due. Only a replay that the rate limit holds needs one."""
        is_limited = self._rate_limit_end_s > self._min_replay_time_s
        is_waiting = is_limited and self._urgent_start_index is not None
        return self._min_urgent_replay_time_s if is_waiting else math.inf

    def record_report(self, uid: str, lifetime_s: float, now_s: float) -> bool:
        """Return whether the user is new or was absent, and so gets everything."""
        deadline_s = now_s + max(MIN_USER_LIFETIME_S, lifetime_s)
        user = self._users.setdefault(uid, _User(-math.inf, deque()))
        if is_new := now_s > user.deadline_s:
            user.replay_indexes = deque([0], REPEAT_COUNT)
            self._min_replay_time_s = -math.inf
        user.deadline_s = deadline_s
        if user.served_indexes and (index := user.served_indexes[0]) <= self._last_urgent_index:
            waiting_index = self._urgent_start_index
            self._urgent_start_index = index if waiting_index is None else min(index, waiting_index)
        if user.replay_indexes[0] < self._next_index or is_new:
            self._reported_uids.add(uid)
        return is_new

    def record_item(self, item: Item, state: object) -> bool:
        """Return whether `state` differs from the last one of the item's key."""
        if (change := self._changes.get(item.key)) and change.state == state:
            change.item = item
            return False
        self.remove_key(item.key)
        self._changes[item.key] = _Change(self._next_index, state, item)
        match item:
            case Entry(inbox_item=InboxMessage(urgent=True)):
                self._last_urgent_index = self._next_index
        self._next_index += 1
        return True

    def remove_key(self, key: str) -> None:
        self._changes.pop(key, None)

    def request_replay(self) -> None:
        """Treat every known user as having reported."""
        self._reported_uids = set(self._users)
        self._min_replay_time_s = -math.inf

    def take_replay(self, now_s: float, serves_reports: bool = True) -> list[Item]:
        """Return, oldest first, what any user may lack. Call it at least at each ping."""
        if self._reported_uids and now_s < self._rate_limit_end_s and not serves_reports:
            return []  # A repeat would bring the replay with it.
        changes = self._changes.values()
        due_indexes = {each.index for each in changes if each.advance_backoff(now_s)}
        # A repeat must not overtake the earlier changes that a reconnected user is waiting for.
        is_replay = serves_reports or due_indexes
        start_index = self._take_reports(now_s) if is_replay else self._next_index
        items = [x.item for x in changes if x.index in due_indexes or x.index >= start_index]
        end_s = now_s + len(items) / MAX_REPEAT_RATE_HZ
        self._rate_limit_end_s = max(self._rate_limit_end_s, end_s)
        return items

    def take_urgent_replay(self, now_s: float) -> list[Item]:
        """Return what returning users may lack up to the last urgent message, despite the limit.

        Call it after `take_replay`. The replay that they wait for still follows.
        """
        start_index = self._urgent_start_index
        if start_index is None or now_s < self.urgent_replay_time_s:
            return []
        self._urgent_start_index = None
        self._min_urgent_replay_time_s = now_s + MIN_REPLAY_INTERVAL_S
        indexes = range(start_index, self._last_urgent_index + 1)
        return [x.item for x in self._changes.values() if x.index in indexes][
            -MAX_URGENT_REPLAY_COUNT:
        ]

    def get_waiting_keys(self) -> set[str]:
        """Return the keys that the next replay will repeat for the users who have reported."""
        start_index = self._get_start_index()
        return {key for key, change in self._changes.items() if change.index >= start_index}

    def _get_start_index(self) -> int:
        """Return the index of the first change that the users who have reported may lack."""
        indexes = (self._users[uid].replay_indexes[0] for uid in self._reported_uids)
        return min(indexes, default=self._next_index)

    def _take_reports(self, now_s: float) -> int:
        """Return `_get_start_index`, and count those users as served."""
        users = [self._users[uid] for uid in self._reported_uids]
        if not users:
            return self._next_index
        start_index = self._get_start_index()
        for user in users:
            user.replay_indexes.append(self._next_index)
            user.served_indexes.append(self._next_index)
        self._reported_uids.clear()
        self._urgent_start_index = None
        self._min_replay_time_s = now_s + MIN_REPLAY_INTERVAL_S
        return start_index
