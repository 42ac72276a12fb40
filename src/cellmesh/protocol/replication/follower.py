"""The choice of the log to follow, and the tracking of its ancestors."""

from cellmesh.protocol.cells.rows import Row
from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.mail.directory import Directory
from cellmesh.protocol.replication.log import RETAINED_BLOCK_COUNT, DatedRow, Log
from cellmesh.protocol.replication.pace import Pace
from cellmesh.protocol.wire.frames import Block, BlockHeader, BlockId

MAX_LOG_COUNT = 6
MAX_ANCESTOR_DEPTH = 3
FRESH_BLOCK_AGE_US = 90 * SECOND_US
STALL_TIMEOUT_US = 600 * SECOND_US
MIN_REPLAY_BLOCK_COUNT = 10
OWNERS_PER_REPLAY_BLOCK = 10  # A snapshot of this many owners is about as large as a block.


class Follower:
    def __init__(self, context: NodeContext, directory: Directory, pace: Pace) -> None:
        self._context = context
        self._directory = directory
        self._pace = pace
        self.logs: dict[int, Log] = {}  # Least recently extended first.
        self.log: Log | None = None
        self._max_replay_count = min(
            RETAINED_BLOCK_COUNT - 8,
            max(MIN_REPLAY_BLOCK_COUNT, len(context.network.roster) // OWNERS_PER_REPLAY_BLOCK),
        )

    def get_logged_row(self, address: int) -> Row | None:
        return None if self.log is None else self.log.get_row(address)

    def add_block(self, block: Block, created_us: int, now_us: int) -> bool:
        """Store a block; return whether it is new."""
        log_id = block.header.id.log_id
        log = self.logs.pop(log_id, None) or Log(self._context.network, block.header, now_us)
        self.logs[log_id] = log
        if len(self.logs) > MAX_LOG_COUNT:
            del self.logs[next(key for key, old in self.logs.items() if old is not self.log)]
        return log.add_block(block, created_us, now_us)

    def should_follow(self, header: BlockHeader, age_us: int, now_us: int) -> bool:
        """Decide on a new block of another log."""
        log, other = self.log, self.logs[header.id.log_id]
        if age_us > FRESH_BLOCK_AGE_US or other.newest_header.id != header.id:
            return False
        if log is None:
            return True
        parent = self._get_parent(log)
        if parent is not None and parent.log_id == other.log_id and header.id <= parent:
            return False
        current = log.newest_header
        interval_us = self._pace.silence_unit_us
        silence_us = interval_us * 3 // 2 if self._pace.is_polled else interval_us * 5 // 2
        is_silent = now_us - log.newest_arrival_us > silence_us
        is_appointed = current.is_handover and header.sequencer == current.deputy
        return is_silent or is_appointed or self._get_priority(header) > self._get_priority(current)

    def apply_blocks(self, now_us: int) -> list[DatedRow]:
        """Advance the followed log's tables, through its ancestors' if it has not started."""
        log = self.log
        if log is None:
            return []
        dated_rows = self._advance_log(log, now_us, MAX_ANCESTOR_DEPTH)
        stall_timeout_us = STALL_TIMEOUT_US
        if self._pace.is_routed:  # A small mesh's tables take only a few frames.
            roster_size = len(self._context.network.roster)
            stall_timeout_us = SECOND_US * (
                40 + roster_size * (5 if self._pace.is_large_tree else 2)
            )
        elif (
            self._pace.is_phased
        ):  # Requests are rationed, and snapshots cost far more than blocks.
            stall_timeout_us = self._max_replay_count * self._pace.block_interval_us
        max_replay_count = self._max_replay_count * (4 if self._pace.is_large_tree else 1)
        if not log.is_current and (
            self._count_missing_blocks() > min(max_replay_count, RETAINED_BLOCK_COUNT - 8)
            or now_us - log.progress_us > stall_timeout_us
        ):
            log.start_unknown()
            dated_rows += log.apply_blocks(now_us)
        return dated_rows

    def list_missing_blocks(self) -> list[BlockId]:
        """Return the blocks that keep the tables from being current, in the order to fetch them."""
        missing: list[BlockId] = []
        log = self.log
        last_number = -1 if log is None else log.newest_number
        for _ in range(MAX_ANCESTOR_DEPTH + 1):
            if log is None:
                break
            first_number = 0 if log.position is None else log.position + 1
            missing[:0] = [
                BlockId(log.log_id, number)
                for number in range(first_number, last_number + 1)
                if number not in log.blocks
            ]
            parent = self._get_parent(log)
            if log.position is not None or parent is None:
                break
            log, last_number = self.logs.get(parent.log_id), parent.number
        return missing

    def _count_missing_blocks(self) -> int:
        return len(self.list_missing_blocks())

    def _advance_log(self, log: Log, now_us: int, depth: int) -> list[DatedRow]:
        dated_rows = []
        if log.newest_header.is_blank and not log.is_current:
            log.start_empty(log.newest_number)
        elif log.position is None and 0 in log.blocks:
            parent_id = self._get_parent(log)
            parent = None if parent_id is None else self.logs.get(parent_id.log_id)
            if parent_id is None:
                log.start_empty(0)
            elif parent is None or depth == 0:
                log.start_unknown()
            else:
                dated_rows = self._advance_log(parent, now_us, depth - 1)
                log.progress_us = max(log.progress_us, parent.progress_us)
                if parent.position is not None and parent.position >= parent_id.number:
                    log.start_from_parent(parent, parent_id.number)
        return dated_rows + log.apply_blocks(now_us)

    @staticmethod
    def _get_parent(log: Log) -> BlockId | None:
        return log.get_block(0).header.parent if 0 in log.blocks else None

    def _get_priority(self, header: BlockHeader) -> tuple[int, bool, int]:
        return header.weight, self._directory.is_repeater(header.sequencer), header.id.log_id
