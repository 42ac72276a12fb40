// Draws places on a 2D canvas.

import { FONT, HALO_STYLE, LABEL_HEIGHT_PX, MAX_LABEL_CANDIDATE_COUNT } from "./map-drawing.js";
import { CATEGORIES } from "./places.js";

const SYMBOL_RADIUS_PX = 10;
const VERTEX_RADIUS_PX = 3.5;
const SELECTION_COLOUR = "#2563eb";

function tracePolygon(context, vertices) {
  context.beginPath();
  for (const { x, y } of vertices) context.lineTo(x, y);
  context.closePath();
}

function traceDiamond(context, x, y, radius) {
  const corners = [
    { x, y: y - radius },
    { x: x + radius, y },
    { x, y: y + radius },
    { x: x - radius, y },
  ];
  tracePolygon(context, corners);
}

function drawOutline(context, { place, vertices, isSelected }) {
  const { colour } = CATEGORIES[place.category];
  Object.assign(context, { fillStyle: colour, strokeStyle: colour, lineWidth: isSelected ? 3 : 2 });
  tracePolygon(context, vertices);
  context.globalAlpha = 0.15;
  context.fill();
  context.globalAlpha = 1;
  context.setLineDash(place.is_last_known ? [6, 5] : []);
  context.stroke();
  context.setLineDash([]);
  for (const { x, y } of isSelected ? vertices : []) {
    context.beginPath();
    context.arc(x, y, VERTEX_RADIUS_PX, 0, 2 * Math.PI);
    context.fill();
  }
}

function drawSymbol(context, { place, x, y, isSelected }) {
  const { colour, symbol } = CATEGORIES[place.category];
  const [fillStyle, strokeStyle] = place.is_last_known ? ["#fff", colour] : [colour, "#fff"];
  Object.assign(context, { fillStyle, strokeStyle, lineWidth: 1.5 });
  traceDiamond(context, x, y, SYMBOL_RADIUS_PX);
  context.fill();
  context.stroke();
  context.fillStyle = strokeStyle;
  context.fillText(symbol, x, y + 4);
  if (!isSelected) return;
  Object.assign(context, { strokeStyle: SELECTION_COLOUR, lineWidth: 2.5 });
  traceDiamond(context, x, y, SYMBOL_RADIUS_PX + 5);
  context.stroke();
}

/** `shapes` are { place, x, y, vertices, isSelected }, in pixels. */
export function drawPlaces(context, shapes) {
  context.save();
  Object.assign(context, { font: `bold ${FONT}`, textAlign: "center", lineJoin: "round" });
  for (const shape of shapes) if (shape.vertices.length > 1) drawOutline(context, shape);
  for (const shape of shapes) drawSymbol(context, shape);
  context.restore();
}

/** Label each place under its symbol, unless that would cover one of the `boxes` of other labels. */
export function drawPlaceLabels(context, shapes, boxes) {
  context.save();
  Object.assign(context, { font: `bold ${FONT}`, ...HALO_STYLE });
  for (const { place, x, y: symbolY } of shapes.slice(-MAX_LABEL_CANDIDATE_COUNT).reverse()) {
    const widthPx = context.measureText(place.name).width;
    const [left, right, y] = [x - widthPx / 2, x + widthPx / 2, symbolY + 2 * SYMBOL_RADIUS_PX];
    const isCovered = (box) =>
      Math.abs(box.y - y) < LABEL_HEIGHT_PX && box.right > left && box.left < right;
    if (boxes.some(isCovered)) continue;
    boxes.push({ left, right, y });
    context.fillStyle = CATEGORIES[place.category].colour;
    context.strokeText(place.name, left, y + 4);
    context.fillText(place.name, left, y + 4);
  }
  context.restore();
}
