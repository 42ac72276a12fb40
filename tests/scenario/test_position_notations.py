"""Positions in other notations than two columns of decimal degrees."""

import pytest

from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario

RIDGE = (39.4001, -121.1)  # UTM zone 10, 663600 E, 4362900 N.
SYDNEY = (-33.857, 151.215)


def load_node(create_directory, header, cells):
    text = f"name,kind,{header}\nridge,repeater,{cells}\n"
    return load_scenario(create_directory({"nodes.csv": text})).nodes[0]


@pytest.mark.parametrize(
    ("header", "cells", "expected"),
    [
        ("UTM", "10S 663600E 4362900N", RIDGE),
        ("UTM (WGS84)", "10 s 0663600 4362900", RIDGE),
        ("UTM coordinates", "10N 663600mE 4362900mN", RIDGE),
        ("UTM", "56H 334873 6252266", SYDNEY),
        ("UTM", "56S 334873 6252266", SYDNEY),
        ("UTM", "56 south 334873 6252266", SYDNEY),
        ("Zone,Easting,Northing", "10S,663600,4362900", RIDGE),
        ("UTM Northing (m),UTM Easting (m),UTM Zone", '"4,362,900","663,600",10 north', RIDGE),
        ("MGRS", "10SFJ6360062900", RIDGE),
        ("USNG", "10S FJ 6360 6290", RIDGE),
        ("Coordinates", '"39.4001, -121.1"', RIDGE),
        ('"Location (lat, long)"', '"(39.4001,-121.1)"', RIDGE),
        ("Lat/Long", '"39,4001; -121,1"', RIDGE),
        ("GPS", "N39 24.006 W121 06.000", RIDGE),
        ("Position", '"39°24\'00.4""N 121°06\'00.0""W"', RIDGE),
        ("Position", "121.1W 39.4001N", RIDGE),
        ("WKT", "POINT (-121.1 39.4001)", RIDGE),
        ("Latitude (DDM),Longitude (DDM)", "39° 24.006',-121° 06.000'", RIDGE),
        ("lat,lon", "39:24:00.4N,121:06:00W", RIDGE),
        ("lat,lon", "-0° 30',5°", (-0.5, 5)),
        ("Latitude (DMS),latitude,longitude,Location", "x,39.4001,-121.1,Bald Ridge", RIDGE),
    ],
)
def test_position_is_converted(header, cells, expected, create_directory):
    node = load_node(create_directory, header, cells)
    assert node.coordinates == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize(
    ("header", "cells", "expected"),
    [
        ("UTM", "10 663600 4362900", "needs a zone with its band or hemisphere"),
        ("Easting,Northing", "663600,4362900", "needs a zone"),
        ("Zone,Easting (ft),Northing (ft)", "10S,663600,4362900", "in metres"),
        ("UTM", "19S 371000 4110000", "is ambiguous: S is a band"),
        ("UTM", "10U 663600 4362900", "but band U spans 48 to 56"),
        ("UTM", "10S 4362900 663600", "is not a UTM position"),
        ("UTM", "61S 663600 4362900", "is not a UTM position"),
        ("UTM (NAD27)", "10S 663600 4362900", "'latitude' is missing; a position may also be"),
        ("MGRS", "10TFJ6360062900", "check its zone, band and square"),
        ("MGRS", "10S FJ 636 62900", "as many digits"),
        ("MGRS", "10SFJ6362", "a square of 1 km or more"),
        ("Coordinates", '"-121.1, 39.4"', "the latitude comes first"),
        ("Coordinates", '"39,4"', "is not a position such as"),
        ("Location", "Bald Ridge", "is not a position such as"),
        ("lat,lon", "39.5° 22'N,121.1W", "is not a decimal number"),
    ],
)
def test_unclear_position_is_refused(header, cells, expected, create_directory):
    with pytest.raises(InputError, match=expected):
        load_node(create_directory, header, cells)


def test_grouped_easting_does_not_set_the_decimal_mark(create_directory):
    with pytest.raises(InputError, match="'1,200' is ambiguous"):
        load_node(
            create_directory, "zone,easting,northing,site_height_m", '10S,"663,600",4362900,"1,200"'
        )


def test_row_above_the_header_is_refused(create_directory):
    text = "a,base,10SFJ636629\nname,kind,MGRS\nb,base,10SFJ637629\n"
    with pytest.raises(InputError, match="is above the header"):
        load_scenario(create_directory({"nodes.csv": text}))


def test_track_may_use_another_notation(create_directory):
    text = "time_s,utm\n0,10S 663600 4362900\n60,\n"
    track = load_scenario(create_directory({"tracks/anna.csv": text})).nodes[1].track
    assert track == (pytest.approx((0, *RIDGE), abs=1e-4),)
