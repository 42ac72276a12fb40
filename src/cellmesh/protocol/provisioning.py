"""What a node is given before its first boot. A disk wipe does not remove it."""

import bisect
import random
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import StrEnum

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from cellmesh.protocol.key_tree import derive_node_labels
from cellmesh.protocol.signatures import derive_administrator_key, derive_public_key

ADDRESS_BITS = 10
MAX_NODE_COUNT = 1 << ADDRESS_BITS
KEY_SIZE_BYTES = 32


class DutyCycleError(ValueError):
    """`max_duty_cycle` leaves too little airtime to keep the evidence of running nodes fresh."""


class NodeKind(StrEnum):
    HANDHELD = "handheld"
    VEHICLE = "vehicle"
    REPEATER = "repeater"


@dataclass(frozen=True, slots=True)
class RadioSettings:
    """The modem setting that all nodes share."""

    airtime_us: tuple[int, ...]  # Indexed by payload size, 0 to 255 bytes.
    symbol_us: int
    sensitivity_dbm: float
    turnaround_us: int  # From a transmit request to the first symbol, and from the last to receive.
    carrier_sense_us: int
    max_duty_cycle: float = 1.0  # The legal limit on a node's share of any hour on the air.

    def get_max_size_bytes(self, duration_us: int) -> int:
        """Return the largest payload whose airtime is at most `duration_us`, or -1 if none."""
        return bisect.bisect_right(self.airtime_us, duration_us) - 1


@dataclass(frozen=True, slots=True)
class Member:
    """One node's public identity."""

    address: int
    name: str
    kind: NodeKind
    channels: tuple[str, ...]
    public_key: bytes


@dataclass(frozen=True, slots=True, eq=False)
class Network:
    """The provisioning that is equal on all nodes. It hashes by identity."""

    key: bytes
    radio: RadioSettings
    reference_latitude: float
    reference_longitude: float
    position_tolerance_m: float
    roster: Mapping[int, Member]  # By address. Walk-in radios are absent.
    administrator_public_key: bytes = b""  # Stored provisionings lack it, and derive it.


@dataclass(frozen=True, slots=True)
class Provisioning:
    network: Network
    member: Member
    private_key: bytes
    max_tx_power_dbm: int
    key_tree_labels: bytes = b""


@dataclass(frozen=True, slots=True)
class Enrolment:
    """The operator's description of a node that is to be provisioned."""

    name: str
    kind: NodeKind
    channels: tuple[str, ...]
    on_roster: bool
    max_tx_power_dbm: int


def create_member(address: int, enrolment: Enrolment, private_key: bytes) -> Member:
    public_key = X25519PrivateKey.from_private_bytes(private_key).public_key().public_bytes_raw()
    return Member(address, enrolment.name, enrolment.kind, enrolment.channels, public_key)


def provision_network(
    enrolments: Sequence[Enrolment],
    radio: RadioSettings,
    reference_latitude: float,
    reference_longitude: float,
    position_tolerance_m: float,
    rng: random.Random,
) -> list[Provisioning]:
    """Draw all keys from `rng`. A node's address is its index in `enrolments`."""
    if len(enrolments) > MAX_NODE_COUNT:
        raise ValueError(f"node_count={len(enrolments)} exceeds max_node_count={MAX_NODE_COUNT}")
    private_keys = [rng.randbytes(KEY_SIZE_BYTES) for _ in enrolments]
    network_key = rng.randbytes(KEY_SIZE_BYTES)
    administrator_key = derive_administrator_key(network_key, private_keys)
    members = [
        create_member(address, enrolment, private_key)
        for address, (enrolment, private_key) in enumerate(
            zip(enrolments, private_keys, strict=True)
        )
    ]
    network = Network(
        network_key,
        radio,
        reference_latitude,
        reference_longitude,
        position_tolerance_m,
        {member.address: member for member in members if enrolments[member.address].on_roster},
        derive_public_key(administrator_key),
    )
    return [
        Provisioning(
            network,
            member,
            private_key,
            enrolment.max_tx_power_dbm,
            derive_node_labels(administrator_key, member.address),
        )
        for member, private_key, enrolment in zip(members, private_keys, enrolments, strict=True)
    ]
