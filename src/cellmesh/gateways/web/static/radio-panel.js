// The summary, the lists of radios and events, and the details of the selected radio.

import { createBadge, createElement, getElement, renderFields, renderList } from "./dom.js";
import { EVENT_KINDS, renderEvents } from "./events.js";
import { formatCoordinates, formatFixAge, formatHeardAge, formatTimestamp } from "./format.js";
import { renderPlaceList } from "./places.js";
import { CONDITIONS, LOW_BATTERY_PERCENT, hasLowBattery } from "./radios.js";
import { createMatcher } from "./search.js";

const ALARM_ORDER = ["emergency", "urgent_message", undefined];
const ROLL_CALL_ORDER = ["gone", "overdue", "catchingUp", "unknown", "shutDown", "revoked"];
const PERMANENT_SUMMARY_KEYS = new Set(["in contact", "overdue", "gone silent"]);
const collator = new Intl.Collator(undefined, { numeric: true });
const compareNames = (a, b) => collator.compare(a.name, b.name);
const isRepeater = (radio) => radio.kind === "repeater";
const describeHeard = (radio) =>
  radio.heardAgeS === null ? "Not heard yet" : `Heard ${formatHeardAge(radio)}`;
const describeFix = (radio) =>
  radio.latitude === null ? "no position" : `fix ${formatFixAge(radio)}`;

function describeConflict({ conflicting_status: status, conflicting_position: position }) {
  const texts = [
    status !== null && `status "${status}"`,
    position && `position ${formatCoordinates(position)}`,
  ];
  return texts.filter(Boolean).join(", ");
}

const isStatusCurrent = (radio) => radio.condition === "alive" && radio.is_status_readable;

function describeRadio(radio) {
  const status = radio.status && `${isStatusCurrent(radio) ? "" : "last status: "}${radio.status}`;
  const conflict = describeConflict(radio);
  const texts = [describeHeard(radio), describeFix(radio), status];
  return [...texts, conflict && `Conflicting, probably older: ${conflict}`]
    .filter(Boolean)
    .join(" · ");
}

function describeGoneReport({ is_last_write_missing, is_reader_isolated, has_shut_down }) {
  const texts = [
    is_last_write_missing && "Its last status or position has not arrived.",
    is_reader_isolated &&
      `Your radio hears no other, so this one may be running${has_shut_down ? " again" : ""}.`,
  ];
  return texts.filter(Boolean).join(" ");
}

const TABS = {
  rollCall: {
    includes: (radio) => radio.condition !== "alive" || radio.alarm !== null,
    compare: (a, b) =>
      ALARM_ORDER.indexOf(a.alarm?.kind) - ALARM_ORDER.indexOf(b.alarm?.kind) ||
      ROLL_CALL_ORDER.indexOf(a.condition) - ROLL_CALL_ORDER.indexOf(b.condition) ||
      b.is_last_write_missing - a.is_last_write_missing ||
      compareNames(a, b),
    describe: (radio) => [
      describeRadio(radio),
      radio.latitude === null
        ? "No position in this page's log"
        : `Last seen at ${formatCoordinates(radio)}`,
    ],
    emptyText: "Nobody is overdue or gone.",
  },
  radios: {
    includes: (radio) => !isRepeater(radio),
    compare: compareNames,
    describe: (radio) => [describeRadio(radio)],
    emptyText: "No radios.",
  },
  repeaters: {
    includes: isRepeater,
    compare: (a, b) =>
      (a.condition === "alive") - (b.condition === "alive") ||
      (a.battery_percent ?? -1) - (b.battery_percent ?? -1) ||
      compareNames(a, b),
    describe: (radio) => [
      describeHeard(radio) + (radio.temperature_c === null ? "" : ` · ${radio.temperature_c} °C`),
    ],
    emptyText: "No repeaters.",
  },
  places: { includes: () => false, emptyText: "No places yet." },
  events: { includes: () => false, emptyText: "No events yet." },
};

const describeAlarm = ({ kind, text }) => [EVENT_KINDS[kind].label, text].filter(Boolean).join(": ");

function createRadioRow(model) {
  const { key, label, alarm, lines, warning, condition, batteryPercent, isSelected } = model;
  const heading = createElement("span", { className: "row" }, createElement("b", {}, label));
  if (batteryPercent !== null) {
    const limits = { max: 100, low: LOW_BATTERY_PERCENT + 0.5, high: 50, optimum: 100 };
    heading.append(
      createElement("meter", { ...limits, value: batteryPercent }),
      `${batteryPercent}%`,
    );
  }
  if (condition !== "alive") {
    heading.append(createBadge(CONDITIONS[condition].label, CONDITIONS[condition].severity));
  }
  const details = lines.map((line) => createElement("small", {}, line));
  if (alarm) details.unshift(createElement("small", { className: "alarm" }, alarm));
  if (warning) details.push(createElement("small", { className: "warning" }, warning));
  const button = createElement(
    "button",
    { value: key, ariaCurrent: isSelected },
    heading,
    ...details,
  );
  return createElement("li", {}, button);
}

