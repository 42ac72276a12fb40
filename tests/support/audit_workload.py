"""The load and the faults of `python -m audit`, in virtual time and determined by a seed."""

import contextlib
import heapq
import itertools
import random
import statistics
from dataclasses import replace

from cellmesh.node.host import HostState, NodeUnavailableError
from cellmesh.node.writes import EmergencyWrite, MessageSend, PlaceWrite, StatusWrite
from cellmesh.protocol.values import RING_SIZE, WriteRefusedError
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action, to_microseconds
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from cellmesh.soak.context import FaultContext
from cellmesh.soak.fire_day import draw_place

FAULT_START_S, FAULT_END_S, QUIET_START_S, END_S = 590, 1640, 2290, 2890
TEXTS = (
    "",
    "copy",
    "Spot fire 200 m east of the ridge, need one engine",
    "Agua baja, volvemos en 15 minutos 🚒",
    "Structure group has finished on the north road and is moving to the bridge unless needed",
)


class AuditWorkload:
    """Each script is a generator that yields the seconds until its next step."""

    def __init__(self, seed, output_directory):
        scenario = load_scenario("crew").replace_seed(seed)
        settings = replace(scenario.settings, warmup_s=300, duration_s=END_S - 300)
        scenario = replace(scenario, settings=settings, messages=(), events=())
        self.mesh = Simulation(RunSetup(scenario), output_directory)
        self.context = FaultContext(self.mesh, QUIET_START_S)
        self._seed, self._nodes = seed, scenario.nodes
        self._repeaters = [i for i, node in enumerate(self._nodes) if node.kind == "repeater"]
        radios = [i for i in range(len(self._nodes)) if i not in self._repeaters]
        self._radios = random.Random(seed).sample(radios, len(radios))
        self._coordinator = self._radios[-1]
        self._numbers = itertools.count(1)

    def play_until_quiet(self):
        radios = self._radios
        scripts = [(self._remove_nodes, radios[:2]), (self._overflow_ring, radios[2:4])]
        scripts += [(self._restart_repeaters, self._repeaters), (self._play_peak, radios[2:-1])]
        scripts += [(self._repeat_faults, radios[4 + 3 * i : 7 + 3 * i]) for i in range(4)]
        starts_s = [FAULT_START_S] * len(scripts) + [60] * len(radios)
        scripts += [(self._send_messages, [radio]) for radio in radios]
        steps = [
            (to_microseconds(start_s), index, script(random.Random(f"{self._seed}/{index}"), nodes))
            for index, ((script, nodes), start_s) in enumerate(zip(scripts, starts_s, strict=True))
        ]
        heapq.heapify(steps)
        while steps[0][0] < to_microseconds(QUIET_START_S):
            time_us, index, script = heapq.heappop(steps)
            self.mesh.advance_to(time_us)
            if (delay_s := next(script, None)) is not None:
                heapq.heappush(steps, (self.mesh.now_us + to_microseconds(delay_s), index, script))
        self.mesh.advance_to(to_microseconds(QUIET_START_S))
        self.context.end_faults()
        self.mesh.apply_action(Action.QUIET)

    @property
    def _now_s(self):
        return self.mesh.now_us / 1e6

    def _apply_action(self, action, *nodes):
        self.context.apply_action(Action(action), *nodes)

    def _write(self, node, write):
        with contextlib.suppress(NodeUnavailableError, WriteRefusedError):
            if isinstance(write, MessageSend):
                text = f"{self._nodes[node].name} {next(self._numbers)} {write.text}".rstrip()
                flags = write.is_urgent, write.needs_confirmation
                return self.mesh.send_message(node, write.recipient, text, *flags)
            self.context.write_cell(node, write)
        return None

    def _get_name(self, node):
        return self._nodes[node].name

    def _send_messages(self, rng, nodes):
        """The rates follow Zipf's law, and add up to 140 messages an hour.

        The busiest sender is the one whose ring overflows, which is the audit's worst draw.
        """
        (node,), count = nodes, len(self._radios)
        rank = 1 + (self._radios.index(node) - 2) % count
        mean_weight = statistics.fmean(1 / each for each in range(1, count + 1))
        while True:
            yield rng.expovariate(140 / 3600 / count / rank / mean_weight)
            peer = rng.choice([each for each in self._radios if each != node])
            peers = peer, peer if node == self._coordinator else self._coordinator
            recipient = rng.choice([*self._nodes[node].channels, *map(self._get_name, peers)])
            flags = rng.random() < 0.03, rng.random() < 0.03
            if self.context.is_running(node):
                self._write(node, MessageSend(recipient, rng.choice(TEXTS), *flags))

    def _write_values(self, rng, node):
        self._write(node, StatusWrite(f"s {next(self._numbers)} {self._get_name(node)}"))
        if rng.random() < 0.1:
            self._write(node, EmergencyWrite("help" if rng.random() < 0.6 else None))
        if rng.random() < 0.1:
            place = draw_place(rng, self._nodes[node].latitude, self._nodes[node].longitude)
            self._write(node, PlaceWrite(0, place))
        names = [self._get_name(each) for each in self._radios[2:] if each != node]
        flags = rng.random() < 0.1, rng.random() < 0.1
        self._write(node, MessageSend(rng.choice(names + ["#all"] * 8), "", *flags))

    def _remove_nodes(self, rng, nodes):
        self._write(nodes[0], EmergencyWrite("help"))
        self._write_values(rng, nodes[0])
        yield 30
        self._apply_action("crash", nodes[0])
        self._apply_action("wipe", nodes[0])
        self._apply_action("shutdown", nodes[1])
        self.context.destroyed_nodes.update(nodes)

    def _overflow_ring(self, rng, nodes):
        sender, reader = nodes
        self._apply_action("partition", reader)
        self._apply_action("partition", sender)
        yield 8
        for _ in range(RING_SIZE):
            self._write(sender, MessageSend(self._get_name(reader), ""))
        self._apply_action("heal", sender)
        sent_count = 0
        while sent_count < 8 and self._now_s < FAULT_END_S - 200:
            yield rng.uniform(10, 20)
            sent_count += self._write(sender, MessageSend(self._get_name(reader), "")) is not None
        yield rng.uniform(30, 60)
        self._apply_action("heal", reader)

    def _restart_repeaters(self, rng, nodes):
        while self._now_s < FAULT_END_S - 300:
            yield rng.uniform(100, 200)
            self._apply_action("crash", node := rng.choice(nodes))
            yield rng.uniform(10, 90)
            self._apply_action("start", node)

    def _repeat_faults(self, rng, nodes):
        faults = ["crash", "restore", "pause", "wipe", "partition", "shutdown", "wipe alone", ""]
        index = rng.randrange(len(faults))
        while self._now_s < FAULT_END_S - 200:
            yield from self._play_fault(rng, faults[index % len(faults)], nodes)
            index += 1
            yield rng.uniform(20, 60)

    def _play_fault(self, rng, fault, nodes):
        self._write_values(rng, node := rng.choice(nodes))
        if fault == "pause":
            self._apply_action("pause", node)
            yield rng.uniform(10, 150)
            self._apply_action("resume", node)
        elif fault == "partition":
            self._apply_action("partition", *nodes)
            yield rng.uniform(40, 160)
            self._apply_action("heal", *nodes)
        elif fault:
            if fault == "restore":
                for action in ("crash", "snapshot", "start"):
                    self._apply_action(action, node)
                yield rng.uniform(10, 30)
                self._write_values(rng, node)
            yield 30
            self._apply_action("shutdown" if fault == "shutdown" else "crash", node)
            if fault in ("restore", "wipe", "wipe alone"):
                self._apply_action(fault.split()[0], node)
            if fault == "wipe alone":
                self._apply_action("partition", node)
            yield rng.uniform(31, 60)
            self._apply_action("start", node)
            yield rng.uniform(3, 20)
            if rng.random() < 0.7:
                self._write_values(rng, node)
            if fault == "wipe alone":
                yield rng.uniform(20, 60)
                self._apply_action("heal", node)

    def _play_burst(self, rng, nodes):
        name = self._get_name(self._coordinator)
        self._write(self._coordinator, MessageSend("#all", "Pull back to safety", False, True))
        for node in rng.sample(nodes, 4):
            yield 5
            self._write(node, MessageSend(name, "copy, pulling back"))
        for index, node in enumerate(rng.sample(nodes, 3)):
            self._write(node, MessageSend(name if index else "#all", "MAYDAY, two trapped", True))
            self._write(node, EmergencyWrite("help"))
        yield 3

    def _play_peak(self, rng, nodes):
        yield FAULT_END_S - FAULT_START_S
        yield from self._play_burst(rng, nodes)
        node = rng.choice(nodes)
        for _ in range(6):
            self._write(node, MessageSend(self._get_name(self._coordinator), "", True))
        yield 170
        yield from self._play_burst(rng, nodes)
        running = [i for i in range(len(self._nodes)) if self.context.is_running(i)]
        self._apply_action("crash", *running)
        yield 35
        for node in running:
            if self.mesh.get_state(node) is HostState.STOPPED:
                self._apply_action("start", node)
        yield QUIET_START_S - 180 - self._now_s
        by_longitude = sorted(running, key=lambda each: self._nodes[each].longitude)
        self._apply_action("partition", *by_longitude[: len(running) // 3])
