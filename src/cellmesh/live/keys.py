"""The provisioning of a mesh, in a form that holds the shared part once."""

from collections.abc import Iterable, Sequence

import msgspec

from cellmesh.protocol.provisioning import Member, Network, Provisioning


class NodeKeys(msgspec.Struct, frozen=True):
    member: Member
    private_key: bytes
    max_tx_power_dbm: int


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

    def select_nodes(self, addresses: Iterable[int]) -> "MeshKeys":
        return MeshKeys(self.network, {address: self.nodes[address] for address in addresses})

    def get_provisioning(self, address: int) -> Provisioning:
        node = self.nodes[address]
        return Provisioning(self.network, node.member, node.private_key, node.max_tx_power_dbm)