/** Return the number of rows. */
function renderRadios(matches, { tabName, selectedName }) {
  const tab = TABS[tabName];
  const models = matches
    .filter(tab.includes)
    .sort(tab.compare)
    .map((radio) => ({
      key: radio.name,
      label: radio.label,
      alarm: radio.alarm && describeAlarm(radio.alarm),
      lines: tab.describe(radio),
      warning: describeGoneReport(radio),
      condition: radio.condition,
      batteryPercent: tabName === "repeaters" ? radio.battery_percent : null,
      isSelected: radio.name === selectedName,
    }));
  renderList(getElement("radio-list"), models, createRadioRow);
  return models.length;
}

export function renderRadioList(radios, matches, { events, places }, state) {
  const { tabName, query } = state;
  for (const button of getElement("tabs").children) {
    button.ariaSelected = button.dataset.tab === tabName;
    const count = button.querySelector(".count");
    if (count) count.textContent = matches.filter(TABS[button.dataset.tab].includes).length;
  }
  const renderers = {
    events: () => renderEvents(events, radios, createMatcher(query)),
    places: () => renderPlaceList(places, state.selectedPlaceKey, createMatcher(query)),
  };
  getElement("event-overflow").hidden = true;
  const rowCount = renderers[tabName]?.() ?? renderRadios(matches, state);
  getElement("place-tools").hidden = tabName !== "places";
  getElement("health").hidden = tabName !== "repeaters" || Boolean(query);
  getElement("log-exports").hidden = tabName !== "events";
  getElement("overdue-setting").hidden = tabName !== "rollCall";
  const isIncomplete = tabName === "events" && events.omittedCount > 0;
  Object.assign(getElement("radio-list-empty"), {
    // No data is not "nobody".
    hidden: rowCount > 0 || isIncomplete || (!query && matches.length === 0),
    textContent: query ? "Nothing in this list matches the search." : TABS[tabName].emptyText,
  });
}

/** Return `tabName` if that tab lists any of `matches`, and otherwise a tab that does. */
export const findTabWithMatches = (matches, tabName) =>
  [tabName, "radios", "repeaters"].find((name) => matches.some(TABS[name].includes)) ?? tabName;

export function renderSummary(radios) {
  const models = Object.entries(CONDITIONS).map(([condition, { label, severity }]) => ({
    key: label.toLowerCase(),
    count: radios.filter((radio) => radio.condition === condition).length,
    severity,
    tabName: condition === "alive" ? "radios" : "rollCall",
  }));
  const lowCount = radios.filter((radio) => isRepeater(radio) && hasLowBattery(radio)).length;
  models.push({
    key: `${lowCount === 1 ? "repeater" : "repeaters"} low on battery`,
    count: lowCount,
    severity: "warning",
    tabName: "repeaters",
  });
  const shownModels = models.filter(({ key, count }) => count || PERMANENT_SUMMARY_KEYS.has(key));
  renderList(getElement("summary"), shownModels, ({ key, count, severity, tabName }) => {
    const properties = { className: count ? severity : "", value: tabName };
    const button = createElement("button", properties, createElement("b", {}, count), ` ${key}`);
    return createElement("li", {}, button);
  });
}

export function renderDetails(radio) {
  getElement("details").hidden = !radio;
  if (!radio) return;
  const describeTime = (ageText, timestamp) =>
    ageText + (timestamp === null ? "" : ` (${formatTimestamp(timestamp)})`);
  const hasPosition = radio.latitude !== null;
  const fields = {
    Alarm: radio.alarm && describeAlarm(radio.alarm),
    State: CONDITIONS[radio.condition].label,
    Warning: describeGoneReport(radio),
    [isStatusCurrent(radio) ? "Status" : "Last status"]: radio.status,
    "Probably older": describeConflict(radio),
    "Last heard": describeTime(formatHeardAge(radio), radio.heard_at),
    [radio.isCurrent ? "Position" : "Last seen at"]: hasPosition
      ? formatCoordinates(radio)
      : "unknown",
    Fix:
      hasPosition &&
      describeTime(formatFixAge(radio), radio.is_fix_age_maximum ? null : radio.fix_at),
    Battery:
      radio.battery_percent !== null && `${radio.battery_percent}% · ${radio.temperature_c} °C`,
    Kind: radio.kind,
    Channels: radio.channels.join(" "),
  };
  getElement("details-name").textContent = radio.label;
  getElement("details-message").hidden = radio.isLocal;
  renderFields(getElement("details-fields"), fields);
}
