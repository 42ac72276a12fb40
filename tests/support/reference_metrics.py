"""The metrics, computed literally and slowly from a `HistoryBuilder` whose times are whole seconds.

It shares no code with the checker: it steps through every second and every pair.
"""

import math
from collections import defaultdict
from fractions import Fraction
from itertools import permutations
from operator import itemgetter

from cellmesh.channel.propagation import Propagation
from cellmesh.protocol.values import unpack_position
from cellmesh.scenario.geometry import compute_distance_m

FRACTIONS = {"p50": "0.5", "p95": "0.95", "p99": "0.99", "p999": "0.999", "max": "1"}


def compute_percentile(values, name, weights=None):
    weights = weights or [1] * len(values)
    remaining = Fraction(FRACTIONS[name]) * sum(weights)
    for value, weight in sorted(zip(values, weights, strict=True)):
        remaining -= weight
        if remaining <= 0:
            return None if value == math.inf else value
    return 0.0


def summarize_values(values, names, weights=None):
    percentiles = {name: compute_percentile(values, name, weights) for name in names.split()}
    return {**percentiles, "sample_count": len(values)}


def find_components(links, nodes):
    """Return the set of nodes connected to each of `nodes`, itself included."""
    components = {}
    for first in nodes:
        if first not in components:
            members = [first]
            for member in members:
                members += [
                    other for other in nodes if other not in members and links(member, other)
                ]
            components.update(dict.fromkeys(members, frozenset(members)))
    return components


