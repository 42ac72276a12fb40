"""Parsing of `links.csv`: measured and blocked links, which override the path loss formula."""

import math
import statistics
from collections import defaultdict
from pathlib import Path

from cellmesh.scenario import limits
from cellmesh.scenario.formats.selection import read_table
from cellmesh.scenario.header import Schema
from cellmesh.scenario.link_snrs import (
    SNR_RANGE_DB,
    SNR_SATURATION_DB,
    estimate_signal_dbm,
    parse_measured_bandwidth_khz,
    remove_unknown_snrs,
)
from cellmesh.scenario.model import Link, RadioConfig
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.spaced_rows import refuse_spaced_rows
from cellmesh.scenario.table import Row

MEASUREMENT_RANGES = {"path_loss_db": (0, 250), "rssi_dbm": (-160, -10), "snr_db": SNR_RANGE_DB}
LINK_SCHEMA = Schema(
    columns=("from", "to", *MEASUREMENT_RANGES, "blocked", "bandwidth_khz"),
    required_column_count=2,
    numeric_columns=(*MEASUREMENT_RANGES, "bandwidth_khz"),
    max_row_count=limits.MAX_LINK_COUNT,
    synonyms={
        "from": ("sender",),
        "to": ("receiver",),
        "path_loss_db": ("path_loss",),
        "rssi_dbm": ("rssi",),
        "snr_db": ("snr",),
        "bandwidth_khz": ("bandwidth",),
    },
)


def parse_path_loss_db(row: Row, budget_dbm: float, radio: RadioConfig) -> float:
    """Return infinity for a blocked link. `budget_dbm` is the power plus both antennas' gains."""
    values = {
        column: row.table.errors.try_call(0.0, row.parse_number, column, *value_range)
        for column, value_range in MEASUREMENT_RANGES.items()
        if row.get_text(column)
    }
    is_blocked = row.parse_boolean("blocked", default=False)
    has_reception = "rssi_dbm" in values or "snr_db" in values
    if is_blocked + has_reception + ("path_loss_db" in values) != 1:
        raise row.create_error(
            "a link needs exactly one of: rssi_dbm or snr_db (or both), path_loss_db, blocked=yes"
        )
    if not has_reception:
        return values.get("path_loss_db", math.inf)
    rssi_dbm, snr_db = values.get("rssi_dbm"), values.get("snr_db", math.inf)
    signal_dbm = estimate_signal_dbm(radio, rssi_dbm, snr_db)
    if rssi_dbm is None or snr_db < SNR_SATURATION_DB:  # The estimate rests on the noise floor.
        bandwidth_ratio = parse_measured_bandwidth_khz(row, radio) / radio.bandwidth_khz
        signal_dbm += 10 * math.log10(bandwidth_ratio)
    return budget_dbm - signal_dbm


def read_links(path: Path, lookup: NodeLookup, radio: RadioConfig) -> tuple[Link, ...]:
    """Path loss is reciprocal, so a pair gets the mean of its rows in both directions."""
    table = read_table(path, LINK_SCHEMA)
    refuse_spaced_rows(table, lookup)
    errors = table.errors
    losses_db: defaultdict[tuple[int, int], list[float]] = defaultdict(list)
    for row in remove_unknown_snrs(table, radio):
        sender = errors.try_call(None, lookup.resolve_column, row, "from")
        receiver = errors.try_call(None, lookup.resolve_column, row, "to")
        ends = [lookup.nodes[index or 0] for index in (sender, receiver)]
        budget_dbm = ends[0].tx_power_dbm + sum(node.antenna_gain_dbi for node in ends)
        loss_db = errors.try_call(None, parse_path_loss_db, row, budget_dbm, radio)
        if sender is None or receiver is None or loss_db is None:
            continue
        if sender == receiver:
            errors.add_error(row.location, "from and to are the same node")
        pair_losses_db = losses_db[min(sender, receiver), max(sender, receiver)]
        pair_losses_db.append(loss_db)
        if math.isinf(loss_db) != math.isinf(pair_losses_db[0]):
            errors.add_error(row.location, "the pair of nodes is both measured and blocked")
    errors.raise_errors()
    return tuple(
        Link(*pair, round(statistics.fmean(losses_db[pair]), 2)) for pair in sorted(losses_db)
    )
