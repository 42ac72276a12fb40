"""Time each fire-day feature through each interface, on a live mesh under faults.

python -m benchmarks.fire_day SCENARIO OUTPUT_DIRECTORY

Each interface has its own radio. It writes once, and the other three wait for that write. Meanwhile
three repeaters are off, a crew is cut off, and a sixth of the radios reply to an order.
"""

import contextlib
import math
import random
import shutil
import time
from functools import partial
from pathlib import Path

import click

from benchmarks.fire_day_interfaces import open_interfaces
from cellmesh.client import RosterClient, UnavailableError
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import NodeKind
from tests.support.live_mesh import LiveMesh

WARMUP_S = 480
TIMEOUT_S = 1260
POLL_INTERVAL_S = 0.5
SLOW_POLL_INTERVAL_S = 10  # Of a condition that queries many nodes, or starts a process.
SAMPLE_COUNT = 40
SHARE = 0.95  # Of the sampled nodes, or of an order's reachable recipients.
VERTEX_COUNTS = {"CLI": 24, "Python": 8, "page": 3, "Meshtastic": 1}


class Drill:
    def __init__(self, mesh, scenario, interfaces):
        self.mesh, self.interfaces = mesh, interfaces
        self.start_s = time.monotonic()
        self.conditions = {}  # By label: the start, the next poll, the interval and the predicate.
        own_names = {each.name for each in interfaces}
        nodes = [node for node in scenario.nodes if node.on_roster and node.name not in own_names]
        repeaters = [node for node in nodes if node.kind is NodeKind.REPEATER]
        repeaters.sort(key=lambda node: -node.antenna_height_m)
        self.failed_names = [node.name for node in repeaters[:3]]
        radios = [node.name for node in nodes if node.kind is not NodeKind.REPEATER]
        self.cut_off_names = radios[:10]
        self.wiped_name, self.renamed_name, self.revoked_name, *self.radios = radios[10:]
        self.sample = self.radios[:: max(1, len(self.radios) // SAMPLE_COUNT)]
        self.names = [node.name for node in scenario.nodes]
        self.centre = scenario.nodes[self.names.index(interfaces[0].name)]

    def log(self, text):
        print(f"{time.monotonic() - self.start_s:6.0f} s  {text}", flush=True)

    def expect(self, label, predicate, interval_s=0):
        self.conditions[label] = (time.monotonic(), 0, interval_s, predicate)

    def expect_at_others(self, label, writer, method_name, *arguments):
        for reader in self.interfaces:
            if reader is not writer:
                predicate = partial(getattr(reader, method_name), *arguments)
                self.expect(f"{label}, {writer.label} to {reader.label}", predicate)

    def poll_until(self, time_s):
        while time.monotonic() < self.start_s + time_s:
            for label, (since_s, due_s, interval_s, predicate) in list(self.conditions.items()):
                if (now_s := time.monotonic()) < due_s:
                    continue
                self.conditions[label] = (since_s, now_s + interval_s, interval_s, predicate)
                if predicate():
                    del self.conditions[label]
                    self.log(f"{label}: {time.monotonic() - since_s:.0f} s")
            if time_s >= TIMEOUT_S and not self.conditions:
                return
            time.sleep(POLL_INTERVAL_S)

    def list_places(self, name):
        with contextlib.suppress(UnavailableError), self.mesh.connect(name) as node:
            return {each.place.name for each in node.list_places()}
        return set()

    def has_spread(self, place_name):
        holder_count = sum(place_name in self.list_places(name) for name in self.sample)
        return holder_count >= SHARE * len(self.sample)

    def send_urgent_message(self, writer, text):
        writer.send_urgent_message(text)
        self.expect_at_others("urgent message", writer, "has_alarm", text)

    def raise_emergency(self, writer):
        writer.raise_emergency(text := f"leg broken at {writer.name}")
        self.expect_at_others("emergency", writer, "has_alarm", text)

    def send_order(self, writer):
        writer.send_order(text := f"Pull back to {writer.name}")
        self.expect_at_others("order", writer, "has_message", text)

        def is_confirmed():
            confirmed_count, recipient_count = writer.count_confirmations()
            return confirmed_count >= SHARE * (recipient_count - len(self.cut_off_names)) > 0

        self.expect(f"95% confirm, {writer.label}", is_confirmed, SLOW_POLL_INTERVAL_S)

    def publish_place(self, writer):
        count, name = VERTEX_COUNTS[writer.label], f"Zone {writer.name}"
        angles = (math.tau * index / count for index in range(count))
        latitude, longitude = self.centre.latitude, self.centre.longitude
        points = [(latitude + math.sin(x) / 120, longitude + math.cos(x) / 70) for x in angles]
        writer.publish_place(name, points)
        self.expect_at_others(label := f"place of {count} points", writer, "has_place", name)
        predicate = partial(self.has_spread, name)
        self.expect(f"{label}, at 95% of the nodes", predicate, SLOW_POLL_INTERVAL_S)

    def change_roster(self):
        command_line, python = self.interfaces[:2]
        command_line.run_command("roster", "add", "engine-7")
        self.expect_at_others("added radio", command_line, "has_radio", "engine-7")
        with RosterClient(self.mesh.data_directory, python.name) as administrator:
            administrator.set_radio(self.renamed_name, roster_name="Dev Patel")
        self.expect_at_others("renamed radio", python, "has_radio", "Dev Patel")
        command_line.run_command("roster", "revoke", self.revoked_name)
        self.expect_at_others("revocation", command_line, "is_revoked", self.revoked_name)

    def send_reply(self, name):
        with self.mesh.connect(name) as node:
            node.send_message(self.interfaces[0].name, "Copy, leaving the dozer line now")

    def start_faults(self):
        self.mesh.run_drill("kill", *self.failed_names)
        self.mesh.run_drill("partition", *self.cut_off_names)

    def end_faults(self):
        mesh = self.mesh
        mesh.run_drill("kill", self.wiped_name)
        shutil.rmtree(mesh.data_directory / "nodes" / str(self.names.index(self.wiped_name)))
        mesh.run_drill("start", self.wiped_name, *self.failed_names)
        mesh.run_drill("heal")
        for label, name in (("healed", self.cut_off_names[0]), ("wiped", self.wiped_name)):
            for noun, predicate in (
                ("place", lambda name=name: len(self.list_places(name)) == len(self.interfaces)),
                ("emergency", partial(self.has_emergencies, name)),
            ):
                self.expect(f"a {label} radio has each {noun}", predicate, SLOW_POLL_INTERVAL_S)

    def has_emergencies(self, name):
        with contextlib.suppress(UnavailableError), self.mesh.connect(name) as node:
            views = [node.get_node(each.name) for each in self.interfaces]
            return all(
                each.emergency or getattr(each.last_known, "emergency", None) for each in views
            )
        return False

    def count_false_confirmations(self):
        inboxes = {}
        for name in self.radios:
            with self.mesh.connect(name) as node:
                inboxes[name] = {getattr(each, "message_id", None) for each in node.read_inbox()}
        false_count = 0
        for interface in self.interfaces:
            with self.mesh.connect(interface.name) as node:
                order = [each for each in node.list_sent_messages() if each.confirmation][-1]
            self.log(f"{interface.label}'s order: {interface.count_confirmations()}")
            confirmed = inboxes.keys() - set(order.confirmation.missing)
            false_count += sum(order.message_id not in inboxes[name] for name in confirmed)
        return false_count

    def list_steps(self):
        rng = random.Random(1)
        steps = [(0, self.start_faults), (400, self.change_roster), (600, self.end_faults)]
        for name in rng.sample(self.radios, len(self.radios) // 6):
            steps.append((rng.uniform(15, 105), partial(self.send_reply, name)))
        for index, each in enumerate(self.interfaces):
            offset_s = 20 * index
            steps += [
                (1 + index + 450 * (index % 2), partial(self.send_order, each)),
                (40 + offset_s, partial(self.send_urgent_message, each, f"MAYDAY {each.name}")),
                (120 + offset_s, partial(self.raise_emergency, each)),
                (240 + offset_s, partial(self.publish_place, each)),
                # The revocation has changed the network key by then.
                (780 + offset_s, partial(self.send_urgent_message, each, f"Help {each.name}")),
            ]
        return sorted(steps, key=lambda step: step[0])


@click.command(help=__doc__)
@click.argument("scenario_path", type=click.Path(exists=True, path_type=Path))
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option("--speed", default=1.0, help="For a trial of this script. Times stay real seconds.")
def main(scenario_path, output_directory, speed):
    scenario = load_scenario(scenario_path)
    radios = [node for node in scenario.nodes if node.on_roster and "#all" in node.channels]
    names = [radios[len(radios) * eighths // 8].name for eighths in (5, 7, 3, 1)]
    output_directory.mkdir(parents=True)
    with LiveMesh(output_directory, scenario_path, speed) as mesh:
        time.sleep(WARMUP_S / speed)
        with open_interfaces(mesh, names) as interfaces:
            drill = Drill(mesh, scenario, interfaces)
            drill.log(", ".join(f"{each.label} on {each.name}" for each in interfaces))
            for time_s, run_step in drill.list_steps():
                drill.poll_until(time_s / speed)
                run_step()
            drill.poll_until(TIMEOUT_S / speed)
            false_count = drill.count_false_confirmations()
    drill.log(f"false confirmations: {false_count}; timed out: {list(drill.conditions)}")
    raise SystemExit(bool(false_count or drill.conditions))


if __name__ == "__main__":
    main()
