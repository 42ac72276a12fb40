"""Figures as text. Rounding never turns a miss into a pass."""

import math


def _round_up_to_tenth(value: float) -> float:
    return math.ceil(round(value * 10, 6)) / 10


def format_duration(duration_s: float) -> str:
    """Round up, and name the infinite and the missing value."""
    if math.isnan(duration_s):
        return "no data"
    if math.isinf(duration_s):
        return "never"
    if duration_s < 10:
        return f"{_round_up_to_tenth(duration_s):g} s"
    if duration_s < 180:
        return f"{math.ceil(duration_s)} s"
    if duration_s < 7200:
        return f"{_round_up_to_tenth(duration_s / 60):g} min"
    return f"{_round_up_to_tenth(duration_s / 3600):g} h"


def format_share(share: float) -> str:
    """Return 0% or 100% only for exactly that."""
    percent = min(max(round(share * 100, 1), 0.1), 99.9) if 0 < share < 1 else share * 100
    return f"{percent:g}%"


def format_run_time(time_s: float) -> str:
    minutes, seconds = divmod(int(time_s), 60)
    return f"{minutes // 60}:{minutes % 60:02}:{seconds:02}"


def format_mean_count(mean_count: float) -> str:
    """Round to a whole number, and return 0 only for exactly that."""
    return "under 1" if 0 < mean_count < 0.5 else f"{math.floor(mean_count + 0.5):,}"


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
