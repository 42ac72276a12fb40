// What the page derives from the gateway's list of radios.

import { EVENT_KINDS } from "./events.js";
import { createMatcher } from "./search.js";

export const LOW_BATTERY_PERCENT = 25;

export const CONDITIONS = {
  alive: { label: "In contact", severity: "success" },
  overdue: { label: "Overdue", severity: "warning" },
  gone: { label: "Gone silent", severity: "danger" },
  shutDown: { label: "Shut down", severity: "" },
  revoked: { label: "Revoked", severity: "" },
  catchingUp: { label: "Catching up", severity: "" },
  unknown: { label: "Unknown", severity: "warning" },
};

// The colours differ in lightness too, for readers with a colour vision deficiency.
export const AGE_CLASSES = [
  { maxAgeS: 120, colour: "#0d8a7c", label: "under 2 min" },
  { maxAgeS: 300, colour: "#e9b800", label: "2–5 min" },
  { maxAgeS: 900, colour: "#e2620f", label: "5–15 min" },
  { maxAgeS: Infinity, colour: "#5b4a86", label: "older or unknown" },
];

/** `field` is "fixAgeS" or "heardAgeS". */
export function getAgeColour(radio, field) {
  const isMinimum = field === "fixAgeS" ? radio.is_fix_age_minimum : radio.is_heard_age_minimum;
  const ageS = isMinimum ? Infinity : (radio[field] ?? Infinity);
  return AGE_CLASSES.find(({ maxAgeS }) => ageS <= maxAgeS).colour;
}

const isLive = (snapshot) => snapshot.connection_error === null && snapshot.silence_s === null;

/** export.py gives the exports the same states. */
function getCondition(radio, isReachable, heardAgeS, overdueThresholdS) {
  const { state, has_shut_down, is_revoked } = radio;
  if (is_revoked) return "revoked";
  if (state === "gone") return has_shut_down ? "shutDown" : "gone";
  if (heardAgeS !== null && heardAgeS > overdueThresholdS) return "overdue";
  if (state !== "alive") return "catchingUp";
  return isReachable ? "alive" : "unknown";
}

/** An urgent message can arrive before the row with its sender's position. */
function applyMessagePosition(radio, alarms) {
  const alarm = alarms.findLast(({ kind, position }) => kind === "urgent_message" && position);
  if (!alarm || (radio.fix_at !== null && radio.fix_at >= (alarm.written_at ?? 0))) return radio;
  const { latitude, longitude } = alarm.position;
  if (latitude === radio.latitude && longitude === radio.longitude) return radio;
  // The message does not date its position, which is no older than the one before it.
  const undated =
    radio.fix_at === null
      ? { fix_at: alarm.seen_at, is_fix_age_minimum: true }
      : { is_fix_age_maximum: true };
  return { ...radio, latitude, longitude, ...undated };
}

/** If `overdueThresholdS` is 0, the thresholds follow the cycles that the gateway has measured. */
export function deriveRadios(snapshot, overdueThresholdS, allAlarms) {
  const getAge = (timestamp, offsetS) =>
    timestamp === null ? null : Math.max(0, snapshot.now - timestamp) * snapshot.speed + offsetS;
  return snapshot.radios.map((sighting) => {
    const alarms = allAlarms.filter(({ name }) => name === sighting.name);
    const radio = applyMessagePosition(sighting, alarms);
    const cadence = snapshot.health[radio.kind === "repeater" ? "repeaters" : "radios"];
    const thresholdS = overdueThresholdS || cadence.overdue_threshold_s;
    const heardAgeS = getAge(radio.heard_at, radio.heard_offset_s);
    const isBeyondOutage = heardAgeS > (snapshot.partial_outage?.max_silence_s ?? Infinity);
    const isReachable = isLive(snapshot) && !isBeyondOutage;
    const condition = getCondition(radio, isReachable, heardAgeS, thresholdS);
    // A repeater does not move, so its position needs no age.
    const isDated = radio.kind === "repeater" || !radio.is_fix_age_minimum;
    const names = new Set([radio.name, radio.roster_name, radio.display_name].filter(Boolean));
    return {
      ...radio,
      // Any radio can choose any display name, so the provisioned name is always shown.
      label: [...names].join(" · "),
      heardAgeS,
      fixAgeS: getAge(radio.fix_at, radio.fix_offset_s),
      condition,
      alarm: alarms.findLast(({ kind }) => kind === "emergency") ?? alarms.at(-1) ?? null,
      isLocal: radio.name === snapshot.node_name,
      isCurrent: condition === "alive" && radio.is_position_readable && isDated,
    };
  });
}

/** Return a function from the name of a radio or a channel to its label. */
export function createLabelLookup(radios) {
  const labels = new Map(radios.map(({ name, label }) => [name, label]));
  return (name) => labels.get(name) ?? name;
}

export function filterRadios(radios, query) {
  const isMatch = createMatcher(query);
  return radios.filter((radio) => {
    const { name, display_name, status, conflicting_status, kind, condition, channels } = radio;
    const numberedKind = `${kind} ${name.match(/\d+/) ?? ""}`; // "repeater 3" finds rpt-03.
    const states = [CONDITIONS[condition].label, radio.state === "gone" && "gone"];
    if (radio.alarm) states.push("alarm", EVENT_KINDS[radio.alarm.kind].label, radio.alarm.text);
    const texts = [name, radio.roster_name, display_name, status, conflicting_status, numberedKind];
    return isMatch([...texts, ...radio.earlier_roster_names, ...states, ...channels]);
  });
}

export const hasLowBattery = (radio) =>
  radio.battery_percent !== null && radio.battery_percent <= LOW_BATTERY_PERCENT;
