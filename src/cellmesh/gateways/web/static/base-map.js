// The layers under the radios: tiles and GeoJSON overlays, each with a checkbox in the legend.

import { requestJson } from "./api.js";
import { createElement, getElement, renderText } from "./dom.js";
import * as L from "./leaflet.js";

export const MAX_ZOOM = 19;
const MAX_ZOOM_REDUCTION = 3; // Each level below a file's lowest quadruples the tiles on screen.
const DEFAULT_OVERLAY_COLOUR = "#7c3aed";
const RETRY_INTERVAL_MS = 2000;

/** A file may skip zoom levels, so each run of levels is a layer that magnifies its last. */
function createTileLayer({ zooms, bounds: [west, south, east, north] }, index) {
  const layers = zooms
    .filter((zoom) => !zooms.includes(zoom - 1))
    .map((firstZoom) =>
      L.tileLayer(`/tiles/${index}/{z}/{x}/{y}`, {
        bounds: L.latLngBounds([south, west], [north, east]),
        minZoom: firstZoom === zooms[0] ? firstZoom - MAX_ZOOM_REDUCTION : firstZoom,
        maxZoom: MAX_ZOOM,
        minNativeZoom: firstZoom,
        maxNativeZoom: zooms.find((zoom) => zoom >= firstZoom && !zooms.includes(zoom + 1)),
        zIndex: 100 * index + firstZoom,
      }),
    );
  return L.layerGroup(layers);
}

function getOverlayStyle({ geometry, properties }) {
  // Some programs write a marker's colour without its "#".
  const getColour = (key) =>
    [properties[key], `#${properties[key]}`].find((colour) => CSS.supports("color", colour));
  const color = getColour("stroke") ?? getColour("marker-color") ?? DEFAULT_OVERLAY_COLOUR;
  const dashArray = geometry.type.endsWith("Point") ? "2 4" : null; // Unlike a radio's marker.
  return { color, fillColor: getColour("fill") ?? color, fillOpacity: 0.15, weight: 2, dashArray };
}

function createOverlayLayer({ name, features }, handleHover) {
  const pointToLayer = (_, position) => L.circleMarker(position, { radius: 9 });
  return L.geoJSON(features, { style: getOverlayStyle, pointToLayer })
    .on("mouseover click", ({ propagatedFrom: { feature } }) =>
      handleHover(feature.properties.name || name),
    )
    .on("mouseout", () => handleHover(null));
}

/** `handleHover` gets the name of the overlay's feature under the pointer, or null. */
export async function loadBaseMap(map, handleHover) {
  const description = await requestJson("/api/base-map").catch(() => null);
  if (!description) {
    setTimeout(() => loadBaseMap(map, handleHover), RETRY_INTERVAL_MS);
    return;
  }
  const { tile_sets: tileSets, overlays } = description;
  const layers = [
    ...tileSets.map((tileSet, index) => [tileSet.name, createTileLayer(tileSet, index)]),
    ...overlays.map((overlay) => [overlay.name, createOverlayLayer(overlay, handleHover)]),
  ];
  for (const [name, layer] of layers) {
    const checkbox = createElement("input", { type: "checkbox", checked: true });
    checkbox.addEventListener("change", () => map[checkbox.checked ? "addLayer" : "removeLayer"](layer));
    getElement("legend-layers").append(createElement("li", {}, createElement("label", {}, checkbox, name)));
    map.addLayer(layer);
  }
  const attributions = tileSets.map(({ attribution }) => attribution).filter(Boolean);
  renderText("attribution", attributions.join(" · "));
}
