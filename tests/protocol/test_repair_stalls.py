"""Ways in which repair could stall for ever, although every link works."""

import itertools

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import STATUS
from cellmesh.protocol.sync import index, summaries
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.values import RING_SIZE, CellKind
from cellmesh.scenario import limits
from tests.support.detached_node import get_clock_offset_us
from tests.support.inbox import read_texts
from tests.support.raw_text import create_raw_text


def test_rows_and_answers_do_not_starve_each_other(start_mesh):
    """Every position changes all the time, while a reader requests a backlog and the statuses."""
    owners = [f"radio-{number}" for number in range(12)]
    mesh = start_mesh(["ben", *owners], duration_s=3000)
    mesh.apply_action("partition", ["ben"])
    texts = [create_raw_text(40, number) for number in range(60)]
    for text, owner in zip(texts, itertools.cycle(owners)):
        mesh.write_cell(owner, StatusWrite(text[:20]))
        mesh.send_message(owner, "#all", text)
        mesh.advance(8)
    mesh.apply_action("heal")
    recent_values = {owner: [] for owner in owners}
    for step in range(60):
        for owner, values in recent_values.items():
            values.append(mesh.write_cell(owner, PositionWrite(45 + step / 2000, -120)).value)
        mesh.advance(10)
        for owner, values in recent_values.items() if step >= 18 else ():
            assert mesh.read_cell("ben", owner, CellKind.POSITION).value in values[-18:], step
    assert sorted(read_texts(mesh, "ben")) == sorted(texts)
    for owner in owners:
        assert mesh.read_cell("ben", owner, STATUS) == mesh.read_cell(owner, owner, STATUS)


def test_records_with_stamps_of_years_ago_and_the_longest_texts_block_no_queue(start_mesh):
    """A jump of the mesh clock gives every stamp, age and bound its longest code."""
    owners = [f"radio-{number}" for number in range(16)]
    mesh = start_mesh(["ben", "cho", *owners], duration_s=4000)
    mesh.apply_action("crash", ["ben"])
    texts = [create_raw_text(limits.MAX_MESSAGE_SIZE_BYTES, number) for number in range(4)]
    for owner, text in zip(owners, itertools.cycle(texts)):
        mesh.write_cell(owner, StatusWrite(text[: limits.MAX_STATUS_SIZE_BYTES]))
    for owner, text in zip(owners, texts, strict=False):
        mesh.send_message(owner, "#all", text)
    mesh.advance(600)
    mesh.apply_action("partition", ["cho"])
    mesh.apply_action("clock_step", ["cho"], 100 * 365 * 86400)
    for action in ("crash", "start"):
        mesh.apply_action(action, ["cho"])
    mesh.advance(60)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: get_clock_offset_us(mesh.get_node("ridge")) > 4e15, 300)
    mesh.apply_action("start", ["ben"])

    def has_converged():
        return sorted(read_texts(mesh, "ben")) == sorted(texts) and all(
            mesh.read_cell("ben", owner, STATUS) == mesh.read_cell(owner, owner, STATUS)
            for owner in owners
        )

    mesh.wait_until(has_converged, 900, 10)


@pytest.mark.parametrize("hash_bits", [1, 5])
def test_false_matches_do_not_keep_a_record_on_the_only_radio_that_holds_it(
    start_mesh, monkeypatch, hash_bits
):
    """With one bit, every other summary of a differing range matches."""
    compute_range_hash = index.compute_range_hash
    for module in (index, summaries):
        monkeypatch.setattr(
            module,
            "compute_range_hash",
            lambda digest, salt: compute_range_hash(digest, salt) % (1 << hash_bits),
        )
    mesh = start_mesh([f"radio-{number}" for number in range(6)], duration_s=4000)
    *others, owner, holder = range(7)
    mesh.apply_action("partition", [owner, holder])
    status = mesh.write_cell(owner, StatusWrite("need help"))
    mesh.send_message(owner, "#all", "need help")
    mesh.wait_until(lambda: read_texts(mesh, holder) and mesh.read_cell(holder, owner, STATUS), 300)
    mesh.apply_action("crash", [owner, holder])  # So the holder has no push or offer left.
    mesh.apply_action("heal")
    mesh.advance(120)
    mesh.apply_action("start", [holder])

    def has_converged(reader):
        view = mesh.get_owner(reader, owner)
        cell = view.cells.get(STATUS) or view.last_known.get(STATUS)
        return cell and cell.copy == status and (not reader or read_texts(mesh, reader))

    mesh.wait_until(lambda: all(map(has_converged, others)), 900, 5)


def test_sweeps_cover_the_oldest_keys_as_often_as_any_other(ana, ridge):
    """A radio's message below all of a relay's is found only by a sweep of that range."""
    for _ in range(RING_SIZE):
        ana.timeline.advance(4)
        ridge.merge_records(ana.send_acknowledged_message("#all", "ok"))
    ridge.timeline.advance(600)
    repair = Repair(ridge.context, ridge.grid, ridge.state, None, None)
    for old, new in ridge.state.take_changes():
        repair.index.note_change(old, new)
    bodies = [ridge.create_body(now_us=ridge.now_us) for _ in range(400)]
    for body in bodies:
        repair.add_sweep(body, 0)
    assert sum(body.items[0].start == 0 for body in bodies) >= 20  # 37 are expected.


def test_topic_that_was_never_summarized_gains_priority(ridge):
    """Among many relays, a summary needs a score of up to 16."""
    summarizer = summaries.Summarizer(ridge.context, ridge.grid, index.RecordIndex(ridge.state))
    body = ridge.create_body(now_us=(now_us := 3600 * SECOND_US))
    summarizer.add_summaries(body, [1], 1, 16, now_us)
    assert [1 in item.topics for item in body.items] == [True]
