"""Print where the delay of a finished run's messages arises, as Markdown tables.

Each message has the same total weight, shared among its deliveries. RUN is an output directory.
"""

import csv
from collections import defaultdict
from pathlib import Path

import click
import numpy as np
import pyarrow.parquet

from cellmesh.scenario.loading import load_scenario

PHASES = (
    "Waiting for the first frame",
    "Retries, until a repeater has it",
    "Crossing, until a repeater in the reader's range sends it",
    "Repeats and repair, until the reader receives it",
    "Waiting for an earlier message",
)
MIN_RECEPTION_SHARE = 0.3  # Of a repeater's frames, at a reader in its range.


def read_columns(path, *names, **options):
    table = pyarrow.parquet.read_table(path, columns=list(names), **options)
    return [table[name].to_numpy() for name in names]


def read_message_events(history, event_type):
    names = ("node", "time_us", "owner", "session_id", "number")
    columns = read_columns(history / "events.parquet", *names, filters=[("type", "=", event_type)])
    return zip(*columns, strict=True)


def list_deliveries(run_directory):
    """Return (message, duration of each phase) for the deliveries after the warm-up."""
    history, scenario = run_directory / "history", load_scenario(str(run_directory / "scenario"))
    is_repeater = np.array([node.kind == "repeater" for node in scenario.nodes])
    senders, starts_us, ends_us = read_columns(
        history / "frames.parquet", "sender", "start_us", "end_us"
    )
    (frame_ids,) = read_columns(history / "frames.parquet", "frame_id")
    indexes = np.argsort(frame_ids)
    senders, starts_us, ends_us = senders[indexes], starts_us[indexes], ends_us[indexes]
    is_received = np.zeros((len(senders), len(is_repeater)), bool)
    is_received[*read_columns(history / "receptions.parquet", "frame_id", "receiver")] = True
    is_in_range = np.zeros((len(is_repeater),) * 2, bool)
    for sender in np.flatnonzero(is_repeater):
        is_in_range[sender] = is_received[senders == sender].mean(0) >= MIN_RECEPTION_SHARE
    frames = defaultdict(list)
    names = ("frame_id", "owner", "session_id", "number")
    for frame, *key in zip(*read_columns(history / "frame_messages.parquet", *names), strict=True):
        frames[tuple(key)].append(frame)
    with (run_directory / "details" / "messages.csv").open(encoding="utf-8") as file:
        sent_us = {
            (int(row["session_id"]), int(row["number"])): float(row["sent_s"]) * 1e6
            for row in csv.DictReader(file)
            if row["median_delay_s"] and float(row["sent_s"]) >= scenario.settings.warmup_s
        }
    deliveries = []
    for reader, time_us, *key in read_message_events(history, "message_delivered"):
        if (start_us := sent_us.get(tuple(key[1:]))) is not None:
            ids = np.sort(frames[tuple(key)])
            masks = (
                is_received[ids][:, is_repeater].any(1),
                is_in_range[senders[ids], reader],
                is_received[ids, reader],
            )
            times_us = [ends_us[ids[mask]].min(initial=time_us) for mask in masks]
            times_us = [start_us, starts_us[ids[0]], *times_us, time_us]
            times_us = np.minimum.accumulate(times_us[::-1])[::-1]  # A reader may skip a phase.
            deliveries.append((tuple(key), np.diff(times_us) / 1e6))
    return deliveries


@click.command(help=__doc__)
@click.argument("run_directory", metavar="RUN", type=click.Path(exists=True, path_type=Path))
def main(run_directory):
    keys, durations_s = zip(*list_deliveries(run_directory), strict=True)
    durations_s, groups = np.array(durations_s), defaultdict(list)
    delays_s = durations_s.sum(1)
    for key, delay_s in zip(keys, delays_s, strict=True):
        groups[key].append(delay_s)
    weights = np.array([1 / len(groups[key]) for key in keys])

    def compute_percentile(values, percent):
        return np.percentile(values, percent, weights=weights, method="inverted_cdf")

    is_typical = delays_s <= compute_percentile(delays_s, 90)
    is_slow = delays_s >= compute_percentile(delays_s, 99)
    click.echo("| Phase | p50 (s) | p99 (s) | Share up to p90 | Share of the slowest 1% |")
    click.echo("|---|---|---|---|---|")
    for name, values in (*zip(PHASES, durations_s.T, strict=True), ("All", delays_s)):
        shares = (
            values[mask] @ weights[mask] / (delays_s[mask] @ weights[mask])
            for mask in (is_typical, is_slow)
        )
        cells = [f"{compute_percentile(values, each):.1f}" for each in (50, 99)]
        click.echo(f"| {name} | " + " | ".join([*cells, *(f"{x:.0%}" for x in shares)]) + " |")
    spreads_s = [np.percentile(each, (50, 90, 100)) for each in groups.values() if len(each) > 300]
    medians = ", ".join(f"{each:.1f}" for each in np.median(spreads_s, 0))
    click.echo(
        f"\nOver 300 readers: half, 90% and the last have the median message after {medians} s."
    )


if __name__ == "__main__":
    main()
