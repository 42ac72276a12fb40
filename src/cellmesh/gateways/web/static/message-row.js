// One message or notice in the list.

import { createMissingList } from "./confirmation.js";
import { isChannel, isInboxNotice, isIncomingDirect, isOutgoing } from "./conversations.js";
import { createBadge, createElement } from "./dom.js";
import { formatCoordinates, formatTimestamp } from "./format.js";

function createStateBadge({ state, recipient, delay_warning, is_unlisted, confirmation }) {
  if (is_unlisted) return createBadge(`Was ${state}, but a restore may have erased it`, "warning");
  switch (state) {
    case "pending":
      return createBadge("Pending: no other radio has it yet", "warning");
    case "acknowledged":
      if (confirmation) return null;
      return isChannel(recipient)
        ? createBadge("Acknowledged: another radio has it")
        : createBadge("Acknowledged, not delivered yet", "warning");
    case "delivered":
      return confirmation ? null : createBadge("✓ Delivered", "success");
    case "expired":
      if (confirmation) return createBadge("Expired: your radio has stopped trying", "danger");
      return createBadge("Expired: no receipt, and your radio has stopped trying", "danger");
    case "lost":
      return createBadge("Lost from your radio's disk: send it again if it matters", "danger");
    case "evicted":
      return createBadge("Outcome unknown: your radio no longer lists it", "warning");
    case "gap":
    case "reset":
      return createBadge("Ask the sender to repeat", "warning");
    default:
      return delay_warning && createBadge(delay_warning, "warning");
  }
}

function createConfirmationBadge({ confirmed_count, recipient_count, missing }) {
  const text = `Confirmed by ${confirmed_count} of ${recipient_count}`;
  return missing.length ? createBadge(text, "warning") : createBadge(`✓ ${text}`, "success");
}

function getClassName(entry) {
  if (isInboxNotice(entry)) return "notice";
  if (isOutgoing(entry)) return "outgoing";
  return isIncomingDirect(entry) ? "direct" : "";
}

export function createMessageRow(entry) {
  const arrival = `arrived ${formatTimestamp(entry.timestamp)}`;
  const isToLocalRadio = !isOutgoing(entry) && !isChannel(entry.recipient);
  const heading = createElement(
    "div",
    { className: "row" },
    createElement(
      "button",
      { name: "sender", title: "Show on the map" },
      isOutgoing(entry) ? "You" : entry.senderLabel,
    ),
    createElement("span", {}, `to ${isToLocalRadio ? "you" : entry.recipientLabel}`),
    createElement(
      "time",
      { title: isOutgoing(entry) ? "" : arrival },
      entry.sent_at === null ? arrival : `sent ${formatTimestamp(entry.sent_at)}`,
    ),
  );
  const row = createElement(
    "li",
    { className: getClassName(entry) + (entry.urgent ? " urgent" : "") },
    heading,
    createElement("p", { dir: "auto" }, entry.text),
    entry.position && createElement("small", {}, `Sent from ${formatCoordinates(entry.position)}`),
    entry.urgent ? createBadge("Urgent", "alarm") : null,
    entry.isUnread ? createBadge("Unread", "unread") : null,
    entry.confirmation && createConfirmationBadge(entry.confirmation),
    createStateBadge(entry),
    createMissingList(entry),
    isOutgoing(entry)
      ? null
      : createElement("button", { name: "reply", className: "reply" }, "Reply"),
  );
  row.dataset.key = entry.key;
  return row;
}
