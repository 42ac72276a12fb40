// A Leaflet layer that covers the view with one canvas. One pass draws all the markers, and can
// keep their labels apart.

import * as L from "./leaflet.js";

const MAX_DRIFT_PX = 24; // The canvas moves with a dragged map, and is drawn again after this.

export class CanvasLayer extends L.Layer {
  #canvas = L.DomUtil.create("canvas", "marker-canvas leaflet-zoom-animated");
  #map;
  #drawContents;
  #corner = null; // The position that was at the top left when the canvas was drawn, and the zoom.
  #isDrawScheduled = false;
  #isZooming = false;

  /** `drawContents` gets a cleared context, in CSS pixels of the map's container. */
  constructor(drawContents) {
    super();
    this.#drawContents = drawContents;
  }

  onAdd(map) {
    this.#map = map;
    map.getPane("markerPane").append(this.#canvas);
    map.on("moveend zoom resize viewreset", () => this.scheduleDraw());
    map.on("move", () => {
      const driftPx = this.#corner && map.latLngToContainerPoint(this.#corner.position);
      if (driftPx?.distanceTo([0, 0]) > MAX_DRIFT_PX) this.scheduleDraw();
    });
    map.on("zoomanim", (event) => this.#animateZoom(event));
    map.on("zoomend", () => {
      this.#isZooming = false;
      this.scheduleDraw();
    });
  }

  scheduleDraw() {
    if (this.#isDrawScheduled) return;
    this.#isDrawScheduled = true;
    requestAnimationFrame(() => {
      this.#isDrawScheduled = false;
      if (!this.#isZooming) this.#drawCanvas();
    });
  }

  /** Scale the last drawing together with the tiles, until the zoom ends. */
  #animateZoom({ center, zoom }) {
    if (!this.#corner) return;
    this.#isZooming = true;
    const map = this.#map;
    const cornerPx = map
      .project(this.#corner.position, zoom)
      .subtract(map.project(center, zoom))
      .add(map.getSize().divideBy(2));
    const scale = map.getZoomScale(zoom, this.#corner.zoom);
    L.DomUtil.setTransform(this.#canvas, map.containerPointToLayerPoint(cornerPx), scale);
  }

  #drawCanvas() {
    const [canvas, map] = [this.#canvas, this.#map];
    const { x: width, y: height } = map.getSize();
    this.#corner = { position: map.containerPointToLatLng([0, 0]), zoom: map.getZoom() };
    L.DomUtil.setPosition(canvas, map.containerPointToLayerPoint([0, 0]));
    const size = [width, height].map((lengthPx) => Math.round(lengthPx * devicePixelRatio));
    if (canvas.width !== size[0] || canvas.height !== size[1]) [canvas.width, canvas.height] = size;
    Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
    const context = canvas.getContext("2d");
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    context.clearRect(0, 0, width, height);
    this.#drawContents(context);
  }
}
