# The page's base map

**Problem.** The map was a blank grid, with hand-written code for the projection, dragging and pinching. A coordinator could not tell
a ridge from a valley, or see the fire.

## Where Leaflet comes from

| Option | Outcome |
|---|---|
| A copy of the npm package in `static/` | 150 kB of minified third-party code in the repository. Rejected. |
| The PyPI package `xstatic-leaflet` | Chosen. Its `leaflet.js` has the SHA-256 of npm's 1.9.3. It is one patch release behind. |

The page's policy forbids `innerHTML`, which Leaflet assigns at import and in its scale bar. Dropping the policy would remove the second
defence for users' text, so a default policy admits the one constant and text without `<`. Leaflet's popups, tooltips and layer control
also assign markup, so the page keeps its own.

## Markers

One canvas draws all markers, because the labels must avoid one another. Leaflet's own markers were not measured.
Frames over 20 ms, of 360, while dragging 1,000 markers in a software-rendering Chromium at a load average of 32 to 43:

| Drawing | Late frames |
|---|---:|
| Resize the canvas and draw at each `move` event | 44 |
| Clear it in place, let it move with the map, and draw after 24 px | 3 |

The two changes were not measured apart. A zoom scales the last drawing with the tiles, and had 0 or 1 late frames.

## Tiles

- The hillshade is computed for each tile (21 ms), not as one image: the elevation file may have 64 million cells, and an image
  in latitude and longitude would not align with Web Mercator.
- The `pmtiles` package's memory map would end the gateway, and its alarms, with SIGBUS if the drive were removed. It gets plain reads.
- Vector tiles need a renderer, a style and fonts. They are refused by name.
- An overlay's point first looked like a radio with an old fix. It is now a dashed ring.

Leaflet's inertia carried a 90-pixel drag to between 200 and 214 pixels, depending on the timing of the events. The old map had none,
and the test that drags a marker failed once with it. It is off.
