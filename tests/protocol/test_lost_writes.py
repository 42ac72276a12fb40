"""A restored owner learns of its later write, however long the relay's backlog is."""

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.rows import STATUS
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.gossip.engine import Gossip
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Update


def test_lost_write_returns_to_its_owner_ahead_of_requested_messages(ana, ridge):
    key = ("cell", ana.session.owner, STATUS)
    ana.state.owner.write_cell(0, STATUS, "earlier")
    ana.take_events()
    snapshot = dict(ana.records)
    ana.state.owner.write_cell(0, STATUS, "later")
    expected = ana.state.store.get_entry(key)
    messages = [ana.send_message("#all", "text") for _ in range(50)]
    ridge.merge_entries(expected, *messages, created_us=DISTANT_PAST_US)
    ridge.state.new_entries.clear()
    slot = ridge.grid.get_slot(SlotKind.WINDOW, 100)
    gossip, now_us = Gossip(ridge.context, ridge.clock, ridge.state), ridge.grid.get_start_us(slot)
    gossip.handle_timer(now_us)
    for message in messages:
        gossip.relay.offer_entry(ridge.state.store.entries[message.key], 1, now_us)

    ana, radio = ana.boot_successor(snapshot), ridge.context.radio
    payload = ana.seal_items(slot, [Update(ana.state.store.get_entry(key), now_us)])
    now_us += radio.turnaround_us + radio.airtime_us[len(payload)]
    assert gossip.receive_frame(now_us, payload, -90, now_us)
    body = ridge.envelope.create_body(HeaderForm.SHORT, slot + 1)
    gossip.relay.fill_turn(body, slot + 1, False, now_us)
    assert expected in [item.content for item in body.items if isinstance(item, Update)]
