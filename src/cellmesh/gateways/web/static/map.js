// The map: which markers it shows, where it looks, and what the pointer selects.

import { MAX_ZOOM, loadBaseMap } from "./base-map.js";
import { CanvasLayer } from "./canvas-layer.js";
import { createElement, getElement, renderText } from "./dom.js";
import { formatFixAge, formatHeardAge } from "./format.js";
import * as L from "./leaflet.js";
import {
  PRIORITIES,
  drawGraticule,
  drawLabels,
  drawMarkers,
  wrapLongitude,
} from "./map-drawing.js";
import { drawPlaceLabels, drawPlaces } from "./place-drawing.js";
import { CATEGORIES } from "./places.js";
import { AGE_CLASSES } from "./radios.js";

const HIT_RADIUS_PX = 14;
const MAX_ALERT_COUNT = 15;
const SELECTION_ZOOM = 15;
const FIT_OPTIONS = { padding: [45, 45], maxZoom: 16, animate: false };

/** Use the longitude that is nearest to `origin`, so that a mesh may span the antimeridian. */
const locatePosition = ({ latitude, longitude }, origin) => [
  latitude,
  origin + wrapLongitude(longitude - origin),
];

const describeMarker = ({ radio, place }) =>
  radio
    ? `${radio.label}\nFix ${formatFixAge(radio)} · heard ${formatHeardAge(radio)}`
    : `${place.name}\n${CATEGORIES[place.category].label} · ${place.owner}`;

