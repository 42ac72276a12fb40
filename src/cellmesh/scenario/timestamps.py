"""Dates and times of recordings, as Unix time. A time is UTC unless it carries an offset."""

import functools
import re
from collections.abc import Iterable
from datetime import UTC, date, datetime, timedelta

from dateutil import parser

from cellmesh.scenario.source import Location, quote_value

# `fromisoformat` also takes a fraction after the hour or the minute as a fraction of a second.
FRACTION_PATTERN = re.compile(r"[^.,]*(?:[Tt ]\d\d:?\d\d:?\d\d[.,][^.,]*)?")
# It also reads the time 10-05 as 10:00 at an offset of -5 hours.
OFFSET_AFTER_HOUR_PATTERN = re.compile(r"[Tt ]\d\d\D?[+-]")
PLAIN_ISO_PATTERN = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\dZ?")
ISO_START_PATTERN = re.compile(r"\d{4}-?\d\d-?\d\d(?:[Tt]| [-+\d:., Z]+$)")
UNIX_TIME_PATTERN = re.compile(r"(?P<seconds>\d{10}(?:\.\d+)?)|\d{13}")  # Or milliseconds.
TIMESTAMP_PATTERN = re.compile(
    r"(?P<date>.{5,40}?),?(?: at)? (?P<hour>\d\d?)(?P<rest>:\d\d(?::\d\d(?:[.,]\d+)?)?)"
    r"(?: ?(?P<half>[ap])\.? ?m\.?)?(?: ?(?:z|utc|gmt))?"
    r"(?: ?(?P<sign>[+-])(?P<offset_hours>\d\d?)(?::?(?P<offset_minutes>\d\d))?)?",
    re.IGNORECASE,
)
NUMERIC_DATE_PATTERN = re.compile(r"(\d+)([-/.]) ?(\d+)\2 ?(\d+)\.?")
DATE_ORDERS = ("dmy", "mdy", "ymd")
DOTTED_DATE_PATTERN = re.compile(r"\d\d?\. ?\d\d?\. ?\d{4}\.?")  # Its users put the day first.
SERIAL_DATE_PATTERN = re.compile(r"[3-6]\d{4}")  # A spreadsheet's count of days: 1982 to 2091.
DEFAULT_DATES = (datetime(2004, 1, 1), datetime(2012, 3, 3))
SERIAL_DATE_ORIGIN = date(1899, 12, 30)


def parse_iso_timestamp(location: Location, text: str) -> float:
    try:
        if not FRACTION_PATTERN.fullmatch(text):
            raise ValueError("only the seconds may have a fraction")
        if OFFSET_AFTER_HOUR_PATTERN.search(text):
            raise ValueError("a time with an offset must have minutes")
        time = datetime.fromisoformat(text)
    except ValueError as error:
        raise location.create_error(
            f"time={quote_value(text)} is not in ISO 8601, such as 2026-08-01 14:05:00"
        ) from error
    return (time if time.tzinfo else time.replace(tzinfo=UTC)).timestamp()


def read_numeric_date(fields: dict[str, str]) -> date | None:
    year_format = "%Y" if len(fields["y"]) == 4 else "%y"
    try:
        return datetime.strptime("{y} {m} {d}".format(**fields), f"{year_format} %m %d").date()
    except ValueError:
        return None


def read_other_date(text: str) -> date | None:
    """dateutil takes a missing field from `default`, so a whole date is equal under both."""
    try:
        dates = {parser.parse(text, default=each, ignoretz=True).date() for each in DEFAULT_DATES}
    except (ValueError, OverflowError):
        return None
    return dates.pop() if len(dates) == 1 else None


@functools.lru_cache(maxsize=1024)
def list_date_readings(text: str) -> dict[str, date]:
    """Return the date under each of `DATE_ORDERS` with which `text` is one."""
    readings: dict[str, date | None] = {}
    if match := NUMERIC_DATE_PATTERN.fullmatch(text):
        for order in DATE_ORDERS:
            readings[order] = read_numeric_date(dict(zip(order, match.group(1, 3, 4), strict=True)))
        if len(match[1]) == 4:  # No other order starts with the year.
            readings = dict.fromkeys(DATE_ORDERS, readings["ymd"])
    elif SERIAL_DATE_PATTERN.fullmatch(text):
        readings = dict.fromkeys(DATE_ORDERS, SERIAL_DATE_ORIGIN + timedelta(int(text)))
    elif re.search(r"[A-Za-z]{3}|^\d{8}$", text):  # The month has a name, or the year is first.
        readings = dict.fromkeys(DATE_ORDERS, read_other_date(text))
    return {order: value for order, value in readings.items() if value}


def match_timestamp(text: str) -> re.Match[str] | None:
    return TIMESTAMP_PATTERN.fullmatch(" ".join(text.split()))


def find_date_orders(texts: Iterable[str]) -> list[str]:
    """Return the orders with which all valid timestamps of one file are dates."""
    texts = (text for text in texts if not text[:4].isdecimal())  # Those fit every order.
    date_texts = {match["date"] for match in map(match_timestamp, texts) if match}
    all_readings = list(filter(None, map(list_date_readings, date_texts)))
    orders = [order for order in DATE_ORDERS if all(order in each for each in all_readings)]
    if "dmy" in orders and date_texts and all(map(DOTTED_DATE_PATTERN.fullmatch, date_texts)):
        return ["dmy"]
    return orders or list(DATE_ORDERS)


def select_date(location: Location, text: str, orders: Iterable[str]) -> date:
    readings = list_date_readings(text)
    dates = sorted({readings[order] for order in orders if order in readings})
    if not dates:
        cause = "the order that the header states" if readings else "a form such as 2026-08-03"
        raise location.create_error(f"{quote_value(text)} is not a date in {cause}")
    if len(dates) > 1:
        raise location.create_error(
            f"the date {text!r} is ambiguous: {' or '.join(map(str, dates))}; "
            "add (D/M/Y), (M/D/Y) or (Y/M/D) to the header of its column"
        )
    return dates[0]


def parse_table_timestamp(location: Location, text: str, date_orders: Iterable[str]) -> float:
    """Also accept what spreadsheets and phones write: other dates, AM and PM, and Unix time."""
    if match := UNIX_TIME_PATTERN.fullmatch(text):
        return float(text) / (1 if match["seconds"] else 1000)
    if PLAIN_ISO_PATTERN.fullmatch(text):  # The most common form takes the shortest path.
        return parse_iso_timestamp(location, text)
    match = match_timestamp(text)
    if not match and ISO_START_PATTERN.match(text):
        return parse_iso_timestamp(location, text)
    if not match or (match["half"] and not 1 <= int(match["hour"]) <= 12):
        advice = ""
        if text.replace(".", "", 1).isdecimal():
            advice = "; for seconds of the run, name the column time_s"
        elif re.search(r" [A-Z]{2,3}T$", text):
            advice = "; a time zone must be UTC or an offset, such as -07:00"
        raise location.create_error(
            f"time={quote_value(text)} is not a date and a time, such as 2026-08-01 14:05:00 or "
            f"3 Aug 2026 2:05 PM{advice}"
        )
    hour = int(match["hour"])
    if match["half"]:
        hour = hour % 12 + 12 * (match["half"].lower() == "p")
    offset = ""
    if match["sign"]:
        offset = f"{match['sign']}{match['offset_hours']:0>2}:{match['offset_minutes'] or '00'}"
    day = select_date(location, match["date"], date_orders)
    return parse_iso_timestamp(location, f"{day} {hour:02}{match['rest']}{offset}")
