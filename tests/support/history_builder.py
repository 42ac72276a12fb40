"""Writes histories by hand, without a protocol. Times are seconds and may come in any order."""

import csv
from dataclasses import replace
from operator import itemgetter

from cellmesh.analysis.checker import check_run
from cellmesh.analysis.history.finalize import finalize_history
from cellmesh.analysis.history.recorder import ChannelRecorder, NodeRecorder, create_part_sink
from cellmesh.analysis.history.schema import SCENARIO_DIRECTORY_NAME, STATUS
from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings, to_microseconds
from cellmesh.scenario.writing import write_scenario
from cellmesh.simulation.provisioning import SIMULATED_START_UNIX_S

FRAME_DURATION_US = 250_000
UNSET_CLOCK_STEP_S = -SIMULATED_START_UNIX_S


def create_close_scenario(node_count=3, warmup_s=400, duration_s=2000):
    """Return nodes 10 m apart, which all hear each other."""
    nodes = tuple(
        Node(f"node-{index}", NodeKind.HANDHELD, 40 + index * 1e-4, -120, 1.5, 22, ("#all",))
        for index in range(node_count)
    )
    return Scenario("close", Settings(warmup_s=warmup_s, duration_s=duration_s), nodes)


class HistoryBuilder:
    def __init__(self, output_directory, scenario):
        self.output_directory = output_directory
        self.scenario = scenario
        self.node_calls = [[] for _ in scenario.nodes]  # (time_s, recorder method, arguments)
        self.actions = []  # (time_s, action, nodes, value)
        self.frames = []  # (end_s, sender, receivers, accepting receivers, purpose sizes)
        self.sessions = {}  # node -> (epoch, session_id)
        self.has_opaque_versions = False  # Then a version's fields name no session, and decrease.
        self._counter = 0
        self._contents = {}  # message -> (recipient, text)

    def remove_from_roster(self, node):
        nodes = list(self.scenario.nodes)
        nodes[node] = replace(nodes[node], on_roster=False)
        self.scenario = replace(self.scenario, nodes=tuple(nodes))

    def record(self, node, time_s, name, *arguments):
        self.node_calls[node].append((time_s, name, arguments))

    def apply(self, node, time_s, *actions):
        for action in actions:
            self.record(node, time_s, "lifecycle", action)

    def boot(self, node, time_s, epoch=None, clock_step_s=0):
        self.apply(node, time_s, "boot")
        self.record(node, time_s, "wall_clock", SIMULATED_START_UNIX_S + time_s + clock_step_s)
        self.start_session(node, time_s, epoch)

    def start_session(self, node, time_s, epoch=None):
        """Session ids decrease, so that a checker that orders by them fails."""
        self._counter += 1
        epoch = epoch or self.sessions.get(node, (0, 0))[0] + 1
        self.sessions[node] = (epoch, 2**32 - self._counter)
        self.record(node, time_s, "session_start", *self.sessions[node])

    def restart(self, node, time_s, disk_action=None, epoch=None, clock_step_s=0):
        self.apply(node, time_s, "crash", *([disk_action] if disk_action else []))
        self.boot(node, time_s + 1, epoch, clock_step_s)

    def store(self, node, time_s, value, kind=STATUS, origin=None, is_synced=True):
        self._counter += 1
        copy = (node, kind, *self.sessions[node], self._counter, value)
        if self.has_opaque_versions:
            copy = (node, kind, *[10**6 - self._counter] * 3, value)
        return self.store_copy(time_s, copy, origin, is_synced)

    def store_copy(self, time_s, copy, origin=None, is_synced=True):
        if is_synced:
            self.record(copy[0], time_s, "sync", f"cell/{copy[1]}", copy, False)
        self.record(copy[0], time_s, "cell_store", copy, origin)
        return copy

    def write(self, node, time_s, value, kind=STATUS, is_synced=True):
        copy = self.store(node, time_s, value, kind, is_synced=is_synced)
        self.record(node, time_s, "cell_write", value, copy)
        return copy

    def republish(self, origin, time_s):
        return self.store(origin[0], time_s, origin[5], origin[1], origin)

    def show(self, reader, time_s, *copies):
        self.record(reader, time_s, "shown_copies", list(copies))

    def send(self, node, time_s, recipient="#all", is_synced=True, number=None):
        self._counter += 1
        message = (node, self.sessions[node][1], number or self._counter)
        self._contents[message] = (recipient, f"text {self._counter}")
        self.record(node, time_s, "send", message, *self._contents[message])
        if is_synced:
            self.hold(node, time_s, message)
        return message

    def hold(self, node, time_s, message):
        self.record(node, time_s, "sync", str(message), message, False)

    def evict(self, node, time_s, message):
        self.record(node, time_s, "sync", str(message), message, True)

    def deliver(self, reader, time_s, *messages, age_s=None, is_late=False, flags=()):
        age_us = None if age_s is None else to_microseconds(age_s)
        for message in messages:
            fields = (*self._contents[message], age_us, is_late, *flags)
            self.record(reader, time_s, "delivery", message, *fields)

    def notice_reset(self, reader, time_s, message):
        """Name the session of `message`."""
        self.record(reader, time_s, "history_reset", *message[:2])

    def acknowledge(self, time_s, message):
        self.record(message[0], time_s, "message_acknowledgement", message)

    def notice_gap(self, reader, time_s, first_message, last_message=None):
        last_number = (last_message or first_message)[2]
        self.record(reader, time_s, "gap_notice", *first_message, last_number)

    def add_action(self, time_s, action, *nodes, value=""):
        self.actions.append((time_s, action, nodes, str(value)))

    def add_frame(self, end_s, sender, receivers, accepting=None, purposes=None):
        """Add a frame of 11 bytes and 250 ms."""
        accepting = receivers if accepting is None else accepting
        self.frames.append((end_s, sender, receivers, accepting, purposes or {"overhead": 11}))

    def add_heartbeats(self, sender, receivers, start_s, end_s):
        for time_s in range(start_s, end_s + 1, 100):
            self.add_frame(time_s, sender, receivers)

    def finalize(self, flush_period=None, **settings):
        directory = self.output_directory
        write_scenario(self.scenario, directory / SCENARIO_DIRECTORY_NAME)
        recorders = [
            NodeRecorder(create_part_sink(directory, node)) for node in range(len(self.node_calls))
        ]
        for recorder, calls in zip(recorders, self.node_calls, strict=True):
            for index, (time_s, name, arguments) in enumerate(sorted(calls, key=itemgetter(0))):
                getattr(recorder, f"record_{name}")(to_microseconds(time_s), *arguments)
                if flush_period and index % flush_period == 0:
                    recorder.flush()
        channel = ChannelRecorder(create_part_sink(directory, None))
        for time_s, action, nodes, value in sorted(self.actions, key=itemgetter(0)):
            channel.record_action(to_microseconds(time_s), action, nodes, value)
        for frame_id, (end_s, sender, receivers, accepting, purposes) in enumerate(self.frames):
            end_us = to_microseconds(end_s)
            header = (frame_id, sender, end_us - FRAME_DURATION_US, end_us, 22)
            channel.record_frame(*header, bytes(11), purposes, receivers, [-99] * len(receivers))
            for receiver in accepting:
                recorders[receiver].record_acceptance(frame_id)
        for recorder in (*recorders, channel):
            recorder.flush()
        defaults = {"protocol": "test", "node_process_count": 0, "promises_enforced": True}
        end_us = to_microseconds(self.scenario.settings.end_s)
        finalize_history(directory, scenario_name="test", end_us=end_us, **defaults | settings)

    def check(self, **settings):
        if not (self.output_directory / SCENARIO_DIRECTORY_NAME).exists():
            self.finalize(**settings)
        return check_run(self.output_directory)

    def count_violations(self):
        """Count by kind, without `message_stalled`: most histories serve only the tested reader."""
        counts = self.check().summary["safety_violation_counts"]
        return {kind: count for kind, count in counts.items() if kind != "message_stalled"}

    def list_broken_promises(self):
        """Return the kinds of violation by verdict key. The exit status must agree."""
        result = self.check()
        verdicts = result.summary["promises"]
        keys = [key for key, verdict in verdicts.items() if verdict["outcome"] == "broken"]
        assert result.exit_status == bool(keys)
        kinds = sorted({each.kind for each in result.violations})
        return {
            key: [kind for kind in kinds if kind.replace("_", " ") in verdicts[key]["evidence"]]
            for key in keys
        }

    def read_details(self, name):
        with (self.output_directory / "details" / f"{name}.csv").open(encoding="utf-8") as file:
            return list(csv.DictReader(file))
