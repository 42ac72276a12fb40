"""Flooding nodes on a lossless link graph without collisions, for tests of forwarding rules."""

import heapq
import itertools
import random
from typing import NamedTuple

from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.provisioning import Enrolment, NodeKind, RadioSettings, provision_network

RADIO = RadioSettings(
    tuple(166_000 + 7_500 * size for size in range(256)), 8_192, -131.5, 5_000, 16_384
)


class SentFrame(NamedTuple):
    time_us: int
    sender: int
    payload: bytes


class FloodingMesh:
    """`kinds` has one letter per node: h for handheld, r for repeater, w for walk-in handheld.

    `links` maps node pairs to RSSI, and is a chain by default. Node N is named "radioN".
    """

    def __init__(self, factory, kinds, links=None, **options):
        enrolments = [
            Enrolment(
                f"radio{index}",
                NodeKind.REPEATER if kind == "r" else NodeKind.HANDHELD,
                () if kind == "r" else ("#all",),
                kind != "w",
                22,
            )
            for index, kind in enumerate(kinds)
        ]
        self.provisionings = provision_network(enrolments, RADIO, 45, -120, 20, random.Random(1))
        chain = dict.fromkeys(itertools.pairwise(range(len(kinds))), -120)
        self.links = chain if links is None else links
        self.now_us = 0
        self.frames = []
        self.events = [[] for _ in kinds]
        self.disks = [{} for _ in kinds]
        self._factory = factory
        self._options = {key: str(value) for key, value in options.items()}
        self._rng = random.Random(2)
        self._arrivals = []
        self.nodes = [self.boot_node(index) for index in range(len(kinds))]

    def boot_node(self, index):
        rng = random.Random(self._rng.random())
        disk = dict(self.disks[index])
        return self._factory(BootContext(self.provisionings[index], disk, rng, 0, self._options))

    def run_for(self, duration_s):
        end_us = self.now_us + round(duration_s * 1e6)
        while True:
            for index in range(len(self.nodes)):
                self._apply_effects(index)
            timer_us, index = min((n.next_deadline_us, i) for i, n in enumerate(self.nodes))
            if self._arrivals and self._arrivals[0][0] <= min(timer_us, end_us):
                self.now_us, receiver, payload, rssi_dbm = heapq.heappop(self._arrivals)
                node = self.nodes[receiver]
                earliest_us = min(node.next_deadline_us, self.now_us + node.reaction_delay_us)
                assert node.receive_frame(self.now_us, payload, rssi_dbm)
                assert node.next_deadline_us >= earliest_us
            elif timer_us <= end_us:
                self.now_us = max(self.now_us, timer_us)
                self.nodes[index].handle_timer(self.now_us)
            else:
                self.now_us = end_us
                return

    def list_senders(self):
        return [frame.sender for frame in self.frames]

    def list_texts(self, index):
        return [event.text for event in self.events[index] if isinstance(event, MessageDelivered)]

    def _apply_effects(self, index):
        while effects := self.nodes[index].take_effects():
            self.disks[index].update((record.key, record.value) for record in effects.records)
            self.events[index] += effects.events
            if effects.sense_carrier:
                is_busy = any(arrival[1] == index for arrival in self._arrivals)
                self.nodes[index].handle_carrier_sense(self.now_us, is_busy)
            if transmission := effects.transmission:
                assert sum(transmission.purpose_sizes_bytes.values()) == len(transmission.payload)
                self._transmit_frame(index, transmission.payload)

    def _transmit_frame(self, sender, payload):
        self.frames.append(SentFrame(self.now_us, sender, payload))
        arrival_us = self.now_us + RADIO.airtime_us[len(payload)]
        for pair, rssi_dbm in self.links.items():
            if sender in pair:
                heapq.heappush(self._arrivals, (arrival_us, sum(pair) - sender, payload, rssi_dbm))
