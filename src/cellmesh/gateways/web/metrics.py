"""The page's figures in the text format of Prometheus. An unknown value has no sample."""

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from prometheus_client import generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from cellmesh.gateways.web.export import EXPORTED_STATES, list_exported_sightings
from cellmesh.gateways.web.incident.records import Event
from cellmesh.gateways.web.mirror import RadioSnapshot

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


@dataclass
class SnapshotCollector(Collector):
    snapshot: RadioSnapshot
    alarms: list[Event]

    def encode_metrics(self) -> bytes:
        return generate_latest(self)

    def collect(self) -> Iterator[GaugeMetricFamily]:
        snapshot, health = self.snapshot, self.snapshot.health
        for name, description, value in (
            ("node_up", "1 if the gateway reaches its node.", snapshot.connection_error is None),
            ("speed_ratio", "Mesh seconds in a real second.", snapshot.speed),
            ("channel_use_ratio", "Airtime that the node decoded or sent.", health.channel_use),
            ("transmit_use_ratio", "Airtime that the node sent.", health.transmit_use),
            ("map_age_median_seconds", "Since live radios were heard.", health.median_heard_age_s),
            ("map_age_p95_seconds", "Since live radios were heard.", health.p95_heard_age_s),
            (
                "backlog_messages",
                "The node's unfinished messages.",
                health.unfinished_message_count,
            ),
            ("backlog_age_seconds", "Of the oldest of those.", health.oldest_unfinished_age_s),
            ("message_delay_max_seconds", "Of recent arrivals.", health.max_message_delay_s),
            (
                "unacknowledged_alarms",
                "Urgent messages and emergencies.",
                sum(map(Event.is_unacknowledged, self.alarms)),
            ),
            (
                "emergencies",
                "Neither cleared nor dismissed.",
                sum(map(Event.is_active_emergency, self.alarms)),
            ),
        ):
            if value is not None:
                yield GaugeMetricFamily(f"cellmesh_{name}", description, value)
        sightings = list_exported_sightings(snapshot)
        counts = Counter(each.state for each in sightings)
        yield _create_gauge("radios", "By state.", "state", {s: counts[s] for s in EXPORTED_STATES})
        cadences = {"radios": health.radios, "repeaters": health.repeaters}
        yield _create_gauge(
            "cycle_seconds",
            "The silence that running radios reach.",
            "group",
            {group: each.cycle_s for group, each in cadences.items()},
        )
        yield _create_gauge(
            "overdue_threshold_seconds",
            "The silence that makes a radio overdue.",
            "group",
            {group: each.overdue_threshold_s for group, each in cadences.items()},
        )
        repeaters = [each for each in sightings if each.kind == "repeater"]
        yield _create_gauge(
            "repeater_heard_age_seconds",
            "Since the repeater was last heard.",
            "name",
            {
                each.name: each.compute_heard_age_s(snapshot.now, snapshot.speed)
                for each in repeaters
                if each.heard_at
            },
        )
        yield _create_gauge(
            "repeater_battery_ratio",
            "The repeater's last known charge.",
            "name",
            {
                each.name: each.battery_percent / 100
                for each in repeaters
                if each.battery_percent is not None
            },
        )


def _create_gauge(
    name: str, description: str, label_name: str, values: Mapping[str, float | None]
) -> GaugeMetricFamily:
    gauge = GaugeMetricFamily(f"cellmesh_{name}", description, labels=[label_name])
    for label, value in values.items():
        if value is not None:
            gauge.add_metric([label], value)
    return gauge
