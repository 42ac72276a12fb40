"""Everything that a scenario does to its mesh, as one stream in time order.

Random streams are keyed by node name, so removing a node leaves the others' workload unchanged.
"""

import heapq
import itertools
from collections.abc import Iterator
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from cellmesh.channel.mobility import Mobility
from cellmesh.node.host import NEVER_US
from cellmesh.node.writes import MessageSend, PositionWrite, StatusWrite, TelemetryWrite, Write
from cellmesh.protocol.values import MAX_TEMPERATURE_C, MIN_TEMPERATURE_C
from cellmesh.scenario.model import (
    BOOT_WINDOW_S,
    ROSTER_ACTIONS,
    Action,
    Event,
    MessageFlag,
    NodeKind,
    Scenario,
    to_microseconds,
)
from cellmesh.simulation.administrator import Administrator
from cellmesh.simulation.provisioning import create_rng, provision_scenario

BATTERY_POINT_DURATION_US = 360_000_000
TEMPERATURE_CHANGE_PROBABILITY = 0.3
INITIAL_BATTERY_PERCENT_RANGE = (60, 100)
INITIAL_TEMPERATURE_C_RANGE = (15, 35)


class ScheduledWrite(NamedTuple):
    """A write for `NodeHost.write`, which skips it if the node is stopped or paused."""

    time_us: int
    node: int
    write: Write


class ScheduledAction(NamedTuple):
    """An action other than `status`. A node's first boot is a `start`."""

    time_us: int
    action: Action
    nodes: tuple[int, ...]
    value: float | None


WorkloadItem = ScheduledWrite | ScheduledAction


class _PeriodicWrite(NamedTuple):
    time_us: int
    node: int
    is_position: bool