class ReferenceMetrics:
    def __init__(self, builder):
        self.builder = builder
        self.settings = builder.scenario.settings
        self.end_s = int(self.settings.end_s)
        self.nodes = range(len(builder.scenario.nodes))
        self.propagation = Propagation(builder.scenario)
        # The state after all events of each second.
        self.boot_times, self.components, self.groups, self.shown, self.held = [], [], [], [], []
        self.gone = []
        self.stores = defaultdict(list)  # (owner, kind) -> [(time_s, copy)]
        self.sends = []  # (time_s, sender, message or None, recipient)
        self.first_times = {}  # (event name, node, message) -> time_s
        self.gone_reports = []  # (time_s, reader, owner)
        self._replay_events()

    def _replay_events(self):
        calls = defaultdict(list)
        for node in self.nodes:
            for time_s, name, arguments in self.builder.node_calls[node]:
                calls[time_s].append((node, name, arguments))
        self._boot_times, self._paused = {}, set()
        self._shown = [{} for _ in self.nodes]
        self._held = [set() for _ in self.nodes]
        self._gone = [set() for _ in self.nodes]
        groups, blocked = [0] * len(self.nodes), set()
        for time_s in range(self.end_s):
            for node, name, arguments in calls[time_s]:
                self._apply_call(time_s, node, name, arguments)
            for index, (action_s, action, nodes, _) in enumerate(self.builder.actions, 1):
                if action_s == time_s and action in ("partition", "heal"):
                    for node in nodes or self.nodes:
                        groups[node] = index if action == "partition" else 0
                elif action_s == time_s and action.endswith("block_link"):
                    (blocked.add if action == "block_link" else blocked.discard)(nodes)
            links = self.propagation.compute_links(time_s * 1_000_000).tolist()

            def is_linked(a, b, links=links):
                return links[a][b] and groups[a] == groups[b] and not {(a, b), (b, a)} & blocked

            self.components.append(
                find_components(is_linked, self._boot_times.keys() - self._paused)
            )
            self.boot_times.append(dict(self._boot_times))
            self.groups.append(list(groups))
            self.shown.append([dict(cells) for cells in self._shown])
            self.gone.append([set(owners) for owners in self._gone])
            self.held.append([set(entries) for entries in self._held])

    def _apply_call(self, time_s, node, name, arguments):
        match name, *arguments:
            case "lifecycle", "boot":
                self._boot_times[node] = time_s
            case "lifecycle", "crash":
                del self._boot_times[node]
                self._paused.discard(node)
                self._shown[node], self._gone[node] = {}, set()
            case "lifecycle", "pause" | "resume":
                self._paused ^= {node}
            case "lifecycle", "wipe":
                self._held[node] = set()
            case "cell_store", copy, _:
                self.stores[copy[:2]].append((time_s, copy))
            case "shown_copies", copies:
                self._shown[node].update({copy[:2]: copy for copy in copies})
                self._gone[node] -= {copy[0] for copy in copies}
            case "gone_withdrawal", owner:
                self._gone[node].discard(owner)
            case "owner_gone", owner:
                self._shown[node] = {k: v for k, v in self._shown[node].items() if k[0] != owner}
                self._gone[node].add(owner)
                self.gone_reports.append((time_s, node, owner))
            case "send", message, recipient, _:
                self.sends.append((time_s, node, message, recipient))
            case "refused_send", recipient, _:
                self.sends.append((time_s, node, None, recipient))
            case "sync", _, message, is_deleted if len(message) == 3:
                held = self._held[node]
                (held.discard if is_deleted else held.add)(("store", message))
            case "delivery", message, *_:
                self._held[node].add(("inbox", message))
                self.first_times.setdefault((name, node, message), time_s)
            case "message_acknowledgement", message:
                self.first_times.setdefault((name, node, message), time_s)
            case "gap_notice", *message, _:
                self.first_times.setdefault((name, node, tuple(message)), time_s)

    def get_first_time(self, name, node, message):
        return self.first_times.get((name, node, message), math.inf)

    def get_resolved_time(self, reader, message):
        return min(self.get_first_time(n, reader, message) for n in ("delivery", "gap_notice"))

    def is_connected(self, first, second, start_s, end_s):
        """Return whether the pair is connected in each second from `start_s` to `end_s`."""
        return start_s >= 0 and all(
            second in self.components[time_s].get(first, ())
            for time_s in range(end_s, start_s - 1, -1)
        )

    def is_established(self, first, second, time_s):
        return self.is_connected(first, second, time_s, time_s) and all(
            self.boot_times[time_s][node] <= time_s - 300 for node in (first, second)
        )

    def is_settled(self, first, second, time_s):
        return self.is_established(first, second, time_s) and self.is_connected(
            first, second, time_s - 120, time_s
        )

    def is_near_holder(self, reader, message, time_s):
        return any(
            {("store", message), ("inbox", message)} & self.held[time_s][node]
            for node in self.components[time_s].get(reader, ())
            if node != reader
        )

    def list_readers(self, sender, recipient):
        return [
            index
            for index, node in enumerate(self.builder.scenario.nodes)
            if index != sender and recipient in (node.name, *node.channels)
        ]

    def find_first_newer_time(self, reader, cell, time_s):
        """Return when the owner stored the first version newer than the shown one."""
        stores, copy = self.stores[cell], self.shown[time_s][reader].get(cell)
        index = 0 if copy is None else list(map(itemgetter(1), stores)).index(copy) + 1
        return stores[index][0] if index < len(stores) else math.inf

    def compute_staleness(self):
        values = defaultdict(list)
        errors_m = []
        for time_s in range(self.settings.warmup_s, self.settings.duration_s, 10):
            mobility = self.propagation.mobility
            coordinates = mobility.projection.unproject(
                mobility.compute_positions_m(time_s * 10**6)
            )
            for reader, owner in permutations(self.nodes, 2):
                if not self.is_settled(reader, owner, time_s):
                    continue
                for kind in (1, 2, 3):
                    newer_s = self.find_first_newer_time(reader, (owner, kind), time_s)
                    values[kind].append(max(0, time_s - newer_s))
                values["owner", owner].append(values[1][-1])
                values["reader", reader].append(values[1][-1])
                if any(time_s - 60 < stored_s <= time_s for stored_s, _ in self.stores[owner, 1]):
                    values["moving"].append(values[1][-1])
                    copy = self.shown[time_s][reader].get((owner, 1))
                    true_position = (coordinates[0][owner], coordinates[1][owner])
                    errors_m.append(
                        compute_distance_m(unpack_position(copy[5]), true_position)
                        if copy
                        else math.inf
                    )
        figures = {
            f"{name}_staleness_s": summarize_values(values[kind], "p50 p95 p999 max")
            for kind, name in enumerate(("position", "telemetry", "status"), 1)
        }
        figures["position_staleness_s"] |= {
            "moving_p95": compute_percentile(values["moving"], "p95"),
            **{
                f"worst_{role}_p95": max(
                    compute_percentile(values[role, node], "p95") for node in self.nodes
                )
                for role in ("owner", "reader")
            },
        }
        return figures | {"position_error_m": summarize_values(errors_m, "p50 p95")}

    def compute_map_fill(self, reader, boot_s):
        start_s = max(boot_s, 60)
        owners = {
            owner
            for owner in self.components[start_s].get(reader, set()) - {reader}
            if boot_s <= 60 or self.boot_times[boot_s][owner] <= boot_s - 300
        }
        if (
            not owners
            or boot_s + 600 > self.end_s
            or self.boot_times[start_s][reader] != boot_s
            or any(len(row.get(reader, ())) < 2 for row in self.components[start_s : boot_s + 600])
        ):
            return []
        for time_s in range(boot_s, self.end_s):
            owners &= self.components[max(time_s, start_s)].get(reader, set())
            shown_count = sum((owner, 1) in self.shown[time_s][reader] for owner in owners)
            if owners and Fraction(shown_count, len(owners)) >= Fraction("0.95"):
                return [time_s - boot_s]
        return [math.inf]

    def summarize_map_fills(self):
        boots = {boot for boot_times in self.boot_times for boot in boot_times.items()}
        fills_s = [fill_s for boot in boots for fill_s in self.compute_map_fill(*boot)]
        return summarize_values(fills_s, "p50 p95")

    def compute_catch_up_delay(self, reader, message, sent_s):
        resolved_s, start_s = self.get_resolved_time(reader, message), sent_s
        for time_s in range(sent_s, self.end_s):
            if not self.is_near_holder(reader, message, time_s):
                start_s = time_s + 1
            elif time_s + 1 - start_s == 120:
                return [resolved_s - start_s] if start_s <= resolved_s else []
        return []

    def compute_message_figures(self):
        delays, weights, catch_up_delays, ack_delays, delivered_count = [], [], [], [], 0
        completions = {"direct": [], "channel": []}
        for sent_s, sender, message, recipient in self.sends:
            if sent_s < self.settings.warmup_s:
                continue
            message_delays = []
            for reader in self.list_readers(sender, recipient):
                if self.is_settled(sender, reader, sent_s) and self.is_connected(
                    sender, reader, sent_s, sent_s + 119
                ):
                    delivered_s = self.get_first_time("delivery", reader, message)
                    delivered_count += delivered_s < math.inf
                    is_noticed = self.get_resolved_time(reader, message) < delivered_s
                    message_delays.append(math.inf if is_noticed else delivered_s - sent_s)
                else:
                    catch_up_delays += self.compute_catch_up_delay(reader, message, sent_s)
            if message_delays:
                delays += message_delays
                weights += [Fraction(1, len(message_delays))] * len(message_delays)
                completions["channel" if "#" in recipient else "direct"].append(max(message_delays))
            if all(len(row.get(sender, ())) > 1 for row in self.components[sent_s : sent_s + 120]):
                ack_s = self.get_first_time("message_acknowledgement", sender, message)
                ack_delays.append(ack_s - sent_s)
        late_weight = sum(w for delay, w in zip(delays, weights, strict=True) if delay > 60)
        return {
            "message_delay_s": summarize_values(delays, "p50 p99 max", weights),
            "message_completion_s": {
                name: summarize_values(values, "p50 p99 max")
                for name, values in completions.items()
            },
            "message_delivery_ratio": delivered_count / len(delays) if delays else 1.0,
            "message_on_time_ratio": float(1 - late_weight / sum(weights)) if delays else 1.0,
            "catch_up_delay_s": summarize_values(catch_up_delays, "p50 p99 max"),
            "ack_delay_s": summarize_values(ack_delays, "p50 p99"),
            "gap_notice_count": sum(key[0] == "gap_notice" for key in self.first_times),
        }

    def compute_convergence(self, start_s, end_s):
        pairs = [
            pair for pair in permutations(self.nodes, 2) if self.is_established(*pair, start_s)
        ]
        deliveries = [
            (reader, message)
            for sent_s, sender, message, recipient in self.sends
            for reader in self.list_readers(sender, recipient)
            if sent_s <= start_s
        ]
        for time_s in range(start_s, end_s):
            pairs = [pair for pair in pairs if self.is_connected(*pair, time_s, time_s)]
            deliveries = [
                (reader, message)
                for reader, message in deliveries
                if self.get_resolved_time(reader, message) > time_s
                and self.is_near_holder(reader, message, time_s)
            ]
            if not deliveries and all(
                self.find_first_newer_time(reader, (owner, kind), time_s) > start_s
                for reader, owner in pairs
                for kind in range(4)
            ):
                return time_s - start_s
        return None

    def count_false_gone(self):
        return sum(
            any(
                sender == owner and reader in accepting and time_s - 870 <= frame_s <= time_s
                for frame_s, sender, _, accepting, _ in self.builder.frames
            )
            or "1" * 480
            in "".join(
                str(int(owner in row.get(reader, ())))
                for row in self.components[max(0, time_s - 870) : time_s]
            )
            for time_s, reader, owner in self.gone_reports
        )

    def list_late_reports(self):
        heard = {(frame[0], frame[1]) for frame in self.builder.frames if frame[2]}
        reports = set()
        for owner in self.nodes:
            heard_s, has_sent = 0, any(frame[1] == owner for frame in self.builder.frames)
            together_s, evidence_s = [0] * len(self.nodes), [0] * len(self.nodes)
            for time_s, groups in enumerate(self.groups):
                if (time_s, owner) in heard:
                    heard_s = time_s
                elif not has_sent and owner in self.boot_times[time_s]:
                    heard_s = math.inf
                evidence_s[owner] = time_s + 1
                evidence_s = [
                    max(evidence_s[node] for node in self.nodes if groups[node] == group)
                    for group in groups
                ]
                for reader in self.nodes:
                    if groups[reader] == groups[owner]:
                        together_s[reader] = time_s + 1
                    shown_owners = [cell[0] for cell in self.shown[time_s][reader]]
                    if reader == owner or reader not in self.components[time_s]:
                        continue
                    is_shown = owner in shown_owners
                    is_unreported = (
                        owner not in self.gone[time_s][reader]
                        and time_s >= self.boot_times[time_s][reader] + 930
                    )
                    is_due = time_s >= min(heard_s, evidence_s[reader]) + 930
                    if is_due and (is_shown or is_unreported):
                        reports.add(("late_gone", reader, owner))
                    if is_shown and together_s[reader] <= time_s - 930 < evidence_s[reader]:
                        reports.add(("shown_through_carrier", reader, owner))
        return reports
