"""The holder of the administrator's key, who makes a scenario's roster changes."""

from collections.abc import Sequence
from typing import NamedTuple

from cellmesh.node.writes import RosterWrite
from cellmesh.protocol.provisioning import Member, Provisioning
from cellmesh.protocol.roster_interface import RosterChange
from cellmesh.protocol.signatures import derive_administrator_key
from cellmesh.scenario.model import Action, Event


class Administrator(NamedTuple):
    key: bytes
    members: Sequence[Member]  # By address, with the walk-ins.

    @classmethod
    def from_provisionings(cls, provisionings: Sequence[Provisioning]) -> "Administrator":
        private_keys = (each.private_key for each in provisionings)
        return cls(
            derive_administrator_key(provisionings[0].network.key, private_keys),
            [each.member for each in provisionings],
        )

    def create_write(self, event: Event) -> RosterWrite:
        """Return the write for the first of the event's nodes. The last is its subject."""
        action, address, text = event.action, event.nodes[-1], str(event.value)
        return RosterWrite(
            RosterChange(
                self.key,
                address,
                self.members[address] if action is Action.ROSTER_ADD else None,
                text if action is Action.ROSTER_NAME else None,
                tuple(text.split()) if action is Action.ROSTER_CHANNELS else None,
                (address,) if action is Action.ROSTER_REVOKE else (),
            )
        )
