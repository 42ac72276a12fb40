"""The sequencer's current relays, kept in step with the positions and links that it knows."""

from cellmesh.protocol.access.polling import Polling
from cellmesh.protocol.access.relay_planning import plan_relays
from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.cells.rows import POSITION
from cellmesh.protocol.replication.state import NodeState

RELAY_SET_COUNT = 3
REPLAN_ROUND_COUNT = 12
EARLY_ROUND_COUNT = 36  # A new sequencer learns fast, and plans in every round.
MIN_RELAY_MARGIN_DB = 11
MAX_MISS_COUNT = 2  # Polls without an answer, the one that is planned included.
ROTATION_PROBABILITY = 0.7
CHOSEN_RELAY_COUNT = 4


class RelayChoice:
    def __init__(self, state: NodeState, polling: Polling) -> None:
        self._state = state
        self._polling = polling
        self._relay_sets: list[tuple[int, ...]] = []
        self._round_count = 0

    def choose_relays(self, now_us: int) -> tuple[tuple[int, ...], ...]:
        """Return the relays of two passes. The second alternates, so that no gap is permanent."""
        self._round_count += 1
        if (
            self._round_count < EARLY_ROUND_COUNT
            or self._round_count % REPLAN_ROUND_COUNT == 0
            or any(self._is_suspect(address) for relays in self._relay_sets for address in relays)
        ):
            self._relay_sets = self._plan_relay_sets(now_us)
        sets = self._relay_sets
        if len(sets) > 2:
            sets = [
                sets[0],
                sets[
                    1
                    + self._state.context.rng.randrange(len(sets) - 1)
                    * (self._state.context.rng.random() < ROTATION_PROBABILITY)
                ],
            ]
        return tuple(sets)

    def _is_suspect(self, address: int) -> bool:
        return self._polling.collectors[address].miss_count > MAX_MISS_COUNT

    def _get_position_m(self, address: int) -> tuple[float, float] | None:
        state = self._state
        row = (
            state.owner.row if address == state.context.address else state.replica.get_row(address)
        )
        cell = None if row is None else row.cells[POSITION]
        cell_size_m = state.context.network.position_tolerance_m
        return None if cell is None else (cell.value[0] * cell_size_m, cell.value[1] * cell_size_m)

    def _plan_relay_sets(self, now_us: int) -> list[tuple[int, ...]]:
        state = self._state
        candidates = [
            address
            for address in self._polling.collectors
            if (neighbour := state.neighbours.table.get(address)) is not None
            and neighbour.margin_db >= MIN_RELAY_MARGIN_DB
            and not self._is_suspect(address)
        ]
        positions_m = {
            member.address: position_m
            for member in state.directory.list_members()
            if state.replica.heard_us[member.address] > now_us - GONE_TIMEOUT_US
            and (position_m := self._get_position_m(member.address)) is not None
        }
        candidates_m = {each: positions_m[each] for each in candidates if each in positions_m}
        own_position_m = self._get_position_m(state.context.address)
        if own_position_m is None or len(candidates_m) < RELAY_SET_COUNT:
            addresses = candidates or list(self._polling.collectors)
            chosen = state.context.rng.sample(addresses, min(RELAY_SET_COUNT, len(addresses)))
            return [(address,) for address in chosen]
        readers_m = list(positions_m.values())
        return plan_relays(own_position_m, candidates_m, readers_m, CHOSEN_RELAY_COUNT)
