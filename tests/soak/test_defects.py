"""A defect of the running protocol becomes a finding, and the same case is clean without it."""

from dataclasses import replace

import pytest

from cellmesh.node.writes import EmergencyWrite, StatusWrite
from cellmesh.protocol.core import records
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import Presence
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.interface import CellView
from cellmesh.protocol.node import CellNode
from cellmesh.protocol.values import RING_SIZE
from cellmesh.scenario.model import Action, Message, MessageFlag
from cellmesh.soak.case import ALL_SCRIPTS, Fault, SoakCase
from cellmesh.soak.execution import run_case
from cellmesh.soak.findings import TIMING_KINDS
from cellmesh.soak.season import send_burst
from tests.support.history_builder import create_close_scenario

SENDER, READER, CALLER = 0, 1, 2
END_S = 1800


def use_every_feature(context, rng):
    context.write_cell(SENDER, StatusWrite("at the gate"))
    context.write_cell(CALLER, EmergencyWrite("trapped"))
    yield 200
    context.apply_action(Action.LOSS, value=0)  # A notice is due once a node has all its frames.
    for node in (3, 4):
        context.apply_action(Action.SHUTDOWN, node)
        yield 40
    yield 90
    context.apply_action(Action.CRASH, READER)
    context.send_message(SENDER, "node-1", "retained")
    yield from send_burst(context, rng, SENDER, "node-2", RING_SIZE)
    yield 60
    context.apply_action(Action.START, READER)


def wrap_method(monkeypatch, owner, name, wrapper):
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: wrapper(original, *arguments))


def ignore_shutdowns(monkeypatch):
    monkeypatch.setattr(Presence, "_get_end", lambda *_: None)


def keep_statuses_in_memory(monkeypatch):
    def store_cell(original, store, cell):
        if cell.kind != records.STATUS:
            original(store, cell)

    wrap_method(monkeypatch, RecordStore, "store_cell", store_cell)


def drop_urgency(monkeypatch):
    def send_message(original, node, now_us, recipient, text, *_):
        return original(node, now_us, recipient, text, False, False)

    wrap_method(monkeypatch, CellNode, "send_flagged_message", send_message)


def reset_ages(monkeypatch):
    wrap_method(monkeypatch, CellView, "__init__", lambda init, view, copy, _: init(view, copy, 0))


def retain_nothing(monkeypatch):
    monkeypatch.setattr(RecordStore, "may_retain", lambda *_: False)


def end_calls(monkeypatch):
    def list_owners(original, node, now_us):
        return [
            replace(view, calls=tuple(call._replace(is_active=False) for call in view.calls))
            for view in original(node, now_us)
        ]

    wrap_method(monkeypatch, CellNode, "list_owners", list_owners)


def find_kinds(monkeypatch, output_directory, script):
    monkeypatch.setitem(ALL_SCRIPTS, "script", script)
    scenario = replace(
        create_close_scenario(5, 0, END_S - 300),
        messages=(Message(100, CALLER, "#all", "help", (MessageFlag.URGENT,)),),
    )
    case = SoakCase(1, "cells", "tiny", scenario, (Fault(1, "script", 200),), False, ())
    return {finding.kind for finding in run_case(case, output_directory)}


@pytest.mark.parametrize(
    ("plant_defect", "expected"),
    [
        (None, set()),
        (ignore_shutdowns, {"late_gone"}),
        (keep_statuses_in_memory, {"held_copy_lost"}),
        (drop_urgency, {"message_flags_altered"}),
        (reset_ages, {"cell_age_understated"}),
        (retain_nothing, {"message_stalled"}),
        (end_calls, {"call_ended_without_clear"}),
    ],
)
def test_defect_is_a_wrong_answer(monkeypatch, tmp_path, plant_defect, expected):
    if plant_defect:
        plant_defect(monkeypatch)
    assert find_kinds(monkeypatch, tmp_path, use_every_feature) - TIMING_KINDS == expected


@pytest.mark.parametrize(("deaf_s", "expected"), [(900, set()), (9000, {"message_stalled"})])
def test_search_tells_a_slow_delivery_from_a_stall(monkeypatch, tmp_path, deaf_s, expected):
    """The reader boots 10 minutes before the end of the case, and then ignores messages."""

    def send_to_stopped_reader(context, rng):
        context.apply_action(Action.CRASH, READER)
        context.send_message(SENDER, "node-1", "waiting")
        yield 0

    def merge_record(original, state, record, created_us, now_us):
        is_deaf = state._context.address == READER and now_us < deaf_s * 1_000_000
        is_ignored = is_deaf and isinstance(record, records.Message) and record.owner == SENDER
        return not is_ignored and original(state, record, created_us, now_us)

    wrap_method(monkeypatch, NodeState, "merge_record", merge_record)
    kinds = find_kinds(monkeypatch, tmp_path, send_to_stopped_reader)
    assert ("undelivered_message" in kinds, kinds - TIMING_KINDS) == (True, expected)