export class RadioMap {
  #map = L.map("map", {
    center: [0, 0],
    zoom: 2,
    minZoom: 2,
    maxZoom: MAX_ZOOM,
    zoomSnap: 0.25,
    inertia: false, // The map stays where it is released.
    preferCanvas: true,
    trackResize: false,
    zoomControl: false,
    attributionControl: false,
  });
  #layer = new CanvasLayer((context) => this.#drawMarkers(context));
  #markers = [];
  #places = [];
  #selectedName = null;
  #selectedPlaceKey = null;
  #isDrafting = false; // A click adds a point to the place in the form.
  #featureName = null; // Of the overlay under the pointer.
  #isFitting = true; // The view follows the matching radios until the user moves it.
  #isMovingView = false; // The page is the cause of the present `movestart` event.

  /** `handleClick` gets the `radio` or else the `place` under the pointer, and the `position`. */
  constructor(handleClick) {
    const map = this.#map;
    map.addLayer(this.#layer).addControl(L.control.scale({ position: "bottomright" }));
    loadBaseMap(map, (name) => (this.#featureName = name));
    new ResizeObserver(() => this.#updateView()).observe(map.getContainer());
    map.on("movestart", () => {
      if (this.#isMovingView) return;
      this.#isFitting = false;
      this.#renderTooltip(null);
    });
    map.on("mousemove", ({ containerPoint }) => this.#renderTooltip(containerPoint));
    map.on("mouseout", () => this.#renderTooltip(null));
    map.on("click", ({ containerPoint, latlng }) => {
      const marker = this.#findMarker(containerPoint);
      this.#renderTooltip(marker ? null : containerPoint); // A touch screen has no hover.
      const position = { latitude: latlng.lat, longitude: wrapLongitude(latlng.lng) };
      handleClick({ radio: marker?.radio, place: marker?.place, position });
    });
    getElement("zoom-in").addEventListener("click", () => map.zoomIn());
    getElement("zoom-out").addEventListener("click", () => map.zoomOut());
    getElement("zoom-fit").addEventListener("click", () => this.fitMatches());
    getElement("colour-field").addEventListener("change", () => this.#layer.scheduleDraw());
    for (const { colour, label } of AGE_CLASSES) {
      const swatch = createElement("i");
      swatch.style.background = colour;
      getElement("legend-colours").append(createElement("li", {}, swatch, label));
    }
  }

  renderRadios(radios, matches, selectedName) {
    const matchSet = new Set(matches);
    const countRadios = (condition) =>
      matches.filter((radio) => radio.condition === condition).length;
    const alertCounts = { gone: countRadios("gone"), overdue: countRadios("overdue") };
    const getPriority = (radio) => {
      if (radio.alarm) return PRIORITIES.alarm;
      if (radio.name === selectedName) return PRIORITIES.selected;
      if (!matchSet.has(radio)) return PRIORITIES.dimmed;
      if (radio.isLocal) return PRIORITIES.local;
      if (radio.condition in alertCounts) {
        // The labels of many alerts would hide the map.
        return alertCounts[radio.condition] <= MAX_ALERT_COUNT
          ? PRIORITIES.alert
          : PRIORITIES.landmark;
      }
      const isLandmark = radio.kind === "repeater" || matches.length < radios.length;
      return isLandmark ? PRIORITIES.landmark : PRIORITIES.normal;
    };
    this.#selectedName = selectedName;
    this.#markers = radios
      .filter((radio) => radio.latitude !== null)
      .map((radio) => ({
        radio,
        priority: getPriority(radio),
        isMatch: getPriority(radio) > PRIORITIES.dimmed,
        isFitted: matchSet.has(radio) || radio.name === selectedName,
      }))
      .sort((a, b) => a.priority - b.priority);
    this.#updateView();
  }

  /** `draft` stands for the published place with its `place_id`. */
  renderPlaces(places, selectedKey, draft) {
    const others = places.filter(({ place_id }) => place_id !== draft?.place_id);
    this.#places = draft?.points.length ? [...others, draft] : others;
    this.#selectedPlaceKey = draft?.key ?? selectedKey;
    this.#isDrafting = Boolean(draft);
    this.#isFitting &&= !draft; // The map must not move between two clicks.
    this.#map.doubleClickZoom[draft ? "disable" : "enable"]();
    this.#layer.scheduleDraw();
  }

  showPlace({ points }) {
    this.#isFitting = false;
    this.#updateView();
    const positions = points.map((point) => locatePosition(point, points[0].longitude));
    this.#map.fitBounds(positions, { ...FIT_OPTIONS, maxZoom: SELECTION_ZOOM });
  }

  fitMatches() {
    this.#isFitting = true;
    this.#updateView();
  }

  showRadio(radio) {
    if (radio.latitude === null) return;
    this.#isFitting = false;
    this.#updateView();
    const zoom = Math.max(this.#map.getZoom(), SELECTION_ZOOM);
    this.#map.setView([radio.latitude, radio.longitude], zoom, { animate: false });
  }

  #updateView() {
    const map = this.#map;
    if (!map.getContainer().clientHeight) return; // Another panel is shown.
    this.#isMovingView = true;
    map.invalidateSize({ animate: false });
    const radios = this.#markers.filter(({ isFitted }) => isFitted).map(({ radio }) => radio);
    if (this.#isFitting && radios.length) {
      const positions = radios.map((radio) => locatePosition(radio, radios[0].longitude));
      map.fitBounds(positions, FIT_OPTIONS);
    }
    this.#isMovingView = false;
    this.#layer.scheduleDraw();
  }

  /** Return the visible markers with their present `x` and `y`. */
  #projectMarkers() {
    const map = this.#map;
    const [origin, size] = [map.getCenter().lng, map.getSize()];
    for (const marker of this.#markers) {
      const { x, y } = map.latLngToContainerPoint(locatePosition(marker.radio, origin));
      Object.assign(marker, { x, y });
    }
    return this.#markers.filter(
      ({ x, y }) => x > -20 && x < size.x + 20 && y > -20 && y < size.y + 20,
    );
  }

  /** Return the shapes of the visible places, with the selected one last. */
  #projectPlaces() {
    const map = this.#map;
    const [origin, view] = [map.getCenter().lng, L.bounds([-40, -40], map.getSize().add([40, 40]))];
    const project = (position) => map.latLngToContainerPoint(locatePosition(position, origin));
    return this.#places
      .map((place) => ({
        place,
        ...project(place.centre),
        vertices: place.points.map(project),
        isSelected: place.key === this.#selectedPlaceKey,
        isMatch: true,
      }))
      .filter(({ vertices }) => view.intersects(L.bounds(vertices)))
      .sort((a, b) => a.isSelected - b.isSelected);
  }

  /** Return the nearest marker of a radio or a place. */
  #findMarker({ x, y }) {
    if (this.#isDrafting) return null;
    let [nearest, nearestDistancePx] = [null, HIT_RADIUS_PX];
    for (const marker of [...this.#projectPlaces(), ...this.#projectMarkers()]) {
      const distancePx = Math.hypot(marker.x - x, marker.y - y);
      if (marker.isMatch && distancePx <= nearestDistancePx)
        [nearest, nearestDistancePx] = [marker, distancePx];
    }
    return nearest;
  }

  /** Describe the radio or place at `point`, or else the overlay's feature. Null hides the tooltip. */
  #renderTooltip(point) {
    const marker = point && this.#findMarker(point);
    const text = marker ? describeMarker(marker) : point && this.#featureName;
    renderText("tooltip", text);
    this.#map.getContainer().style.cursor = marker ? "pointer" : this.#isDrafting ? "crosshair" : "";
    if (!text) return;
    const { x, y } = marker ?? point;
    Object.assign(getElement("tooltip").style, { left: `${x}px`, top: `${y}px` });
  }

  #drawMarkers(context) {
    const map = this.#map;
    const markers = this.#projectMarkers();
    const style = {
      colourField: getElement("colour-field").value,
      selectedName: this.#selectedName,
      zoom: map.getZoom(),
      width: map.getSize().x,
    };
    drawGraticule(context, map);
    const shapes = this.#projectPlaces();
    drawPlaces(context, shapes);
    drawMarkers(context, markers, style);
    drawPlaceLabels(context, shapes, drawLabels(context, markers, style));
  }
}
