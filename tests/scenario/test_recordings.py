"""The dates of recorded tracks, and their bad fixes."""

import pytest

from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario

# It overlaps the recording under test, whose times are then offsets from 14:00 UTC on 3 August.
REFERENCE_LOG = "timestamp,lat,lon\n2026-08-03 14:00,39.3,-121\n2026-08-03 23:00,39.3,-121\n"


def load_times_s(create_directory, header, *timestamps):
    text = "".join([f"{header};lat;lon\n", *(f"{each};39.3;-121\n" for each in timestamps)])
    directory = create_directory({"tracks/anna.csv": text, "tracks/truck.csv": REFERENCE_LOG})
    return [waypoint.time_s for waypoint in load_scenario(directory).nodes[1].track]


@pytest.mark.parametrize(
    ("header", "timestamp"),
    [
        ("date;time", "2026/08/03;14:05"),
        ("date;time", "2026.8.3;14:05:00"),
        ("date;time", "20260803;140500"),
        ("date;time", "03.08.2026;14:05"),
        ("date;time", "46237;14:05"),
        ("date;time", "3 Aug 2026;2:05 PM"),
        ("date;time", "03-Aug-26;14:05:00 UTC"),
        ("date;time", "2026-08-03;7:05-07:00"),
        ("Date (DD/MM/YYYY);Time (UTC)", "03/08/2026;14:05"),
        ("Date (D/M/Y);time", "3.8.26;16:05 UTC+2"),
        ("Timestamp (M/D/Y)", "08/03/26 2:05\N{NARROW NO-BREAK SPACE}PM"),
        ("Date/Time", "Monday, August 3, 2026 at 2:05:00 p.m."),
        ("date", "2026-08-03 14:05"),
        ("time", "2026-08-03T14:05:00.000Z"),
        ("timestamp", "1785765900"),
        ("timestamp", "1785765900000"),
    ],
)
def test_timestamp_is_read(header, timestamp, create_directory):
    assert load_times_s(create_directory, header, timestamp) == [300]


@pytest.mark.parametrize(
    "timestamps",
    [("08/12/2026 11:59 PM", "08/13/2026 12:01 AM"), ("31.07.2026 23:59", "01.08.2026 0:01")],
)
def test_one_date_shows_the_order_of_its_file(timestamps, create_directory):
    assert load_times_s(create_directory, "Timestamp", *timestamps) == [0, 120]


@pytest.mark.parametrize(
    ("header", "timestamp", "expected"),
    [
        ("time", "03/08/2026 14:05", r"ambiguous: 2026-03-08 or 2026-08-03; add \(D/M/Y\)"),
        ("time", "26/08/03 14:05", "ambiguous: 2003-08-26 or 2026-08-03"),
        ("time (M/D/Y)", "13/08/2026 14:05", "not a date in the order that the header states"),
        ("time", "Aug 2026 14:05", "not a date in a form such as"),
        ("time", "2026/08/03 14:05 PDT", "a time zone must be UTC or an offset"),
        ("time", "2026/08/03 14:05 PM", "is not a date and a time"),
        ("time", "2026-08-03", "is not a date and a time"),
        ("time", "60", "name the column time_s"),
    ],
)
def test_unclear_timestamp_is_refused(header, timestamp, expected, create_directory):
    with pytest.raises(InputError, match=expected):
        load_times_s(create_directory, header, timestamp)


def test_position_log_of_the_apple_app_is_a_track(create_directory):
    text = (
        "SeqNo, Latitude, Longitude, Altitude, Sats, Speed, Heading, SNR, Timestamp\n"
        "2, 39.301, -121.0, 700, 9, 1, 90, 6.25, 08/13/26 2:07 PM\n"
        "1, 39.3, -121.0, 700, 9, 1, 90, 5.0, 08/13/26 2:05 PM"
    )
    track = load_scenario(create_directory({"tracks/anna.csv": text})).nodes[1].track
    assert track == ((0, 39.3, -121), (120, 39.301, -121))


def load_latitudes(create_directory, latitudes, header="timestamp", start_s=1_785_765_900):
    rows = (f"{start_s + 60 * index},{each},-121\n" for index, each in enumerate(latitudes))
    directory = create_directory({"tracks/anna.csv": "".join([f"{header},lat,lon\n", *rows])})
    return [waypoint.latitude for waypoint in load_scenario(directory).nodes[1].track]


@pytest.mark.parametrize(
    "spikes",
    [{5: 40.3}, {0: 40.3}, {9: 40.3}, {1: 40.3}, {4: 40.3, 5: 38.5}, {3: 40.3, 5: 40.3}],
)
def test_spike_of_a_recording_is_skipped(spikes, create_directory, caplog):
    latitudes = [spikes.get(index, 39.3 + index / 1024) for index in range(10)]
    expected = [each for index, each in enumerate(latitudes) if index not in spikes]
    assert load_latitudes(create_directory, latitudes) == expected
    lines = ",".join(str(index + 2) for index in spikes)
    assert f"anna.csv:{lines}: skipped {len(spikes)} point" in caplog.text


@pytest.mark.parametrize(
    ("latitudes", "has_warning"),
    [([39.3, 39.34, 39.3, 39.34, 39.3], False), ([39.3] * 4 + [40.3] * 4, True)],
    ids=["helicopter", "jump without a return"],
)
def test_other_movement_is_kept(latitudes, has_warning, create_directory, caplog):
    assert load_latitudes(create_directory, latitudes) == latitudes
    assert ("anna.csv:6: the track moves here at over 360" in caplog.text) == has_warning


def test_spike_of_a_written_track_is_kept_with_a_warning(create_directory, caplog):
    assert load_latitudes(create_directory, [39.3, 40.3, 39.3], "time_s", 0) == [39.3, 40.3, 39.3]
    assert "anna.csv:3: the track reaches this point only at over 360 km/h" in caplog.text


def test_recording_on_a_grid_gets_a_warning(create_directory, caplog):
    text = "timestamp,lat,lon\n1785765900,39.4002432,-121.0843136\n"
    load_scenario(create_directory({"tracks/anna.csv": text}))
    assert "only approximate positions, on a grid of 5.8 km" in caplog.text