class Workload:
    """Iterate once. With `is_endless`, periodic writes continue past `duration_s`.

    Periodic writes are produced as they are consumed, and omitted while `is_quiet` is set.
    With `start_us`, the stream starts at that time and has no first boots.
    """

    def __init__(
        self, scenario: Scenario, is_endless: bool = False, start_us: int | None = None
    ) -> None:
        self._start_us = start_us or 0
        events = list(map(_convert_event_time, scenario.events))
        self.is_quiet = False
        for time_us, event in events:
            if time_us < self._start_us and event.action in (Action.QUIET, Action.ACTIVE):
                self.is_quiet = event.action is Action.QUIET
        self._scenario = scenario
        self._is_endless = is_endless
        seed, nodes = scenario.settings.seed, scenario.nodes
        self._mobility = Mobility.from_nodes(nodes)
        self._position_rngs = [create_rng(seed, "position", node.name) for node in nodes]
        self._telemetry_rngs = [create_rng(seed, "telemetry", node.name) for node in nodes]
        lowest_percent, highest_percent = INITIAL_BATTERY_PERCENT_RANGE
        self._battery_empty_us = [
            round(rng.uniform(lowest_percent, highest_percent + 1) * BATTERY_POINT_DURATION_US)
            for rng in self._telemetry_rngs
        ]
        self._temperatures_c = [
            rng.randint(*INITIAL_TEMPERATURE_C_RANGE) for rng in self._telemetry_rngs
        ]
        self._schedule: Iterator[_TimedEvent | ScheduledWrite | _PeriodicWrite] = heapq.merge(
            self._list_first_boots() if start_us is None else (),
            events,
            (
                ScheduledWrite(
                    to_microseconds(message.time_s),
                    message.sender,
                    MessageSend(
                        message.recipient,
                        message.text,
                        MessageFlag.URGENT in message.flags,
                        MessageFlag.CONFIRM in message.flags,
                    ),
                )
                for message in scenario.messages
            ),
            self._iterate_periodic_writes(),
            key=attrgetter("time_us"),
        )
        self._next = next(
            (entry for entry in self._schedule if entry.time_us >= self._start_us), None
        )

    @cached_property
    def administrator(self) -> Administrator:
        """That of a run in virtual time. A live mesh, whose keys differ, sets its own."""
        rng = create_rng(self._scenario.settings.seed, "keys")
        return Administrator.from_provisionings(provision_scenario(self._scenario, rng))

    @property
    def next_time_us(self) -> int:
        """The time of what `pop_items` returns next, or `NEVER_US` at the end."""
        return NEVER_US if self._next is None else self._next.time_us

    def pop_items(self) -> list[WorkloadItem]:
        """Return the next items, possibly none, which are all due at `next_time_us`."""
        entry, self._next = self._next, next(self._schedule, None)
        if isinstance(entry, _PeriodicWrite):
            if self.is_quiet:
                return []
            create_write = self._create_fix if entry.is_position else self._create_telemetry
            time_us, node = entry.time_us, entry.node
            return [ScheduledWrite(time_us, node, create_write(time_us, node))]
        if isinstance(entry, _TimedEvent):
            return self.expand_event(entry.time_us, entry.event)
        assert isinstance(entry, ScheduledWrite)
        return [entry]

    def __iter__(self) -> Iterator[WorkloadItem]:
        while self._next is not None:
            yield from self.pop_items()

    def expand_event(self, time_us: int, event: Event) -> list[WorkloadItem]:
        """Return the items for `event` at `time_us`, and apply `quiet` and `active`."""
        if event.action in ROSTER_ACTIONS:
            return [ScheduledWrite(time_us, event.nodes[0], self.administrator.create_write(event))]
        if isinstance(event.value, str):
            return [ScheduledWrite(time_us, node, StatusWrite(event.value)) for node in event.nodes]
        items: list[WorkloadItem] = [
            ScheduledAction(time_us, event.action, event.nodes, event.value)
        ]
        if event.action in (Action.QUIET, Action.ACTIVE):
            self.is_quiet = event.action is Action.QUIET
        elif event.action is Action.START:
            items += (
                ScheduledWrite(time_us, node, self._create_fix(time_us, node))
                for node in event.nodes
                if self._scenario.nodes[node].kind is NodeKind.REPEATER
            )
        return items

    def _list_first_boots(self) -> list["_TimedEvent"]:
        """Each node boots in the boot window, and no later than its first event."""
        scenario = self._scenario
        window_ends_s = [float(BOOT_WINDOW_S)] * len(scenario.nodes)
        for event in scenario.events:
            if event.action not in (Action.STATUS, Action.PARTITION, Action.HEAL, *ROSTER_ACTIONS):
                for index in event.nodes:
                    window_ends_s[index] = min(window_ends_s[index], event.time_s)
        boots = []
        for index, node in enumerate(scenario.nodes):
            if index not in scenario.initially_stopped_nodes:
                rng = create_rng(scenario.settings.seed, "first-boot", node.name)
                boots.append(Event(rng.uniform(0, window_ends_s[index]), Action.START, (index,)))
        return sorted(map(_convert_event_time, boots), key=attrgetter("time_us"))

    def _iterate_periodic_writes(self) -> Iterator[_PeriodicWrite]:
        settings = self._scenario.settings
        streams = []
        for is_position, period_s, rngs in (
            (True, settings.workload.position_period_s, self._position_rngs),
            (False, settings.workload.telemetry_period_s, self._telemetry_rngs),
        ):
            period_us = to_microseconds(period_s)
            phases = sorted(
                (rngs[index].randrange(period_us), index)
                for index, node in enumerate(self._scenario.nodes)
                if not (is_position and node.kind is NodeKind.REPEATER)
            )
            if phases:
                streams.append(_repeat_phases(phases, period_us, self._start_us, is_position))
        end_us = to_microseconds(settings.duration_s)
        return itertools.takewhile(
            lambda write: self._is_endless or write.time_us < end_us, heapq.merge(*streams)
        )

    def _create_fix(self, time_us: int, node: int) -> Write:
        rng = self._position_rngs[node]
        noise_m = self._scenario.settings.workload.gps_noise_m
        east_m, north_m = self._mobility.compute_positions_m(time_us)[:, node].tolist()
        latitude, longitude = self._mobility.projection.unproject(
            np.array([rng.gauss(east_m, noise_m), rng.gauss(north_m, noise_m)])
        )
        # Rounding to the stored resolution removes differences between math libraries.
        return PositionWrite(
            round(max(-90, min(90, float(latitude))), 7), round(float(longitude), 7)
        )

    def _create_telemetry(self, time_us: int, node: int) -> Write:
        rng = self._telemetry_rngs[node]
        if rng.random() < TEMPERATURE_CHANGE_PROBABILITY:
            temperature_c = self._temperatures_c[node] + rng.choice((-1, 1))
            self._temperatures_c[node] = max(
                MIN_TEMPERATURE_C, min(MAX_TEMPERATURE_C, temperature_c)
            )
        battery_percent = (self._battery_empty_us[node] - time_us) // BATTERY_POINT_DURATION_US
        return TelemetryWrite(max(0, min(100, battery_percent)), self._temperatures_c[node])


class _TimedEvent(NamedTuple):
    time_us: int
    event: Event


def _convert_event_time(event: Event) -> _TimedEvent:
    return _TimedEvent(to_microseconds(event.time_s), event)


def _repeat_phases(
    phases: list[tuple[int, int]], period_us: int, start_us: int, is_position: bool
) -> Iterator[_PeriodicWrite]:
    for period_start_us in itertools.count(start_us - start_us % period_us, period_us):
        for phase_us, node in phases:
            yield _PeriodicWrite(period_start_us + phase_us, node, is_position)
