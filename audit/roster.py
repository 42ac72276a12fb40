"""`python -m audit.roster`: change the roster of a live mesh under faults, and check it."""

import random
import resource
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import click
import msgspec

from audit.layout import NodeLayout, prepare_scenario
from audit.mesh import Mesh
from audit.record import Recorder
from audit.roster_checks import (
    Entry,
    Reading,
    RosterRecord,
    Send,
    find_missing_results,
    find_wrong_answers,
)
from cellmesh.client import RosterClient
from cellmesh.client.model import InboxMessage, Position, RosterEntry

_ADDED_NAME = "added-radio"
_CHANNEL = "#task-force"
_ROLE_COUNT = 8
_REQUEST_TIMEOUT_S = 120
# Mesh seconds.
_STEP_DURATION_S = 90
_CONVERGENCE_TIMEOUT_S = 1200


class _Driver:
    def __init__(self, nodes: list[NodeLayout], mesh: Mesh, recorder: Recorder, seed: int) -> None:
        self._mesh = mesh
        self._recorder = recorder
        radios = [node for node in nodes if not (node.is_repeater or node.is_walk_in)]
        if len(radios) < _ROLE_COUNT:
            sys.exit(f"the scenario has fewer than {_ROLE_COUNT} radios on the roster")
        roles = random.Random(seed).sample(radios, _ROLE_COUNT)
        self._position = Position(**roles[0].position)
        self._roles = [node.name for node in roles]
        self._administrator, self._sender = self._roles[:2]
        self._disk_numbers = Counter[str]()
        self._stopped_names: set[str] = set()
        self.record = RosterRecord(
            {
                node.name: [
                    (None, tuple(node.channels), "walk_in" if node.is_walk_in else "member")
                ]
                for node in nodes
            }
        )

    def run_phases(self) -> None:
        mesh, administrator = self._mesh, self._administrator
        moved, absent, wiped, cut_off, lost, stolen = self._roles[2:]
        self._send_and_read(absent, moved)
        self._kill_nodes(absent, wiped)
        mesh.wipe_disk(wiped)
        self._disk_numbers[wiped] += 1
        mesh.run_drill("partition", cut_off)
        mesh.run_drill("partition", stolen)
        self._send_message(cut_off, moved, [moved])  # It stays pending through every change.
        with self._connect(administrator) as client:
            self.record.versions[_ADDED_NAME] = [(None, ("#all",), "walk_in")]
            self._note_change(client.add_radio(_ADDED_NAME, position=self._position))
            self._roles.append(_ADDED_NAME)
            for name in (moved, absent, _ADDED_NAME):
                self._note_change(client.set_radio(name, channels=["#all", _CHANNEL]))
            self._send_message(administrator, _CHANNEL, [moved, absent, _ADDED_NAME])
            self._note_change(client.set_radio(moved, roster_name="Engine 7"))
        self._kill_nodes(administrator)
        self._start_nodes(administrator)
        self._send_and_read(moved, wiped)
        mesh.kill_channel()
        for name in (stolen, lost):
            with self._connect(administrator) as client:
                self._note_change(client.revoke_radio(name))
            self._send_and_read(absent, cut_off)
        with self._connect(administrator) as client:
            while client.get_roster().key_switch_in_s:
                self._send_and_read(moved)
        for recipient in ("#all", moved):
            self._send_message(stolen, recipient, [], is_forbidden=True)
        self._send_message(administrator, _CHANNEL, [moved, absent, _ADDED_NAME])
        self._recorder.sleep_for(_STEP_DURATION_S)
        self._kill_nodes(administrator)
        self._start_nodes(absent, wiped)
        mesh.run_drill("heal")
        self._send_and_read(absent, wiped, cut_off)
        self._send_message(_ADDED_NAME, moved, [moved])
        mesh.kill_launcher()
        mesh.launch()
        self._stopped_names.clear()
        self._wait_for_convergence(self.record.versions.keys() - {lost, stolen})

    def _connect(self, name: str) -> RosterClient:
        return RosterClient(self._mesh.data_directory, name, _REQUEST_TIMEOUT_S)

    def _kill_nodes(self, *names: str) -> None:
        self._mesh.run_drill("kill", *names)
        self._stopped_names.update(names)

    def _start_nodes(self, *names: str) -> None:
        self._mesh.run_drill("start", *names)
        self._stopped_names.difference_update(names)

    def _note_change(self, entry: RosterEntry) -> None:
        self.record.versions[entry.name].append((entry.roster_name, entry.channels, entry.state))
        print(f"{self._recorder.get_time_s():.0f} s: {entry}", flush=True)

    def _send_message(
        self, sender: str, recipient: str, readers: list[str], is_forbidden: bool = False
    ) -> None:
        text = f"order {len(self.record.sends)}"
        with self._connect(sender) as client:
            client.send_message(recipient, text)
        self.record.sends.append(Send(sender, recipient, text, readers, is_forbidden))

    def _send_and_read(self, *recipients: str) -> None:
        for name in recipients:
            self._send_message(self._sender, name, [name])
        for _ in range(3):
            self._recorder.sleep_for(_STEP_DURATION_S / 3)
            self.record.readings += self._read_nodes(set(self._roles) - self._stopped_names)

    def _read_nodes(self, names: Iterable[str]) -> list[Reading]:
        readings = []
        for name in sorted(names):
            with self._connect(name) as client:
                entries: dict[str, Entry] = {
                    entry.name: (entry.roster_name, entry.channels, entry.state)
                    for entry in client.get_roster().entries
                }
                inbox = [item for item in client.read_inbox() if isinstance(item, InboxMessage)]
            readings.append(Reading(name, self._disk_numbers[name], entries, inbox))
        return readings

    def _wait_for_convergence(self, names: set[str]) -> None:
        start_s = self._recorder.get_time_s()
        while True:
            self._recorder.sleep_for(_STEP_DURATION_S)
            self.record.final_readings = self._read_nodes(names)
            missing_count = len(list(find_missing_results(self.record)))
            elapsed_s = self._recorder.get_time_s() - start_s
            print(f"{elapsed_s:.0f} s after the last fault: {missing_count} missing", flush=True)
            if not missing_count or elapsed_s > _CONVERGENCE_TIMEOUT_S:
                return


