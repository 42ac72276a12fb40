"""The root's decisions in rounds: whom to poll, who relays, and how often owners report."""

import math
from bisect import bisect

import numpy as np

from alternatives.rooted.access.inviting import Inviting
from alternatives.rooted.access.message_windows import WindowMonitor
from alternatives.rooted.access.relay_planning import RelayPlanner
from alternatives.rooted.access.reporters import get_point
from alternatives.rooted.access.succession import Succession
from alternatives.rooted.cells.replica import GONE_TIMEOUT_US
from alternatives.rooted.cells.rows import POSITION
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.replication.backlog import Priority
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import (
    MAX_REPAIR_LEVEL,
    MAX_WINDOW_COUNT,
    POLL_MARGINS_DB,
    TIER_COUNT,
    Entry,
    Poll,
    Schedule,
)
from alternatives.rooted.wire.header_codec import (
    MAX_ROUNDS_REPEATER_COUNT,
    list_roster_repeaters,
    trim_schedule,
)

MIN_STAR_SIZE = 13  # Nodes that the root hears directly, which must be most of the mesh.
MIN_STAR_SHARE = 0.85
CENSUS_S = 400
MIN_MEMBER_COUNT = 44
MIN_AUDIBLE_REPEATER_COUNT = 4
MIN_AUDIBLE_REPEATER_SHARE = 0.55
PRESUMED_ALIVE_SHARE = 0.7
MIN_AUDIBLE_NODE_COUNT = 90  # A root that hears this many needs no other repeaters.

# Repeaters first beacon under carrier sense, so that they can compare their links.
ACQUAINTANCE_PER_REPEATER_S = 1.6
INITIAL_PERIOD_S = 7
PERIOD_SMOOTHING = 0.2

TIER_INTERVAL_ROUNDS = 6
SENDERS_PER_ROOT_REPEATER_COUNT = 0.42
SENDERS_PER_COLLISION = 2.4  # The mean in a slotted ALOHA collision at the best load.
BURST_DECAY = 0.7
BURST_ROOM_SHARE = 0.7  # For each further window, a round carries fewer rows.
MEMBERS_PER_FREE_REPAIR = 160  # In a larger mesh, repair waits for one of several rounds.
MIN_CORE_MARGIN_DB = 6
CORE_HYSTERESIS_DB = 3
MIN_RELAY_MARGIN_DB = 7
RELAY_MEMORY_S = 400


