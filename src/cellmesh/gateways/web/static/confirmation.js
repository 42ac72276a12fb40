// Who has not confirmed a message, and where each of them was last seen.

import { createElement } from "./dom.js";
import { formatCoordinates, formatFixAge, formatHeardAge } from "./format.js";
import { CONDITIONS } from "./radios.js";

const MAX_EXPANDED_COUNT = 5; // A longer list starts collapsed.

function describeMissingRadio(name, radio) {
  if (!radio) return { name, label: name, details: "Not heard yet" };
  const texts = [
    radio.condition !== "alive" && CONDITIONS[radio.condition].label,
    radio.heardAgeS === null ? "Not heard yet" : `Heard ${formatHeardAge(radio)}`,
    radio.latitude === null
      ? "no position"
      : `at ${formatCoordinates(radio)}, fix ${formatFixAge(radio)}`,
  ];
  return { name, label: radio.label, details: texts.filter(Boolean).join(" · ") };
}

/** Return the model of the list, or null if it is collapsed. The longest silence is first. */
export function listMissingRadios({ missing }, radios, isExpanded) {
  if (!(isExpanded ?? missing.length <= MAX_EXPANDED_COUNT)) return null;
  const radiosByName = new Map(radios.map((radio) => [radio.name, radio]));
  const getHeardTime = (name) => radiosByName.get(name)?.heard_at ?? 0;
  return [...missing]
    .sort((a, b) => getHeardTime(a) - getHeardTime(b))
    .map((name) => describeMissingRadio(name, radiosByName.get(name)));
}

export function createMissingList({ confirmation, missingRadios }) {
  if (!confirmation?.missing.length) return null;
  const toggle = createElement(
    "button",
    { name: "missing", ariaExpanded: Boolean(missingRadios) },
    `${missingRadios ? "▾" : "▸"} ${confirmation.missing.length} missing`,
  );
  const rows = (missingRadios ?? []).map(({ name, label, details }) =>
    createElement(
      "button",
      { name: "radio", value: name, title: "Show on the map" },
      createElement("b", {}, label),
      createElement("small", {}, details),
    ),
  );
  return createElement("div", { className: "missing" }, toggle, createElement("div", {}, ...rows));
}
