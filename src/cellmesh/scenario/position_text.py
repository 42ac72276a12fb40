"""A whole position in one text: a pair of angles, UTM, MGRS (or USNG), or a WKT point.

The datum is WGS 84. Each parser raises `ValueError` with the cause as a predicate.
"""

import re
import warnings

from cellmesh.scenario.geometry import Coordinates
from cellmesh.scenario.numbers import list_readings, parse_sexagesimal_angle

MAX_TEXT_LENGTH = 100
EXAMPLES = "'39.4, -121.1', '10S 663600 4362900' (UTM) or '10S FJ 63600 62900' (MGRS)"
BAND_LETTERS = "CDEFGHJKLMNPQRSTUVWX"  # Each covers 8 degrees from 80 S; X covers 12.
BAND_TOLERANCE_DEGREES = 0.5  # A map near a boundary keeps one letter.
# "S" is a band from 32 to 40 N, and also stands for the southern hemisphere. The northings of that
# band are at 50 to 58 S in the other reading, which between these longitudes is Patagonia
# and the Falklands.
AMBIGUOUS_LONGITUDES = (-75.8, -54)
MIN_MGRS_DIGIT_COUNT = 6  # A square of 100 m.

ZONE_PATTERN = re.compile(r"(?:ZONE )?(\d\d?)(?:\.0)? ?(NORTH|SOUTH|[C-HJ-NP-X])?")
UTM_PATTERN = re.compile(
    r"(?:UTM )?((?:ZONE )?\d\d?(?: ?[A-Z]+)?)[ ,;]+(?:E ?)?(\d{6,7}(?:\.\d+)?)(?: ?M? ?E| ?M)?"
    r"[ ,;/]+(?:N ?)?(\d{1,8}(?:\.\d+)?)(?: ?M? ?N| ?M)?"
)
MGRS_PATTERN = re.compile(r"(\d\d? ?[A-Z] ?[A-Z]{2}) ?(\d*)(?: (\d+))?")
WKT_PATTERN = re.compile(r"POINT ?Z? ?\( ?(\S+) (\S+?)(?: \S+)? ?\)")
PAIR_SEPARATOR_PATTERN = re.compile(r" ?[,;/] ?| |(?<=[NS])(?=\d)|(?<=[\d'\"])(?=[EW])")
DECIMAL_ANGLE_PATTERN = re.compile(r"[-+\N{MINUS SIGN}]?\d+[.,]\d+")


def normalize_text(text: str) -> str:
    return " ".join(text.upper().split())


def convert_utm(zone_text: str, easting_m: float, northing_m: float) -> Coordinates:
    import utm  # It loads numpy.

    match = ZONE_PATTERN.fullmatch(normalize_text(zone_text))
    if not match or not match[2]:
        raise ValueError("needs a zone with its band or hemisphere, such as 10S or '10 north'")
    zone, letter = int(match[1]), match[2]

    def convert_northing(is_northern: bool) -> Coordinates:
        try:
            latitude, longitude = utm.to_latlon(easting_m, northing_m, zone, northern=is_northern)
        except utm.OutOfRangeError as error:
            raise ValueError(f"is not a UTM position: {error}") from error
        return round(float(latitude), 6), round(float(longitude), 6)

    if letter in ("N", "NORTH", "SOUTH"):  # Band N is in the northern hemisphere.
        return convert_northing(letter != "SOUTH")
    coordinates = convert_northing(letter > "N")
    south_edge = 8 * BAND_LETTERS.index(letter) - 80
    north_edge = south_edge + (12 if letter == "X" else 8)
    if south_edge - BAND_TOLERANCE_DEGREES <= coordinates[0] <= north_edge + BAND_TOLERANCE_DEGREES:
        west, east = AMBIGUOUS_LONGITUDES
        if letter == "S" and west <= convert_northing(is_northern=False)[1] <= east:
            raise ValueError(
                "is ambiguous: S is a band of the northern hemisphere, or means south; "
                f"write the zone as '{zone} north' or '{zone} south'"
            )
        return coordinates
    if letter == "S":
        return convert_northing(is_northern=False)
    raise ValueError(
        f"has a northing at latitude {coordinates[0]:.1f}, but band {letter} spans "
        f"{south_edge} to {north_edge}"
    )


def convert_mgrs(square: str, first_digits: str, second_digits: str) -> Coordinates:
    import mgrs

    digits = first_digits + second_digits
    if len(digits) % 2 or (second_digits and len(first_digits) != len(second_digits)):
        raise ValueError("needs as many digits in its easting as in its northing")
    if len(digits) < MIN_MGRS_DIGIT_COUNT:
        raise ValueError(f"is a square of 1 km or more; give {MIN_MGRS_DIGIT_COUNT} to 10 digits")
    try:
        with warnings.catch_warnings(action="error"):  # It warns of a square outside its band.
            latitude, longitude = mgrs.MGRS().toLatLon(square.replace(" ", "") + digits)
    except (mgrs.core.MGRSError, RuntimeWarning) as error:
        raise ValueError("is not an MGRS position; check its zone, band and square") from error
    return round(latitude, 6), round(longitude, 6)


def parse_pair_angle(text: str, hemispheres: str) -> float | None:
    """A plain number needs decimal places, or else "39,4" would be a pair."""
    if DECIMAL_ANGLE_PATTERN.fullmatch(number := text.removesuffix("°")):
        return next(iter(list_readings(number, allows_grouping=False).values()))
    return parse_sexagesimal_angle(text, hemispheres)


def parse_angle_pair(text: str) -> Coordinates:
    """The latitude is first, unless hemispheres show the other order."""
    positions = set()
    for separator in PAIR_SEPARATOR_PATTERN.finditer(text):
        halves = text[: separator.start()], text[separator.end() :]
        is_reversed = "E" in halves[0] or "W" in halves[0]
        latitude, longitude = map(
            parse_pair_angle, halves[:: -1 if is_reversed else 1], ("NS", "EW")
        )
        if latitude is not None and longitude is not None:
            positions.add((latitude, longitude))
    if len(positions) != 1:
        raise ValueError(f"is not a position such as {EXAMPLES}")
    return positions.pop()


def parse_position(text: str) -> Coordinates:
    if len(text := normalize_text(text)) > MAX_TEXT_LENGTH:
        raise ValueError(f"is not a position such as {EXAMPLES}")
    if match := UTM_PATTERN.fullmatch(text):
        return convert_utm(match[1], float(match[2]), float(match[3]))
    if match := MGRS_PATTERN.fullmatch(text):
        return convert_mgrs(*match.groups(""))
    if match := WKT_PATTERN.fullmatch(text):
        return parse_angle_pair(f"{match[2]} {match[1]}")
    return parse_angle_pair(text.removeprefix("GEO:").strip("()[] "))
