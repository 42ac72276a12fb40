// The conversation menu, and the unread counts in it, above the list and in the tab's title.

import {
  GENERAL_LABELS,
  getConversationLabel,
  getPrimaryConversationId,
  isIncomingDirect,
  isRadioConversation,
  listOtherChannels,
  listOwnChannels,
} from "./conversations.js";
import { createBadge, createElement, getElement, renderList, renderText } from "./dom.js";
import { createLabelLookup } from "./radios.js";
import { updateTitle } from "./title.js";

const createOption = ({ key, label, count, hasDraft }) =>
  new Option(label + (count ? ` (${count})` : "") + (hasDraft ? " · draft" : ""), key);

function createUnreadButton({ key, label, count }) {
  const isDirect = isRadioConversation(key);
  const button = createElement(
    "button",
    { value: key, className: isDirect ? "direct" : "" },
    `${label} `,
    createBadge(count, isDirect ? "unread" : ""),
  );
  return createElement("li", {}, button);
}

export function renderConversations(entries, unreadEntries, radios, selectedId, draftIds) {
  const unreadCounts = new Map();
  for (const id of unreadEntries.map(getPrimaryConversationId)) {
    unreadCounts.set(id, (unreadCounts.get(id) ?? 0) + 1);
  }
  const getLabel = createLabelLookup(radios);
  const renderIds = (containerId, ids, createRow) =>
    renderList(
      getElement(containerId),
      ids.map((key) => ({
        key,
        label: getLabel(getConversationLabel(key)),
        count: unreadCounts.get(key),
        hasDraft: draftIds.includes(key),
      })),
      createRow,
    );
  const activeIds = new Set([...entries.map(getPrimaryConversationId), selectedId, ...draftIds]);
  renderIds("general-conversations", Object.keys(GENERAL_LABELS), createOption);
  renderIds("radio-conversations", [...activeIds].filter(isRadioConversation).sort(), createOption);
  renderIds("channel-conversations", listOwnChannels(radios), createOption);
  renderIds("crew-conversations", listOtherChannels(radios), createOption);
  const menu = getElement("conversation");
  if (menu.value !== selectedId) menu.value = selectedId;

  const unreadIds = [...unreadCounts.keys()];
  unreadIds.sort((a, b) => isRadioConversation(b) - isRadioConversation(a));
  renderIds("unread-conversations", unreadIds, createUnreadButton);
  getElement("unread-bar").hidden = !unreadIds.length;
}

export function renderUnreadTotal(unreadEntries, nodeName) {
  const count = unreadEntries.length;
  const directCount = unreadEntries.filter(isIncomingDirect).length;
  const prefix = directCount ? `(${count}, ${directCount} direct)` : `(${count})`;
  updateTitle({ unread: count ? prefix : "", name: `${nodeName} · cellmesh` });
  renderText("unread-count", count);
}
