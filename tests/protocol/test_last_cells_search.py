"""After random faults and an owner's death, every reader has the last cells that any disk has."""

import random

import pytest

from cellmesh.node.host import HostState
from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind

OWNER = "ana"
READERS = ("ridge", "ben", "cho", "dee")
KINDS = (CellKind.POSITION, CellKind.STATUS)
DELAYS_S = (1, 1, 5, 5, 20, 20, 60, 60, 200, 950)
RECOVERY_TIME_S = 1500  # The gone timeout, and then the publication and repair of a position.


class FaultRun:
    """Numbers the owner's writes, and tracks the newest one that each reader's disk has had."""

    def __init__(self, mesh, seed):
        self.mesh, self.rng = mesh, random.Random(seed)
        self.write_numbers = {}  # By value.
        self.stored_numbers = {reader: dict.fromkeys(KINDS, 0) for reader in READERS}
        self.shown_numbers = {reader: dict.fromkeys(KINDS, 0) for reader in READERS}
        # By write number; 0 stands for the scenario's writes.
        self._position_stamps = {0: mesh.read_cell(OWNER, OWNER, CellKind.POSITION).sequence}
        self._snapshots = {}
        for reader in READERS:
            mesh.get_host(reader).effects_observer = self._create_observer(reader)

    def _create_observer(self, reader):
        def observe_effects(_, effects):
            held_texts = [copy for copy in effects.held_copies if copy.kind == CellKind.STATUS]
            for copy in held_texts + effects.shown_copies:
                if copy.owner == self.mesh.get_index(OWNER) and copy.kind in KINDS:
                    number = self.write_numbers.get(copy.value, 0)
                    if copy.kind == CellKind.POSITION:
                        stamps = self._position_stamps
                        stamps[number] = max(stamps.get(number, 0), copy.sequence)
                    stored = self.stored_numbers[reader]
                    stored[copy.kind] = max(stored[copy.kind], number)
                    if copy in effects.shown_copies:
                        self.shown_numbers[reader][copy.kind] = number

        return observe_effects

    def apply_action(self, action, nodes=()):
        print(f"{self.mesh.now_us / 1e6:.0f} s: {action} {nodes}")
        self.mesh.apply_action(action, nodes)

    def write_cells(self):
        if self.mesh.get_state(OWNER) is HostState.RUNNING:
            number = len(self.write_numbers) // len(KINDS) + 1
            print(f"{self.mesh.now_us / 1e6:.0f} s: write {number}")
            for write in PositionWrite(45.001 + number / 1000, -120.002), StatusWrite(f"#{number}"):
                self.write_numbers[self.mesh.write_cell(OWNER, write).value] = number

    def apply_fault(self, nodes):
        rng, node = self.rng, self.rng.choice(nodes)
        subset = rng.sample(nodes, rng.randint(1, len(nodes)))
        fault = rng.choice(
            ("restart", "restart", "crash", "partition", "partition", "heal", "disk")
        )
        if fault == "restart":
            self.apply_action("crash", subset)
            self.apply_action("start", subset)
        elif fault == "disk":
            self._lose_disk(node)
        else:
            self.apply_action(fault, {"crash": [node], "partition": subset[:2], "heal": []}[fault])
        if rng.random() < 0.5:
            self.apply_action("snapshot", [node])
            self._snapshots[node] = dict(self.stored_numbers.get(node, {}))

    def _lose_disk(self, node):
        is_restored = node in self._snapshots and self.rng.random() < 0.7
        for action in ("crash", "restore" if is_restored else "wipe", "start"):
            self.apply_action(action, [node])
        if node in READERS:
            numbers = self._snapshots[node] if is_restored else dict.fromkeys(KINDS, 0)
            self.stored_numbers[node] = dict(numbers)

    def has_highest_stamp(self, number):
        """A position can lack it if its owner lost the mesh clock with its disk."""
        stamps = self._position_stamps
        return all(stamp < stamps[number] for other, stamp in stamps.items() if other < number)

    def get_last_number(self, reader, kind):
        """Return the number of the last known cell, or else that of the last shown one."""
        if cell := self.mesh.get_owner(reader, OWNER).last_known.get(kind):
            return self.write_numbers.get(cell.copy.value, 0)
        return self.shown_numbers[reader][kind]


@pytest.mark.parametrize(
    "seed", [*range(8), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(8, 200))]
)
def test_every_reader_gets_the_last_cells_of_a_dead_owner(start_mesh, seed):
    rng = random.Random(f"delays {seed}")
    life_delays_s = rng.choices(DELAYS_S, k=rng.randint(2, 10))
    death_delays_s = rng.choices(DELAYS_S, k=rng.randint(1, 4))
    duration_s = sum(life_delays_s + death_delays_s) + RECOVERY_TIME_S + 60
    run = FaultRun(start_mesh((OWNER, *READERS[1:]), duration_s=duration_s), seed)
    for delay_s in life_delays_s:
        run.apply_fault((OWNER, *READERS))
        run.mesh.advance(delay_s)
        if rng.random() < 0.7:
            run.write_cells()
    run.mesh.advance(rng.uniform(0, 30))
    run.apply_action(rng.choice(("crash", "crash", "shutdown")), [OWNER])
    for delay_s in death_delays_s:
        run.apply_fault(READERS)
        run.mesh.advance(delay_s)
    run.apply_action("heal")
    run.apply_action("start", READERS)
    run.mesh.advance(RECOVERY_TIME_S)
    for kind in KINDS:
        expected = max(numbers[kind] for numbers in run.stored_numbers.values())
        numbers = {reader: run.get_last_number(reader, kind) for reader in READERS}
        if kind == CellKind.STATUS or run.has_highest_stamp(expected):
            assert min(numbers.values()) >= expected, f"{kind=} {expected=} {numbers=}"
    assert {run.mesh.get_owner(reader, OWNER).state for reader in READERS} == {OwnerState.GONE}
    assert run.mesh.finish().summary["safety_violation_count"] == 0