class Conductor:
    def __init__(self, state: NodeState, windows: WindowMonitor) -> None:
        self._state = state
        self._windows = windows
        self._context = context = state.context
        repeaters = list_roster_repeaters(context.network)
        self._repeaters = [each for each in repeaters if each != context.address]
        self._planner: RelayPlanner | None = None
        self._inviting: Inviting | None = None  # While this node conducts.
        self._round_count = 0
        self._sender_count = 0.0  # Of new messages in a recent round.

        self._period_us = float(context.scale_delay_us(INITIAL_PERIOD_S))
        self._planned_us = 0
        self._succession = Succession(state)

    def is_mesh_suitable(self, now_us: int) -> bool:
        """Rounds need a crowd, and a root that can poll most repeaters directly."""
        state, context = self._state, self._context
        if context.options.access != "rounds" or not state.can_collect:
            return False
        if len(self._repeaters) >= MAX_ROUNDS_REPEATER_COUNT:
            return False
        table, heard_us = state.neighbours.table, state.replica.heard_us
        if state.schedule is None and now_us < context.scale_delay_us(
            ACQUAINTANCE_PER_REPEATER_S * len(self._repeaters)
        ):
            return False
        hysteresis = 1 if state.schedule is None else 0.5
        if self._is_star(hysteresis, now_us):
            return True
        if len(context.network.roster) < MIN_MEMBER_COUNT:
            return False
        audible_count = sum(each in table and table[each].margin_db > 2 for each in self._repeaters)
        # In a deep mesh, which never had rounds, the evidence of far repeaters is often old.
        alive_us = 400 * SECOND_US if self._planned_us or state.schedule else GONE_TIMEOUT_US
        alive_count = sum(now_us - heard_us[each] < alive_us for each in self._repeaters)
        if alive_us == GONE_TIMEOUT_US and now_us < context.scale_delay_us(CENSUS_S):
            # It cannot yet have heard of the far repeaters of a deep mesh.
            alive_count = max(alive_count, round(PRESUMED_ALIVE_SHARE * len(self._repeaters)))
        return audible_count >= hysteresis * MIN_AUDIBLE_REPEATER_SHARE * alive_count and (
            audible_count >= hysteresis * MIN_AUDIBLE_REPEATER_COUNT
            or len(table) >= hysteresis * MIN_AUDIBLE_NODE_COUNT
        )

    def _is_star(self, hysteresis: float, now_us: int) -> bool:
        table = self._state.neighbours.table
        if len(table) < MIN_STAR_SIZE * hysteresis:
            return False
        audible_count = sum(each.margin_db > 2 for each in table.values())
        owner_count = len(self._context.network.roster)  # Until absent members have proved absent.
        if now_us > self._context.scale_delay_us(CENSUS_S):
            heard_us = self._state.replica.heard_us
            owner_count = sum(now_us - each < GONE_TIMEOUT_US for each in heard_us)
        return audible_count >= max(
            MIN_STAR_SIZE * hysteresis, (1 - (1 - MIN_STAR_SHARE) / hysteresis) * owner_count
        )

    def choose_successor(self, now_us: int) -> int | None:
        is_strained = self._inviting is None or self._inviting.is_strained
        return self._succession.choose_successor(is_strained, now_us)

    def note_frame(self, frame: Frame, now_us: int) -> None:
        if frame.header.backlog_count is not None:
            self._succession.note_score(frame.sender, frame.header.score, now_us)
        if self._inviting is not None and self._state.schedule is not None:
            self._inviting.note_frame(frame, now_us)

    def follow_schedule(self, schedule: Schedule) -> None:
        """Track another root's period, to continue it after a handover."""
        self._period_us, self._inviting = schedule.period_us, None
        self._succession.has_followed = True

    def plan_round(self, now_us: int) -> Schedule:
        """Return the next round, without its start."""
        state, context = self._state, self._context
        if self._inviting is None or state.schedule is None:
            self._inviting, self._round_count = (
                Inviting(state, self._repeaters),
                TIER_INTERVAL_ROUNDS,
            )
        elif now_us - self._planned_us < 6 * self._period_us:
            self._period_us += PERIOD_SMOOTHING * (now_us - self._planned_us - self._period_us)
        self._planned_us, period_us = now_us, int(self._period_us)
        window_count = self._choose_window_count()
        plan = self._inviting.plan_round(
            BURST_ROOM_SHARE ** max(0, window_count - 2), period_us, now_us
        )
        tiers = self._choose_tiers()
        if state.schedule is None or tiers != state.schedule.tiers:
            if (
                state.schedule
                and self._round_count < TIER_INTERVAL_ROUNDS
                and not self._inviting.is_starting
            ):
                tiers = state.schedule.tiers
            else:
                self._round_count = 0
        has_tiers = self._round_count < 2 or self._round_count % (2 * TIER_INTERVAL_ROUNDS) == 0
        self._round_count += 1
        repair_level = math.log2(max(1, len(context.network.roster) / MEMBERS_PER_FREE_REPAIR))
        schedule = Schedule(
            0,
            period_us,
            round(self._inviting.cycle_us / period_us),
            MAX_REPAIR_LEVEL if self._inviting.is_starting else round(repair_level),
            window_count,
            plan.beat_slot_count,
            tuple(map(self._rate_poll, plan.polls)),
            plan.invitations,
            tiers if has_tiers else (),
        )
        return trim_schedule(context.network, schedule)

    def _choose_window_count(self) -> int:
        """Messages come in bursts, and the repeaters capture only a few in one window."""
        senders = {
            item.id.sender
            for item, task in self._state.backlog.items.items()
            if isinstance(item, Entry) and task.priority is Priority.URGENT and not task.send_count
        }
        count = max(len(senders), SENDERS_PER_COLLISION * self._windows.collision_count)
        self._sender_count = max(count, BURST_DECAY * self._sender_count)
        capacity = max(1, SENDERS_PER_ROOT_REPEATER_COUNT * math.sqrt(len(self._repeaters) + 1))
        return min(max(1, math.ceil(self._sender_count / capacity)), MAX_WINDOW_COUNT)

    def _rate_poll(self, poll: Poll) -> Poll:
        """Repair between neighbours runs during the polls, at a power that each poll tolerates."""
        repeater = self._state.neighbours.table.get(poll.address)
        return poll._replace(
            margin_level=bisect(POLL_MARGINS_DB, repeater.margin_db if repeater else 0)
        )

    def _list_audible_repeaters(self, least_margin_db: float) -> list[int]:
        """Return the strongest first."""
        table = self._state.neighbours.table
        audible = [table[each] for each in self._repeaters if each in table]
        audible.sort(key=lambda each: -each.margin_db)
        return [each.address for each in audible if each.margin_db >= least_margin_db]

    def _choose_tiers(self) -> tuple[tuple[int, ...], ...]:
        """Return the core in bands across the longest extent of the map."""
        state = self._state
        audible = self._list_audible_repeaters(MIN_CORE_MARGIN_DB)
        kept = self._list_audible_repeaters(MIN_CORE_MARGIN_DB - CORE_HYSTERESIS_DB)
        members = () if state.schedule is None else state.schedule.core
        points = {
            address: get_point(state, address) or (0, 0)
            for address in sorted({*audible, *(each for each in kept if each in members)})
        }
        first = max(points.values(), key=lambda point: math.hypot(*point), default=(0, 0))
        core = sorted(points, key=lambda address: math.dist(first, points[address]))
        size = -(-len(core) // TIER_COUNT)
        return tuple(tuple(sorted(core[index * size :][:size])) for index in range(TIER_COUNT))

    def choose_relays(self, recipients: list[int]) -> tuple[tuple[int, ...], ...]:
        """`recipients` are those of the messages that are sent only in this round."""
        state, context = self._state, self._context
        own = state.owner.row.cells[POSITION]
        since_us = self._planned_us - context.scale_delay_us(RELAY_MEMORY_S)
        audible = [
            each
            for each in self._list_audible_repeaters(MIN_RELAY_MARGIN_DB)
            if state.replica.heard_us[each] > since_us
        ]
        points = {
            record.row.address: cell.value
            for record in state.replica.known_records
            if record.is_shown and (cell := record.row.cells[POSITION]) is not None
        }
        candidates = [address for address in audible if address in points]
        if own is None or not candidates:
            return tuple((each,) for each in context.rng.sample(audible, min(2, len(audible))))
        if self._planner is None:
            self._planner = RelayPlanner(context.rng)
        cell_size_m = float(context.network.position_tolerance_m)
        return self._planner.choose_relays(
            np.array(own.value) * cell_size_m,
            candidates,
            list(points),
            np.array(list(points.values())) * cell_size_m,
            recipients,
        )
