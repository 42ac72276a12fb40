// The wording of events and alarms, and the list of recent events.

import { createBadge, createElement, getElement, renderList, renderText } from "./dom.js";
import { formatTimestamp } from "./format.js";

const MAX_ROW_COUNT = 200;

export const EVENT_KINDS = {
  emergency: { label: "Emergency", severity: "alarm" },
  urgent_message: { label: "Urgent message", severity: "alarm" },
  emergency_cleared: { label: "Emergency cleared", severity: "success" },
  status: { label: "Status", severity: "" },
  gone: { label: "Gone silent", severity: "danger" },
  shut_down: { label: "Shut down", severity: "" },
  revoked: { label: "Revoked", severity: "" },
  roster: { label: "Roster change", severity: "" },
  returned: { label: "Back in contact", severity: "success" },
  place: { label: "Place", severity: "" },
  place_deleted: { label: "Place deleted", severity: "" },
  message: { label: "Message", severity: "" },
};

export const describeEventTime = ({ written_at, seen_at, next_call_id }) =>
  (written_at === null ? `seen ${formatTimestamp(seen_at)}` : formatTimestamp(written_at)) +
  (next_call_id ? ", late, after a later call of that radio" : "");

/** Return `entry` of the message list in the form of an event. */
export const convertMessage = ({ key, sender, recipient, text, timestamp, sent_at }) => ({
  key: `message/${key}`,
  kind: "message",
  name: sender,
  text: `to ${recipient}: ${text}`,
  seen_at: timestamp,
  written_at: sent_at,
});

function createEventRow({ kind, name, label, text, details }) {
  const badge = createBadge(EVENT_KINDS[kind].label, EVENT_KINDS[kind].severity);
  const button = createElement(
    "button",
    { value: name },
    createElement("span", { className: "row" }, createElement("b", {}, label), badge),
    createElement("span", { dir: "auto", className: "text" }, text),
    createElement("small", {}, details),
  );
  return createElement("li", {}, button);
}

/** Return the number of rows. The newest is first. `events` lacks `omittedCount` of the log's. */
export function renderEvents({ events, omittedCount }, radios, isMatch) {
  const radiosByName = new Map(radios.map((radio) => [radio.name, radio]));
  const models = [];
  let index = events.length;
  while (index > 0 && models.length < MAX_ROW_COUNT) {
    const event = events[--index];
    const { key, kind, name, acknowledged_at: acknowledgedAt, dismissed_at: dismissedAt } = event;
    const { label = name, isLocal, earlier_roster_names: names = [] } = radiosByName.get(name) ?? {};
    const text = kind === "status" ? event.text || "(cleared)" : event.text;
    if (!isMatch([EVENT_KINDS[kind].label, label, text, ...names])) continue;
    const details = [
      describeEventTime(event),
      event.is_reopened && `reopened ${formatTimestamp(event.seen_at)}`,
      acknowledgedAt &&
        `${isLocal ? "siren silenced" : "acknowledged"} ${formatTimestamp(acknowledgedAt)}`,
      dismissedAt && `dismissed ${formatTimestamp(dismissedAt)}`,
      event.ended_at && `ended ${formatTimestamp(event.ended_at)}`,
    ];
    models.push({ key, kind, name, label, text, details: details.filter(Boolean).join(" · ") });
  }
  const hiddenCount = index + omittedCount;
  renderText("event-overflow", hiddenCount && `Earlier events that are not listed: ${hiddenCount}`);
  renderList(getElement("radio-list"), models, createEventRow);
  return models.length;
}
