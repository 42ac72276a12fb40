"""How long messages take in a valley whose radios hear many repeaters."""

from dataclasses import replace

import pytest

from tests.field_faults.test_reference_scenarios import run_reference
from tests.support.inbox import read_texts
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)
from tests.support.valley import generate_valley, list_nodes, start_valley

pytestmark = pytest.mark.slow

CONVERGENCE_S = 120


def start_dense_valley(output_directory, seed, duration_s):
    scenario = generate_valley(40, 20, duration_s=duration_s).replace_seed(seed)
    return start_valley(replace(scenario, messages=()), output_directory, settling_time_s=300)


def measure_delivery_s(mesh, readers, texts, timeout_s):
    def has_texts():
        return all(set(texts) <= set(read_texts(mesh, each)) for each in readers)

    return measure_wait_s(mesh, has_texts, timeout_s, 10)


def test_messages_of_a_returned_crew_arrive_within_two_minutes(tmp_path):
    for seed in (1, 2):
        mesh = start_dense_valley(tmp_path / str(seed), seed, 1400)
        radios = list_nodes(mesh, is_repeater=False)
        mesh.apply_action("partition", crew := radios[:4])
        mesh.advance(200)
        texts = [f"report {each} from the canyon" for each in crew]
        for sender, text in zip(crew, texts, strict=True):
            mesh.send_message(sender, "#all", text)
        mesh.advance(400)
        mesh.apply_action("heal")
        assert measure_delivery_s(mesh, radios[4:], texts, CONVERGENCE_S) is not None
        finish_without_violation(mesh)


@expect_miss("journal/repair-in-dense-meshes.md#what-stands-in-the-way")
def test_slowest_message_of_millbrook_arrives_within_a_minute(tmp_path):
    summary = run_reference(tmp_path, "millbrook", 1800)
    check_limit([summary["message_delay_s"]["max"]], 60, 600)


@expect_miss("journal/repair-in-dense-meshes.md")
def test_replaced_repeater_has_all_messages_within_two_minutes(tmp_path):
    mesh = start_dense_valley(tmp_path / "run", 1, 3100)
    senders = list_nodes(mesh, is_repeater=False)[::4]
    ids = []
    for index in range(300):
        ids.append(mesh.send_message(senders[index % len(senders)], "#all", f"report {index}"))
        mesh.advance(5)
    mesh.advance(120)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, [repeater := list_nodes(mesh, is_repeater=True)[-1]])
    store = mesh.get_node(repeater)._state.store
    delay_s = measure_wait_s(mesh, lambda: all(map(store.get_record, ids)), 1500, 10)
    finish_without_violation(mesh)
    check_limit([delay_s], CONVERGENCE_S, 1200)
