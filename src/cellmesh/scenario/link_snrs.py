"""Values of `snr_db` in `links.csv` that no modem has measured."""

import logging

from cellmesh.scenario.model import RadioConfig
from cellmesh.scenario.source import format_locations, warn_of_skipped
from cellmesh.scenario.table import Row, Table

SNR_RANGE_DB = (-32, 32)
UNKNOWN_SNR_DB = -32  # In a Meshtastic traceroute: the lowest signed byte, in quarters of a dB.
MAX_SNR_SHORTFALL_DB = 5  # Allows for the error of a modem's estimate near its limit.

logger = logging.getLogger(__name__)


def remove_unknown_snrs(table: Table, radio: RadioConfig) -> list[Row]:
    """Empty each cell that means "unknown", and return the rows that still describe a link."""
    rows, unknown, undecodable = [], [], []
    try_call = table.errors.try_call
    for row in table.rows:
        snr_db = try_call(0.0, row.parse_number, "snr_db", *SNR_RANGE_DB, default=0)
        if snr_db == UNKNOWN_SNR_DB:
            unknown.append(row.location)
            row.cells[row.header.columns["snr_db"].cell_index] = ""
            is_blocked = try_call(False, row.parse_boolean, "blocked", default=False)
            if not (is_blocked or row.get_text("rssi_dbm") or row.get_text("path_loss_db")):
                continue
        elif snr_db < radio.required_snr_db - MAX_SNR_SHORTFALL_DB:
            undecodable.append(row.location)
        rows.append(row)
    warn_of_skipped(unknown, "value", f"of snr_db={UNKNOWN_SNR_DB}, which means unknown")
    if undecodable:
        logger.warning(
            "warning: %s: snr_db is far below the %g that spreading_factor=%d can receive; "
            "check the modem setting, and divide a raw traceroute value by 4",
            *(format_locations(undecodable), radio.required_snr_db, radio.spreading_factor),
        )
    return rows
