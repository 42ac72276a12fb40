// The categories of places, and the list of places.

import { createBadge, createElement, getElement, renderList, renderText } from "./dom.js";
import { formatCoordinates, formatTimestamp } from "./format.js";
import { wrapLongitude } from "./map-drawing.js";

export const CATEGORIES = {
  marker: { label: "Marker", colour: "#475569", symbol: "•" },
  drop_point: { label: "Drop point", colour: "#1d4ed8", symbol: "D" },
  hazard: { label: "Hazard", colour: "#a16207", symbol: "!" },
  perimeter: { label: "Fire perimeter", colour: "#c2410c", symbol: "F" },
  safety_zone: { label: "Safety zone", colour: "#15803d", symbol: "S" },
};

const MAX_ROW_COUNT = 500;

const collator = new Intl.Collator(undefined, { numeric: true });

/** The points may lie on both sides of longitude 180. */
export function computeCentre(points) {
  const getMean = (getValue) => points.reduce((sum, each) => sum + getValue(each), 0) / points.length;
  const origin = points[0]?.longitude;
  const offset = getMean(({ longitude }) => wrapLongitude(longitude - origin));
  return { latitude: getMean(({ latitude }) => latitude), longitude: wrapLongitude(origin + offset) };
}

/** Return the gateway's entries with their place's fields, a `key` and a `centre`, by name. */
export const derivePlaces = (entries) =>
  entries
    .map(({ place, ...entry }) => ({
      ...entry,
      ...place,
      key: `${entry.owner_address}/${place.place_id}`,
      centre: computeCentre(place.points),
    }))
    .sort((a, b) => collator.compare(a.name, b.name));

export const describeShape = ({ points, centre }) =>
  (points.length > 1 ? `${points.length} vertices around ` : "") + formatCoordinates(centre);

export const describeWriteTime = ({ written_at }) =>
  written_at === null ? "time unknown" : formatTimestamp(written_at);

function createPlaceRow({ key, name, category, note, details, isLastKnown, isSelected }) {
  const button = createElement(
    "button",
    { value: key, ariaCurrent: isSelected },
    createElement(
      "span",
      { className: "row" },
      createElement("b", { dir: "auto" }, name),
      createBadge(CATEGORIES[category].label),
    ),
    createElement("span", { dir: "auto", className: "text" }, note),
    createElement("small", {}, details),
    isLastKnown ? createElement("small", { className: "warning" }, "Last known") : null,
  );
  return createElement("li", {}, button);
}

/** Return the number of rows. */
export function renderPlaceList(places, selectedKey, isMatch) {
  const matches = places.filter(({ name, note, owner, category }) =>
    isMatch([name, note, owner, CATEGORIES[category].label]),
  );
  const models = matches.slice(0, MAX_ROW_COUNT).map((place) => ({
    key: place.key,
    name: place.name,
    category: place.category,
    note: place.note,
    details: [place.owner, describeWriteTime(place), describeShape(place)].join(" · "),
    isLastKnown: place.is_last_known,
    isSelected: place.key === selectedKey,
  }));
  const omittedCount = matches.length - models.length;
  renderText("place-overflow", omittedCount && `Search to find the other ${omittedCount}.`);
  renderList(getElement("radio-list"), models, createPlaceRow);
  return models.length;
}
