"""The incident log as CSV, GPX 1.1 tracks and GeoJSON (RFC 7946)."""

import contextlib
import csv
import io
import math
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from xml.sax.saxutils import escape

import msgspec

from cellmesh.client.model import Position
from cellmesh.errors import InputError
from cellmesh.gateways.presentation import format_timestamp, replace_control_characters
from cellmesh.gateways.web.export import GPX_NAMESPACE
from cellmesh.gateways.web.incident.records import Fix, list_place_periods
from cellmesh.gateways.web.incident.store import IncidentStore
from cellmesh.gateways.web.place_export import create_feature
from cellmesh.scenario.table import escape_formula
from cellmesh.storage.files import PRIVATE_DIRECTORY_MODE

Row = Sequence[object]
# A formula after whitespace, or what a spreadsheet reads as a number or a date: "0012", "10-4".
CONVERTED_TEXT_PATTERN = re.compile(r"\s+[=+\-@].*|\W*\d[\d\W]*(e[+-]?\d+)?", re.I | re.DOTALL)
MESSAGE_COLUMNS = (
    "seen_time sent_time sender recipient text state is_urgent latitude longitude "
    "confirmed_count recipient_count warning"
)
EVENT_COLUMNS = (
    "seen_time written_time kind radio text latitude longitude acknowledged_time dismissed_time "
    "ended_time fix_time"
)


@dataclass(frozen=True, slots=True)
class LogRange:
    """The records that were seen from `start_time` to `end_time`."""

    store: IncidentStore
    node_names: Sequence[str]  # By address. The log has the names of radios that joined later.
    start_time: float = -math.inf
    end_time: float = math.inf

    def iterate_tracks(self) -> Iterator[tuple[str, list[Fix]]]:
        names = self.store.read_names()  # A manifest has only a placeholder for a removed radio.
        names |= {k: name for k, name in enumerate(self.node_names) if name != f"address-{k}"}
        for address in self.store.read_last_fixes(self.end_time):
            if track := self.store.read_track(address, self.start_time, self.end_time):
                yield names.get(address, f"address-{address}"), track


def encode_messages_csv(log: LogRange) -> Iterator[bytes]:
    rows = (
        (
            *map(format_timestamp, (entry.timestamp, entry.sent_at)),
            *(entry.sender, entry.recipient, entry.text, entry.state, str(entry.urgent).lower()),
            *_list_coordinates(entry.position),
            entry.confirmation and entry.confirmation.confirmed_count,
            entry.confirmation and entry.confirmation.recipient_count,
            "a restore may have erased it" if entry.is_unlisted else entry.delay_warning,
        )
        for entry in log.store.read_messages(log.end_time)
        if entry.timestamp >= log.start_time
    )
    yield _encode_csv(MESSAGE_COLUMNS, rows)


def encode_events_csv(log: LogRange) -> Iterator[bytes]:
    rows = (
        (
            *map(format_timestamp, (event.seen_at, event.written_at)),
            "emergency_reopened" if event.is_reopened else event.kind,
            *(event.name, event.text, *_list_coordinates(event.position)),
            *map(format_timestamp, (event.acknowledged_at, event.dismissed_at)),
            *map(format_timestamp, (event.ended_at, event.fix_at)),
        )
        for event in sorted(log.store.read_events(), key=lambda event: event.seen_at)
        if log.start_time <= event.seen_at <= log.end_time
    )
    yield _encode_csv(EVENT_COLUMNS, rows)


def encode_tracks_gpx(log: LogRange) -> Iterator[bytes]:
    """One track is in memory at a time. A fix that the node could not date has no time."""
    yield b'<?xml version="1.0" encoding="utf-8"?>\n'
    yield f'<gpx xmlns="{GPX_NAMESPACE}" version="1.1" creator="cellmesh">\n'.encode()
    for name, track in log.iterate_tracks():
        lines = [f"<trk><name>{escape(replace_control_characters(name))}</name><trkseg>"]
        for fix in track:
            time = "" if fix.fix_at is None else f"<time>{format_timestamp(fix.fix_at)}</time>"
            lines.append(
                f'<trkpt lat="{fix.latitude:.7f}" lon="{fix.longitude:.7f}">{time}</trkpt>'
            )
        yield "\n".join([*lines, "</trkseg></trk>\n"]).encode()
    yield b"</gpx>\n"


def encode_tracks_geojson(log: LogRange) -> Iterator[bytes]:
    """A line needs two positions, so a radio that has not moved is a point."""
    yield b'{"type":"FeatureCollection","features":['
    for index, (name, track) in enumerate(log.iterate_tracks()):
        positions = [(fix.longitude, fix.latitude) for fix in track]
        feature = {
            "type": "Feature",
            "geometry": {"type": "LineString", "coordinates": positions}
            if len(track) > 1
            else {"type": "Point", "coordinates": positions[0]},
            "properties": {"name": name, "times": [format_timestamp(fix.fix_at) for fix in track]},
        }
        yield (b",\n" if index else b"\n") + msgspec.json.encode(feature)
    yield b"]}\n"


def encode_places_geojson(log: LogRange) -> Iterator[bytes]:
    """Each version of a place that was shown at some time of the range is a feature."""
    features = [
        create_feature(
            event.place,
            event.name,
            seen_time=format_timestamp(event.seen_at),
            end_time=format_timestamp(end_time),
        )
        for event, end_time in list_place_periods(log.store.read_events())
        if event.place
        and event.seen_at <= log.end_time
        and (end_time or math.inf) >= log.start_time
    ]
    yield msgspec.json.encode({"type": "FeatureCollection", "features": features}) + b"\n"


# File name -> content type and encoder.
LOG_EXPORTS: dict[str, tuple[str, Callable[[LogRange], Iterator[bytes]]]] = {
    "messages.csv": ("text/csv", encode_messages_csv),
    "events.csv": ("text/csv", encode_events_csv),
    "tracks.gpx": ("application/gpx+xml", encode_tracks_gpx),
    "tracks.geojson": ("application/geo+json", encode_tracks_geojson),
    "places.geojson": ("application/geo+json", encode_places_geojson),
}


def write_exports(log: LogRange, directory: Path) -> list[Path]:
    """Overwrite no file, and leave none after a failure."""
    paths = []
    try:
        with contextlib.ExitStack() as cleanup:
            directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
            for file_name, (_, encode_log) in LOG_EXPORTS.items():
                paths.append(path := directory / file_name)
                with path.open("xb") as file:
                    cleanup.callback(path.unlink)
                    path.chmod(0o600)  # It has direct messages and members' positions.
                    file.writelines(encode_log(log))
            cleanup.pop_all()
    except OSError as error:
        raise InputError(f"cannot write {error.filename or directory}: {error.strerror}") from error
    return paths


def _list_coordinates(position: Position | None) -> Row:
    return (position.latitude, position.longitude) if position else (None, None)


def _escape_text(text: str) -> str:
    is_converted = CONVERTED_TEXT_PATTERN.fullmatch(text)
    return f"'{text}" if is_converted else escape_formula(text)


def _encode_csv(column_names: str, rows: Iterable[Row]) -> bytes:
    """The byte order mark makes Excel read the file as UTF-8."""
    writer = csv.writer(output := io.StringIO())
    writer.writerow(column_names.split())
    writer.writerows([_escape_text(v) if isinstance(v, str) else v for v in row] for row in rows)
    return output.getvalue().encode("utf-8-sig")
