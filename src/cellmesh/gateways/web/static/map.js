// The map: which markers it shows, and how it reacts to the pointer and the keyboard.

import { createElement, getElement } from "./dom.js";
import { formatFixAge, formatHeardAge } from "./format.js";
import { PRIORITIES, drawGraticule, drawLabels, drawMarkers, drawScaleBar } from "./map-drawing.js";
import { AGE_CLASSES } from "./radios.js";
import { Viewport } from "./viewport.js";

const HIT_RADIUS_PX = 14;
const MAX_ALERT_COUNT = 15;
const CLICK_TOLERANCE_PX = 5;
const ZOOM_FACTOR = 1.6;
const SELECTION_METRES_PER_PIXEL = 4;
const PAN_KEYS = {
  ArrowLeft: [80, 0],
  ArrowRight: [-80, 0],
  ArrowUp: [0, 80],
  ArrowDown: [0, -80],
};
const ZOOM_KEYS = { "+": ZOOM_FACTOR, "=": ZOOM_FACTOR, "-": 1 / ZOOM_FACTOR };

export class RadioMap {
  #canvas = getElement("map");
  #viewport = new Viewport();
  #markers = [];
  #visibleMarkers = [];
  #selectedName = null;
  #isFitting = true; // The view follows the matching radios until the user moves it.
  #isDrawScheduled = false;
  #pointers = new Map();
  #dragDistancePx = 0;

  constructor(selectRadio) {
    const canvas = this.#canvas;
    new ResizeObserver(() => this.#scheduleDraw()).observe(canvas);
    canvas.addEventListener("pointerdown", (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.#pointers.set(event.pointerId, { x: event.offsetX, y: event.offsetY });
      this.#dragDistancePx = 0;
    });
    canvas.addEventListener("pointermove", (event) => this.#handlePointerMove(event));
    canvas.addEventListener("lostpointercapture", (event) =>
      this.#pointers.delete(event.pointerId),
    );
    canvas.addEventListener("pointerleave", () => this.#renderTooltip(null));
    canvas.addEventListener("click", ({ offsetX, offsetY }) => {
      if (this.#dragDistancePx > CLICK_TOLERANCE_PX) return;
      selectRadio(this.#findMarker(offsetX, offsetY)?.radio.name ?? null);
    });
    canvas.addEventListener("dblclick", ({ offsetX, offsetY }) =>
      this.#zoomBy(2, offsetX, offsetY),
    );
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.#zoomBy(Math.exp(-event.deltaY / 350), event.offsetX, event.offsetY);
    });
    canvas.addEventListener("keydown", (event) => {
      if (event.key in PAN_KEYS) this.#panBy(...PAN_KEYS[event.key]);
      else if (event.key in ZOOM_KEYS) this.#zoomBy(ZOOM_KEYS[event.key]);
      else return;
      event.preventDefault();
    });
    getElement("zoom-in").addEventListener("click", () => this.#zoomBy(ZOOM_FACTOR));
    getElement("zoom-out").addEventListener("click", () => this.#zoomBy(1 / ZOOM_FACTOR));
    getElement("zoom-fit").addEventListener("click", () => this.fitMatches());
    getElement("colour-field").addEventListener("change", () => this.#scheduleDraw());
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
      }))
      .sort((a, b) => a.priority - b.priority);
    this.#scheduleDraw();
  }

  fitMatches() {
    this.#isFitting = true;
    this.#scheduleDraw();
  }

  showRadio(radio) {
    if (radio.latitude === null) return;
    this.#viewport.centreOn(radio);
    this.#zoomBy(Math.max(1, this.#viewport.metresPerPixel / SELECTION_METRES_PER_PIXEL));
  }

  #panBy(deltaX, deltaY) {
    this.#viewport.panBy(deltaX, deltaY);
    this.#handleManualMove();
  }

  #zoomBy(factor, x, y) {
    this.#viewport.zoomBy(factor, x, y);
    this.#handleManualMove();
  }

  #handleManualMove() {
    this.#isFitting = false;
    this.#renderTooltip(null);
    this.#scheduleDraw();
  }

  #handlePointerMove({ pointerId, offsetX: x, offsetY: y }) {
    const previous = this.#pointers.get(pointerId);
    if (!previous) {
      this.#renderTooltip(this.#findMarker(x, y));
      return;
    }
    const other = [...this.#pointers.values()].find((pointer) => pointer !== previous);
    this.#pointers.set(pointerId, { x, y });
    this.#dragDistancePx += Math.hypot(x - previous.x, y - previous.y);
    if (other) {
      const getDistance = (point) => Math.max(1, Math.hypot(point.x - other.x, point.y - other.y));
      this.#zoomBy(getDistance({ x, y }) / getDistance(previous), other.x, other.y);
    } else {
      this.#panBy(x - previous.x, y - previous.y);
    }
  }

  #findMarker(x, y) {
    let [nearest, nearestDistancePx] = [null, HIT_RADIUS_PX];
    for (const marker of this.#visibleMarkers) {
      const distancePx = Math.hypot(marker.x - x, marker.y - y);
      if (marker.isMatch && distancePx <= nearestDistancePx)
        [nearest, nearestDistancePx] = [marker, distancePx];
    }
    return nearest;
  }

  #renderTooltip(marker) {
    const tooltip = getElement("tooltip");
    tooltip.hidden = !marker;
    this.#canvas.style.cursor = marker ? "pointer" : "";
    if (!marker) return;
    const { radio } = marker;
    const ages = `Fix ${formatFixAge(radio)} · heard ${formatHeardAge(radio)}`;
    tooltip.textContent = `${radio.label}\n${ages}`;
    Object.assign(tooltip.style, { left: `${marker.x}px`, top: `${marker.y}px` });
  }

  #scheduleDraw() {
    if (this.#isDrawScheduled) return;
    this.#isDrawScheduled = true;
    requestAnimationFrame(() => {
      this.#isDrawScheduled = false;
      this.#drawMap();
    });
  }

  #drawMap() {
    const [canvas, viewport] = [this.#canvas, this.#viewport];
    const [width, height] = [canvas.clientWidth, canvas.clientHeight];
    if (!width || !height) return; // Another panel is shown.
    Object.assign(viewport, { width, height });
    if (this.#isFitting) {
      viewport.fitPositions(
        this.#markers.filter(({ isMatch }) => isMatch).map(({ radio }) => radio),
      );
    }
    for (const marker of this.#markers)
      Object.assign(marker, viewport.projectPosition(marker.radio));
    this.#visibleMarkers = this.#markers.filter(
      ({ x, y }) => x > -20 && x < width + 20 && y > -20 && y < height + 20,
    );

    // Assigning the size clears the canvas and resets its transform.
    canvas.width = Math.round(width * devicePixelRatio);
    canvas.height = Math.round(height * devicePixelRatio);
    const context = canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    const style = {
      colourField: getElement("colour-field").value,
      selectedName: this.#selectedName,
      metresPerPixel: viewport.metresPerPixel,
      width,
    };
    drawGraticule(context, viewport);
    drawMarkers(context, this.#visibleMarkers, style);
    drawLabels(context, this.#visibleMarkers, style);
    drawScaleBar(context, viewport);
  }
}
