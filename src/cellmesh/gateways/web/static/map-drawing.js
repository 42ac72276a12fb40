// Draws the graticule, the scale bar, the markers and their labels on a 2D canvas.

import { formatDuration } from "./format.js";
import { CONDITIONS, getAgeColour } from "./radios.js";
import { wrapLongitude } from "./viewport.js";

const FONT = '11px system-ui, "Segoe UI", Roboto, "Noto Sans", sans-serif';
const TEXT_COLOUR = "#17232b";
const REPEATER_COLOUR = "#33505f";
const CONDITION_COLOURS = { gone: "#b42318", overdue: "#b45309", shutDown: "#5b6b75" };
const LABEL_HEIGHT_PX = 14;
const LABEL_OFFSET_PX = 12;
const MAX_LABEL_CANDIDATE_COUNT = 250;
const MIN_OVERVIEW_METRES_PER_PIXEL = 12;

// The drawing order of markers. A landmark is a repeater, a search result or one of many alerts.
export const PRIORITIES = { dimmed: 0, normal: 1, landmark: 2, alert: 3, local: 4, selected: 5 };

/** Return the largest of 1, 2 and 5 times a power of ten that does not exceed `maximum`. */
function getRoundStep(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * ([5, 2].find((factor) => factor * magnitude <= maximum) ?? 1);
}

export function drawGraticule(context, viewport) {
  const { width, height } = viewport;
  const listLines = (centre, pixelsPerDegree, sizePx) => {
    const step = getRoundStep(220 / pixelsPerDegree);
    const digitCount = Math.max(0, -Math.floor(Math.log10(step)));
    const firstIndex = Math.ceil((centre - sizePx / 2 / pixelsPerDegree) / step);
    return Array.from({ length: Math.ceil(sizePx / pixelsPerDegree / step) }, (_, index) => {
      const degrees = (firstIndex + index) * step;
      const text = `${wrapLongitude(degrees).toFixed(digitCount)}°`;
      return { offsetPx: Math.round((degrees - centre) * pixelsPerDegree), text };
    });
  };
  const meridians = listLines(viewport.longitude, viewport.pixelsPerLongitude, width);
  const parallels = listLines(viewport.latitude, viewport.pixelsPerLatitude, height);
  context.fillStyle = "#dddccf";
  for (const { offsetPx } of meridians)
    context.fillRect(Math.round(width / 2) + offsetPx, 0, 1, height);
  for (const { offsetPx } of parallels)
    context.fillRect(0, Math.round(height / 2) - offsetPx, width, 1);
  context.font = FONT;
  context.fillStyle = "#77786b";
  for (const { offsetPx, text } of meridians) context.fillText(text, width / 2 + offsetPx + 4, 13);
  for (const { offsetPx, text } of parallels) {
    const y = height / 2 - offsetPx - 4;
    if (y > 2 * LABEL_HEIGHT_PX) context.fillText(text, 4, y);
  }
}

export function drawScaleBar(context, { width, height, metresPerPixel }) {
  const lengthM = getRoundStep(120 * metresPerPixel);
  const lengthPx = lengthM / metresPerPixel;
  const [x, y] = [width - 16 - lengthPx, height - 18];
  context.fillStyle = TEXT_COLOUR;
  context.fillRect(x, y, lengthPx, 2);
  context.fillRect(x, y - 5, 2, 5);
  context.fillRect(x + lengthPx - 2, y - 5, 2, 5);
  context.fillText(lengthM < 1000 ? `${lengthM} m` : `${lengthM / 1000} km`, x + 6, y - 5);
  context.fillText("N ↑", width - 34, y - 22);
}

function traceShape(context, kind, x, y, radius) {
  context.beginPath();
  if (kind === "repeater") {
    context.moveTo(x, y - 1.6 * radius);
    context.lineTo(x + 1.45 * radius, y + radius);
    context.lineTo(x - 1.45 * radius, y + radius);
    context.closePath();
  } else if (kind === "vehicle") {
    context.rect(x - 0.9 * radius, y - 0.9 * radius, 1.8 * radius, 1.8 * radius);
  } else {
    context.arc(x, y, radius, 0, 2 * Math.PI);
  }
}

