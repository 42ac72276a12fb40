"""The messages between the launcher, the channel process, the agents and the node processes."""

import msgspec

from cellmesh.client.directory import Manifest
from cellmesh.client.model import TransmissionCounts
from cellmesh.live.keys import MeshKeys
from cellmesh.node.writes import Write
from cellmesh.scenario.model import Action

WriteId = tuple[int, int]  # The time in the scenario, and the index among that instant's items.


class _Message(msgspec.Struct, array_like=True, tag=True):
    pass


class Transmit(_Message):
    node: int
    time_us: int
    payload: bytes
    tx_power_dbm: int


class SenseCarrier(_Message):
    node: int
    time_us: int
    uses_cad: bool = True  # Otherwise the result is whether the receiver is locked at `time_us`.


class CarrierSensed(_Message):
    node: int
    time_us: int
    is_busy: bool


class FrameEnded(_Message):
    time_us: int
    payload: bytes
    rssi_dbm_by_receiver: dict[int, int]


class FrameReceived(_Message):
    time_us: int
    payload: bytes
    rssi_dbm: int


class WorkloadWrite(_Message):
    node: int
    time_us: int
    write: Write


class ScriptedWrite(_Message):
    """A write that is not periodic. No later one replaces it, so it is never stale."""

    node: int
    write: Write
    is_of_boot: bool = False  # It belongs before a pause that has overtaken it.
    write_id: WriteId | None = None  # None for a write that every boot gets.
    is_repeated: bool = False  # The node may have stored it.


class ScriptedWriteHandled(_Message):
    """The write is synced, or was skipped for good."""

    write_id: WriteId | None


class SetListening(_Message):
    nodes: list[int]
    is_listening: bool


class SetConditions(_Message):
    groups: list[int]  # The partition of each node.
    loss_probability: float
    time_us: int  # Of the change.


class ChannelReport(_Message):
    counts: TransmissionCounts


class NodeStateChanged(_Message):
    node: int
    pid: int | None  # None once the process has exited.


class NodeFailed(_Message):
    """The node died or did not boot. Repeated after a reconnection, until the node is started."""

    node: int


class NodeStalled(_Message):
    """The node has dropped a frame or delayed a timer, because its process ran too late."""

    node: int


class BootFailed(_Message):
    error: str


class BeginShutdown(_Message):
    pass


class RunAction(_Message):
    command_id: int
    action: Action
    nodes: list[int]
    value: float | None


class ActionCompleted(_Message):
    command_id: int
    errors: list[str]


class Join(_Message):
    """The first message of an agent on another machine."""

    program_version: str
    share: int
    agent_id: str  # Equal for the same data directory on the same machine.
    run_id: str  # Differs for each run of `cellmesh host`.
    mesh_id: str | None  # None for a new data directory.


class Assignment(_Message):
    """What an agent runs. `keys` has the private keys of its own nodes only."""

    launch_id: str  # Also changes when another run of `cellmesh host` takes the share.
    manifest: Manifest
    seed: int
    speed: float
    keys: MeshKeys
    min_wall_clock_origin_s: float = 0.0  # A node's wall clock at mesh time 0 is at least this.


class Dismiss(_Message):
    """The agent stops its nodes and exits: with `error`, or because the mesh is stopping.

    An agent on another machine confirms by sending the message back.
    """

    error: str | None


class Ping(_Message):
    sent_at_s: float  # On the agent's monotonic clock.
    is_synchronized: bool  # The agent knows the mesh time and takes actions.


class Pong(_Message):
    sent_at_s: float
    time_us: int


Message = (
    Transmit
    | SenseCarrier
    | CarrierSensed
    | FrameEnded
    | FrameReceived
    | WorkloadWrite
    | ScriptedWrite
    | ScriptedWriteHandled
    | SetListening
    | SetConditions
    | ChannelReport
    | NodeStateChanged
    | NodeFailed
    | NodeStalled
    | BootFailed
    | BeginShutdown
    | RunAction
    | ActionCompleted
    | Join
    | Assignment
    | Dismiss
    | Ping
    | Pong
)
