// Draws the graticule, the markers and their labels on a 2D canvas.

import { EVENT_KINDS } from "./events.js";
import { formatDuration } from "./format.js";
import { CONDITIONS, getAgeColour } from "./radios.js";

export const FONT = '11px system-ui, "Segoe UI", Roboto, "Noto Sans", sans-serif';
const TEXT_COLOUR = "#17232b";
const REPEATER_COLOUR = "#33505f";
const CONDITION_COLOURS = {
  gone: "#b42318",
  overdue: "#b45309",
  shutDown: "#5b6b75",
  revoked: "#5b6b75",
};
export const HALO_STYLE = { lineWidth: 3, lineJoin: "round", strokeStyle: "#f8f7f1" };
const ALARM_COLOUR = "#e00000";
const ALARM_RADIUS_PX = 15;
export const LABEL_HEIGHT_PX = 14;
const LABEL_OFFSET_PX = 12;
export const MAX_LABEL_CANDIDATE_COUNT = 250;
const MAX_OVERVIEW_ZOOM = 13.25;

// The drawing order of markers. A landmark is a repeater, a search result or one of many alerts.
export const PRIORITIES = {
  dimmed: 0,
  normal: 1,
  landmark: 2,
  alert: 3,
  local: 4,
  selected: 5,
  alarm: 6,
};

/** Return the largest of 1, 2 and 5 times a power of ten that does not exceed `maximum`. */
function getRoundStep(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * ([5, 2].find((factor) => factor * magnitude <= maximum) ?? 1);
}

export const wrapLongitude = (degrees) => degrees - 360 * Math.round(degrees / 360);

export function drawGraticule(context, map) {
  const [bounds, centre, size] = [map.getBounds(), map.getCenter(), map.getSize()];
  if (!size.x || !size.y) return;
  const listLines = (minimum, maximum, sizePx) => {
    const step = getRoundStep(((maximum - minimum) * 220) / sizePx);
    const digitCount = Math.max(0, -Math.floor(Math.log10(step)));
    return Array.from({ length: Math.ceil((maximum - minimum) / step) }, (_, index) => {
      const degrees = (Math.ceil(minimum / step) + index) * step;
      return { degrees, text: `${wrapLongitude(degrees).toFixed(digitCount)}°` };
    });
  };
  const drawLine = (rectangle, text, x, y) => {
    context.fillStyle = "rgb(60 60 30 / 12%)";
    context.fillRect(...rectangle);
    context.fillStyle = "#5f6055";
    context.strokeText(text, x, y);
    context.fillText(text, x, y);
  };
  Object.assign(context, { font: FONT, ...HALO_STYLE });
  for (const { degrees, text } of listLines(bounds.getWest(), bounds.getEast(), size.x)) {
    const { x } = map.latLngToContainerPoint([centre.lat, degrees]);
    drawLine([x, 0, 1, size.y], text, x + 4, 13);
  }
  for (const { degrees, text } of listLines(bounds.getSouth(), bounds.getNorth(), size.y)) {
    const { y } = map.latLngToContainerPoint([degrees, centre.lng]);
    drawLine([0, y, size.x, 1], y > 2 * LABEL_HEIGHT_PX ? text : "", 4, y - 4);
  }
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
export function drawMarkers(context, markers, { colourField, selectedName, zoom }) {
  const radius = zoom <= MAX_OVERVIEW_ZOOM ? 4.5 : 6;
  for (const { radio, x, y, isMatch } of markers) {
    // A repeater writes its position once per boot, so the age of its fix says nothing.
    const isFixed = radio.kind === "repeater" && colourField === "fixAgeS";
    const colour = isFixed ? REPEATER_COLOUR : getAgeColour(radio, colourField);
    const alertColour = CONDITION_COLOURS[radio.condition];
    context.globalAlpha = isMatch ? 1 : 0.15;
    if (radio.alarm) {
      traceShape(context, "handheld", x, y, ALARM_RADIUS_PX);
      Object.assign(context, { fillStyle: ALARM_COLOUR, strokeStyle: "#fff", lineWidth: 2 });
      context.fill();
      context.stroke();
    }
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
  if (radio.alarm) return `${radio.label} · ${EVENT_KINDS[radio.alarm.kind].label.toUpperCase()}`;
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
 * Return the labels' boxes.
 */
export function drawLabels(context, markers, { colourField, zoom, width }) {
  const boxes = [];
  const isOverview = zoom <= MAX_OVERVIEW_ZOOM;
  const minPriority = isOverview ? PRIORITIES.landmark : PRIORITIES.normal;
  const candidates = markers.filter(({ priority }) => priority >= minPriority);
  Object.assign(context, HALO_STYLE);
  for (const { radio, x, y, priority } of candidates.slice(-MAX_LABEL_CANDIDATE_COUNT).reverse()) {
    const text = getLabelText(radio, colourField);
    context.font = radio.alarm ? `bold ${FONT}` : FONT;
    const offsetPx = radio.alarm ? ALARM_RADIUS_PX + 4 : LABEL_OFFSET_PX;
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
    const freeSides = [x + offsetPx, x - offsetPx - widthPx].filter(isFree);
    const left =
      freeSides.find(isClearOfMarkers) ??
      (priority > PRIORITIES.landmark ? freeSides[0] : undefined);
    if (left === undefined) continue;
    boxes.push({ left: left - 4, right: left + widthPx + 4, y });
    context.fillStyle = radio.alarm ? ALARM_COLOUR : (CONDITION_COLOURS[radio.condition] ?? TEXT_COLOUR);
    context.strokeText(text, left, y + 4);
    context.fillText(text, left, y + 4);
  }
  return boxes;
}
