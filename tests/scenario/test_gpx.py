import pytest

from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Waypoint


def format_track(name, *times, latitude=39.3):
    segments = "".join(
        f'\n<trkseg><trkpt lat="{latitude}" lon="-121">{time and f"<time>{time}</time>"}'
        "</trkpt></trkseg>"
        for time in times
    )
    return f"<trk><name>{name}</name>{segments}</trk>"


def format_gpx(*tracks):
    return f'<gpx xmlns="http://www.topografix.com/GPX/1/1">{"".join(tracks)}</gpx>'


def load_track_times(directory):
    return [[point.time_s for point in node.track] for node in load_scenario(directory).nodes]


def test_file_name_selects_the_node_and_segments_are_joined(create_directory):
    gpx = format_gpx(
        format_track("Walk", "2024-07-01T10:00:00Z", "", "2024-07-01T12:00:30.5+02:00")
    )
    scenario = load_scenario(create_directory({"tracks/Anna.GPX": gpx}))
    assert scenario.nodes[1].track == (Waypoint(0, 39.3, -121), Waypoint(30.5, 39.3, -121))


def test_overlapping_recordings_keep_their_offset_and_others_start_at_zero(create_directory):
    gpx = format_gpx(
        format_track("ridge", "2020-01-01T00:00:00Z", "2020-01-01T00:00:09Z"),
        format_track("anna", "2024-07-01T10:00:00Z", "2024-07-01T10:05:00Z"),
        format_track("truck", "2024-07-01T10:01:00", "2024-07-01T10:10:00"),
    )
    assert load_track_times(create_directory({"all.gpx": gpx})) == [[0, 9], [0, 300], [60, 600]]


@pytest.mark.parametrize(
    ("files", "expected"),
    [
        ({"ana.gpx": format_gpx(format_track("x", "2024-07-01"))}, "did you mean 'anna'"),
        ({"anna.gpx": format_gpx(format_track("x", ""))}, "no <trkpt> has a <time>"),
        ({"anna.gpx": format_gpx(format_track("x", "noon"))}, "anna.gpx:2: time='noon'"),
        ({"anna.gpx": format_gpx(format_track("x", "2024-07-01", latitude=91))}, ":2: lat='91'"),
        ({"anna.gpx": format_gpx(format_track("x", "2024-07-01", latitude=9))}, "from the centre"),
        ({"anna.gpx": "<gpx>\n<trk>"}, "anna.gpx:2: invalid XML"),
        (
            {
                "anna.gpx": format_gpx(format_track("x", "2024-07-01")),
                "tracks.csv": "name,time_s,latitude,longitude\nanna,5,39.3,-121",
            },
            "'anna' also has a track in",
        ),
    ],
)
def test_invalid_recording_is_refused(files, expected, create_directory):
    with pytest.raises(InputError, match=expected):
        load_scenario(create_directory(files))


def test_recording_whose_times_do_not_advance_is_refused(create_directory):
    tracks = [format_track("x", "2024-07-01", latitude=latitude) for latitude in (39.3, 39.31)]
    with pytest.raises(InputError, match=r"times do not advance: 2 points .* 1,112 m away"):
        load_scenario(create_directory({"anna.gpx": format_gpx(*tracks)}))


def test_repeated_times_and_points_without_a_fix_get_a_warning(create_directory, caplog):
    gpx = format_gpx(
        format_track("x", "2024-07-01T10:00:00", "2024-07-01T10:00:00", "2024-07-01T10:00:09"),
        format_track("x", "1980-01-06T00:00:00", latitude=0).replace("-121", "0"),
    )
    assert load_track_times(create_directory({"anna.gpx": gpx})) == [[], [0, 9], []]
    assert "anna.gpx:2: skipped 1 point with the time of a later point" in caplog.text
    assert "anna.gpx:5: skipped 1 point without a GPS fix" in caplog.text
