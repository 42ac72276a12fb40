"""The provisioning of a mesh, in a form that holds the shared part once."""

from collections.abc import Iterable, Sequence

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from cellmesh.protocol.key_tree import derive_node_labels
from cellmesh.protocol.provisioning import KEY_SIZE_BYTES, Member, Network, Provisioning


class NodeKeys(msgspec.Struct, frozen=True, omit_defaults=True):
    member: Member
    private_key: bytes
    max_tx_power_dbm: int
    key_tree_labels: bytes = b""  # They are not stored, but derived for each agent.

    def has_key_pair(self) -> bool:
        if len(self.private_key) != KEY_SIZE_BYTES:
            return False
        public_key = X25519PrivateKey.from_private_bytes(self.private_key).public_key()
        return public_key.public_bytes_raw() == self.member.public_key


class MeshKeys(msgspec.Struct, frozen=True):
    network: Network
    nodes: dict[int, NodeKeys]  # By address.

    @classmethod
    def from_provisionings(cls, provisionings: Sequence[Provisioning]) -> "MeshKeys":
        return cls(
            provisionings[0].network,
            {
                node.member.address: NodeKeys(node.member, node.private_key, node.max_tx_power_dbm)
                for node in provisionings
            },
        )

    def select_nodes(self, addresses: Iterable[int], administrator_key: bytes) -> "MeshKeys":
        nodes = {
            address: msgspec.structs.replace(
                self.nodes[address], key_tree_labels=derive_node_labels(administrator_key, address)
            )
            for address in addresses
        }
        return MeshKeys(self.network, nodes)

    def get_provisioning(self, address: int) -> Provisioning:
        node = self.nodes[address]
        return Provisioning(self.network, *msgspec.structs.astuple(node))