@click.command()
@click.argument("scenario", default="crew")
@click.option("--seed", default=1, help="It chooses the radios. A live run is not repeatable.")
@click.option("--speed", type=click.FloatRange(0, min_open=True), help="As for `cellmesh up`.")
def audit_roster(scenario: str, seed: int, speed: float | None) -> None:
    """Add, rename, reassign and revoke radios of SCENARIO while others are off or cut off."""
    Path("out").mkdir(exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="audit-roster-", dir="out"))
    print(f"Recording in {directory}", flush=True)
    nodes = prepare_scenario(scenario, directory / "scenario")
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    recorder = Recorder(
        directory / "faults.jsonl", speed or min(12, 1280 / len(nodes)), time.time()
    )
    mesh = Mesh(directory, [node.name for node in nodes], recorder)
    driver = _Driver(nodes, mesh, recorder, seed)
    try:
        mesh.launch()
        driver.run_phases()
    finally:
        recorder.close()
        mesh.terminate()
        (directory / "roster-record.json").write_bytes(msgspec.json.encode(driver.record))
    record = driver.record
    wrong, missing = list(find_wrong_answers(record)), list(find_missing_results(record))
    print(*wrong, *missing, sep="\n")
    print(
        f"{len(record.final_readings)} nodes, {len(record.sends)} messages: "
        f"{len(wrong)} wrong answers, {len(missing)} missing results"
    )
    sys.exit(1 if wrong or missing else 0)


if __name__ == "__main__":
    audit_roster()
