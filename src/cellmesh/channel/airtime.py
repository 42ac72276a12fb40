"""LoRa time on air (Semtech SX1261/2 datasheet, section 6.1.4), with explicit header and CRC."""

import math
from dataclasses import dataclass

from cellmesh.scenario.model import RadioConfig

MAX_PAYLOAD_SIZE_BYTES = 255
TURNAROUND_US = 5_000
LOCK_SYMBOL_COUNT = 5
# Semtech advises 4 symbols at SF9 to SF12, which measure 4.8 with processing.
CARRIER_SENSE_SYMBOL_COUNT = 5
# The datasheet recommends low-data-rate optimisation from this symbol duration on.
LOW_DATA_RATE_SYMBOL_US = 16_380


@dataclass(frozen=True, slots=True)
class RadioTiming:
    airtime_us: tuple[int, ...]  # Indexed by payload size, 0 to 255 bytes.
    symbol_us: int
    turnaround_us: int  # From a transmit request to the first symbol, and from the last to receive.
    carrier_sense_us: int
    lock_us: int  # From a frame's first symbol to the receiver's lock.


def compute_symbol_us(radio: RadioConfig) -> float:
    return (1 << radio.spreading_factor) * 1000 / radio.bandwidth_khz


def compute_airtime_us(radio: RadioConfig, payload_size_bytes: int) -> int:
    symbol_us = compute_symbol_us(radio)
    bits_per_symbol = radio.spreading_factor - (2 if symbol_us >= LOW_DATA_RATE_SYMBOL_US else 0)
    # The 8 header symbols hold 4 SF - 28 bits beyond the explicit header; the CRC adds 16 bits.
    remaining_bits = 8 * payload_size_bytes + 16 - (4 * radio.spreading_factor - 28)
    block_count = max(0, math.ceil(remaining_bits / (4 * bits_per_symbol)))
    return round(symbol_us * (radio.preamble_symbols + 4.25 + 8 + block_count * radio.coding_rate))


def compute_radio_timing(radio: RadioConfig) -> RadioTiming:
    symbol_us = compute_symbol_us(radio)
    return RadioTiming(
        airtime_us=tuple(
            compute_airtime_us(radio, size_bytes)
            for size_bytes in range(MAX_PAYLOAD_SIZE_BYTES + 1)
        ),
        symbol_us=round(symbol_us),
        turnaround_us=TURNAROUND_US,
        carrier_sense_us=round(CARRIER_SENSE_SYMBOL_COUNT * symbol_us),
        lock_us=round(LOCK_SYMBOL_COUNT * symbol_us),
    )
