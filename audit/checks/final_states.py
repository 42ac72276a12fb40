"""Convergence in an attached record, which has no quiet phase: what the final states lack."""

import math
from collections.abc import Iterator

from audit.checks import Finding
from audit.checks.index import RecordIndex
from cellmesh.client.model import InboxMessage


def check_final_states(index: RecordIndex) -> Iterator[Finding]:
    display_names: dict[str, dict[str, str]] = {}  # By reader and owner.
    for node in index.node_names:
        if not index.connects[node] or not index.connects[node][-1].is_final:
            yield Finding("final_state_missing", 0, node, "run `final` on its machine")
            continue
        *_, (_, views) = index.iterate_polls(node)
        display_names[node] = {
            owner: view.display_name.value for owner, view in views.items() if view.display_name
        }
    stored_sends = [send for sends in index.sends.values() for send in sends if send.result]
    for reader, shown_names in display_names.items():
        time_s = index.connects[reader][-1].start_s
        items = (entry.item for entry in index.get_final_inbox(reader))
        texts = {item.text for item in items if isinstance(item, InboxMessage)}
        for send in stored_sends:
            if index.is_recipient(reader, send) and send.text not in texts:
                is_acknowledged = index.get_acknowledgement_time_s(send) < math.inf
                kind = "acknowledged_delivery_missing" if is_acknowledged else "not_converged"
                yield Finding(kind, time_s, reader, repr(send.text))
        for owner, own_names in display_names.items():
            if owner in own_names and shown_names.get(owner) != own_names[owner]:
                yield Finding("not_converged", time_s, reader, f"{owner}'s display_name")
