# Four valid base map files gave a blank map or a wrong refusal

**Found by** a model tester, from faults that other map programs have had.

| File | Showed as | Cause | Fix |
|---|---|---|---|
| PMTiles with uncompressed directories | Every tile failed, and nothing was logged | The library always applies gzip | Refused at the start, by the name of the setting. The first tile is read then too. |
| PMTiles of type "unknown", MBTiles of format `png8` | Refused as vector tiles | Judged by the name alone | Pillow identifies the first tile |
| MBTiles with an area that its lowest zoom lacks | That area stayed blank | The bounds were those of the lowest zoom | The bounds of all zooms |
| GeoJSON with an empty point | The whole overlay was refused | A point needed two numbers | It is omitted, as other empty geometries are |

**Tests.** tests/gateways/test_web_base_map.py.