/** `markers` are { radio, x, y, isMatch, priority }, in ascending order of priority. */
export function drawMarkers(context, markers, { colourField, selectedName, metresPerPixel }) {
  const radius = metresPerPixel > MIN_OVERVIEW_METRES_PER_PIXEL ? 4.5 : 6;
  for (const { radio, x, y, isMatch } of markers) {
    // A repeater writes its position once per boot, so the age of its fix says nothing.
    const isFixed = radio.kind === "repeater" && colourField === "fixAgeS";
    const colour = isFixed ? REPEATER_COLOUR : getAgeColour(radio, colourField);
    const alertColour = CONDITION_COLOURS[radio.condition];
    context.globalAlpha = isMatch ? 1 : 0.15;
    traceShape(context, radio.kind, x, y, radius);
    context.fillStyle = radio.isCurrent ? colour : "#fff";
    context.strokeStyle = radio.isCurrent ? "#fff" : (alertColour ?? colour);
    context.lineWidth = radio.isCurrent ? 1 : 2;
    context.fill();
    context.stroke();
    const isSelected = radio.name === selectedName;
    if (isSelected || radio.isLocal) {
      traceShape(context, "handheld", x, y, radius + 5);
      context.strokeStyle = isSelected ? "#2563eb" : TEXT_COLOUR;
      context.lineWidth = isSelected ? 3 : 1.5;
      context.stroke();
    }
  }
  context.globalAlpha = 1;
}

function getLabelText(radio, colourField) {
  if (radio.isLocal) return `${radio.label} (you)`;
  if (radio.condition in CONDITION_COLOURS) {
    return `${radio.label} · ${CONDITIONS[radio.condition].label.toLowerCase()}`;
  }
  if (radio.kind === "repeater" || radio[colourField] === null) return radio.label;
  const isMinimum = colourField === "fixAgeS" ? radio.is_fix_age_minimum : radio.is_heard_age_minimum;
  return `${radio.label} · ${isMinimum ? "age unknown" : formatDuration(radio[colourField])}`;
}

/**
 * Label markers in descending order of priority, on their right or else on their left.
 * No label covers another, and only those above `PRIORITIES.landmark` may cover a marker.
 */
export function drawLabels(context, markers, { colourField, metresPerPixel, width }) {
  const boxes = [];
  const isOverview = metresPerPixel > MIN_OVERVIEW_METRES_PER_PIXEL;
  const minPriority = isOverview ? PRIORITIES.landmark : PRIORITIES.normal;
  const candidates = markers.filter(({ priority }) => priority >= minPriority);
  Object.assign(context, { font: FONT, lineWidth: 3, lineJoin: "round", strokeStyle: "#f8f7f1" });
  for (const { radio, x, y, priority } of candidates.slice(-MAX_LABEL_CANDIDATE_COUNT).reverse()) {
    const text = getLabelText(radio, colourField);
    const widthPx = context.measureText(text).width;
    const isFree = (left) =>
      left > 0 &&
      left + widthPx < width &&
      !boxes.some(
        (box) =>
          Math.abs(box.y - y) < LABEL_HEIGHT_PX && box.right > left && box.left < left + widthPx,
      );
    const isClearOfMarkers = (left) =>
      !markers.some(
        (marker) =>
          marker.isMatch &&
          Math.abs(marker.y - y) < 9 &&
          marker.x > left - 4 &&
          marker.x < left + widthPx + 4,
      );
    const freeSides = [x + LABEL_OFFSET_PX, x - LABEL_OFFSET_PX - widthPx].filter(isFree);
    const left =
      freeSides.find(isClearOfMarkers) ??
      (priority > PRIORITIES.landmark ? freeSides[0] : undefined);
    if (left === undefined) continue;
    boxes.push({ left: left - 4, right: left + widthPx + 4, y });
    context.fillStyle = CONDITION_COLOURS[radio.condition] ?? TEXT_COLOUR;
    context.strokeText(text, left, y + 4);
    context.fillText(text, left, y + 4);
  }
}
