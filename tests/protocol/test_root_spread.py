"""A radio is recruited for a better root only if the repeaters in range do not learn of it."""

import pytest

from cellmesh.protocol.access.backbone import ROOT_SPREAD_LAPS, Backbone
from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.core.rows import TICK_US
from cellmesh.protocol.wire.frames import Route


@pytest.mark.parametrize("hears_repeater", [True, False])
def test_offer_of_a_new_root_waits_for_the_repeater_in_range(ana, ben, ridge, hears_repeater):
    neighbours = Neighbours(ana.grid.turn_interval_us)
    backbone = Backbone(ana.context, ana.grid, ana.state.clock, neighbours)
    radio, repeater = ben.context.address, ridge.context.address
    parents, tick = [], ana.mesh_us // TICK_US
    for lap in range(ROOT_SPREAD_LAPS + 2):
        now_us = lap * ana.grid.turn_interval_us
        if hears_repeater:
            neighbours.note_frame(repeater, 20, now_us).turn_us = now_us
            backbone.note_route(
                repeater, neighbours[repeater], Route(9, tick + lap, 1, 9, 20), now_us
            )
        neighbours.note_frame(radio, 20, now_us)
        backbone.note_route(radio, neighbours[radio], Route(8, tick + lap, 1, 8, 20), now_us)
        backbone.choose_route(now_us)
        parents.append(backbone.route.parent)
    assert set(parents[:-1]) == {repeater if hears_repeater else radio}
    assert parents[-1] == radio
