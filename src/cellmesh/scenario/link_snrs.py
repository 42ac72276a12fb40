"""The SNR that a modem reports: the power that it implies, and values that no modem measured."""

import logging

from cellmesh.scenario.limits import BANDWIDTH_RANGE_KHZ
from cellmesh.scenario.model import RadioConfig
from cellmesh.scenario.source import format_locations, warn_of_skipped
from cellmesh.scenario.table import Row, Table

SNR_RANGE_DB = (-32, 32)
UNKNOWN_SNR_DB = -32  # In a Meshtastic traceroute: the lowest signed byte, in quarters of a dB.
MAX_SNR_SHORTFALL_DB = 5  # Allows for the error of a modem's estimate near its limit.
# A LoRa modem's SNR estimate saturates above this. Below it, the RSSI is largely noise.
SNR_SATURATION_DB = 5

logger = logging.getLogger(__name__)


def parse_measured_bandwidth_khz(row: Row, radio: RadioConfig) -> float:
    """Return the bandwidth at which the row's `snr_db` was measured.

    Only the default may be omitted: any other may have been set after the measurement.
    """
    default_khz = RadioConfig().bandwidth_khz
    if not row.get_text("bandwidth_khz") and radio.bandwidth_khz != default_khz:
        raise row.create_error(
            f"snr_db depends on the bandwidth, and scenario.toml changes that from {default_khz:g} "
            f"to {radio.bandwidth_khz:g} kHz; state the measurement's in a column bandwidth_khz"
        )
    return row.parse_number("bandwidth_khz", *BANDWIDTH_RANGE_KHZ, default_khz)


def estimate_signal_dbm(radio: RadioConfig, rssi_dbm: float | None, snr_db: float) -> float:
    """Return a frame's power without the noise that `rssi_dbm` includes."""
    if rssi_dbm is not None and snr_db >= SNR_SATURATION_DB:
        return rssi_dbm
    return radio.noise_floor_dbm + snr_db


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
