// The wording of events and alarms, and the list of recent events.

import { createBadge, createElement, getElement, renderList } from "./dom.js";
import { formatTimestamp } from "./format.js";

export const EVENT_KINDS = {
  emergency: { label: "Emergency", severity: "alarm" },
  urgent_message: { label: "Urgent message", severity: "alarm" },
  emergency_cleared: { label: "Emergency cleared", severity: "success" },
  status: { label: "Status", severity: "" },
  gone: { label: "Gone silent", severity: "danger" },
  shut_down: { label: "Shut down", severity: "" },
  returned: { label: "Back in contact", severity: "success" },
  place: { label: "Place", severity: "" },
  place_deleted: { label: "Place deleted", severity: "" },
  message: { label: "Message", severity: "" },
};

export const describeEventTime = ({ written_at, seen_at }) =>
  written_at === null ? `seen ${formatTimestamp(seen_at)}` : formatTimestamp(written_at);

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

/** Return the number of rows. The newest is first. */
export function renderEvents(events, getLabel, isMatch) {
  const models = events
    .map((event) => ({
      key: event.key,
      kind: event.kind,
      name: event.name,
      label: getLabel(event.name),
      text: event.kind === "status" ? event.text || "(cleared)" : event.text,
      details: [
        describeEventTime(event),
        event.acknowledged_at && `acknowledged ${formatTimestamp(event.acknowledged_at)}`,
        event.dismissed_at && `dismissed ${formatTimestamp(event.dismissed_at)}`,
      ]
        .filter(Boolean)
        .join(" · "),
    }))
    .filter(({ kind, label, text }) => isMatch([EVENT_KINDS[kind].label, label, text]))
    .reverse();
  renderList(getElement("radio-list"), models, createEventRow);
  return models.length;
}
