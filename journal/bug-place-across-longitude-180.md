# A polygon across longitude 180 was refused

- **Found by:** a model tester.
- **Cause:** The span, the coded edges and the gateways' centre used unwrapped longitudes.
- **Fix:** All three wrap. The codec's modulus is one unit over 360 degrees, so that -180 and 180 both survive. Otherwise each crossing edge would
  have cost about four more bytes, in a record that must fit one frame.
- **Test:** `test_polygon_across_longitude_180_round_trips_and_stays_short`, `test_circle_and_ellipse_become_polygons`.
