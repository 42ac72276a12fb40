"""Which neighbour a node in rounds asks for repair."""

from alternatives.rooted.context import SECOND_US
from alternatives.rooted.mesh_size import is_large_mesh
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.replication.state import NodeState

CANDIDATE_COUNT = 4
REPEATER_CANDIDATE_COUNT = 2
FAILURE_PENALTY_DB = 15
SUCCESS_BONUS_DB = 6  # A server that is still replying would collide with another.
DECAY_DB_PER_S = 0.1  # Either end may have moved since a neighbour was heard.
MAX_RATED_MARGIN_DB = 60
SERVER_SPREAD_DB = 8  # The choice among the strongest neighbours is random within this range.
PEER_PROBABILITY = 0.2
MIN_PEER_MARGIN_DB = 10


def list_servers(
    replicator: Replicator, last: Neighbour | None, repeater_penalty_db: int, now_us: int
) -> list[Neighbour]:
    """Return the neighbours to ask, in the order of preference. `last` was asked before."""
    state, requester = replicator.state, replicator.requester

    def rate_server(server: Neighbour) -> float:
        age_s = (now_us - server.heard_us) / SECOND_US
        penalty_db = FAILURE_PENALTY_DB * server.failure_count + DECAY_DB_PER_S * age_s
        penalty_db += repeater_penalty_db * server.is_repeater
        penalty_db += FAILURE_PENALTY_DB * (server is state.router.parent and server is last)
        penalty_db -= SUCCESS_BONUS_DB * (server is last and not server.failure_count)
        spread_db = SERVER_SPREAD_DB * state.context.rng.random()
        return min(server.margin_db, MAX_RATED_MARGIN_DB) - penalty_db + spread_db

    servers = sorted(_list_candidates(state), key=rate_server, reverse=True)
    repeaters = [each for each in servers if each.is_repeater][:REPEATER_CANDIDATE_COUNT]
    # A whole crew may lack a message, and only repeaters keep every body.
    is_held_nearby = is_large_mesh(state.context.network) and not requester.message_needs.lacks_body
    if requester.lacks_messages and requester.attempt_count % 2 == 1 and not is_held_nearby:
        return repeaters + servers[:CANDIDATE_COUNT]
    return servers[:CANDIDATE_COUNT] + repeaters


def draw_peer(state: NodeState) -> Neighbour | None:
    """Return a random repeater in some rounds. After a heal it may be of the other side."""
    rng = state.context.rng
    peers = [
        each
        for each in _list_candidates(state)
        if each.is_repeater and each.margin_db >= MIN_PEER_MARGIN_DB
    ]
    return rng.choice(peers) if peers and rng.random() < PEER_PROBABILITY else None


def _list_candidates(state: NodeState) -> list[Neighbour]:
    return [each for each in state.neighbours.table.values() if each.address != state.router.root]
