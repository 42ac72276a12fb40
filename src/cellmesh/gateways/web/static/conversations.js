// Which entries a conversation shows. Its ID is "#channel", "@radio" or a key of `GENERAL_LABELS`.

export const GENERAL_LABELS = {
  all: "All messages",
  direct: "Direct messages",
  notices: "Notices",
  orders: "Your orders",
};

export const isChannel = (name) => name.startsWith("#");
export const isRadioConversation = (id) => id.startsWith("@");
export const isInboxNotice = ({ state }) => state === "gap" || state === "reset";
export const isOutgoing = (entry) => entry.state !== "received" && !isInboxNotice(entry);
export const isIncomingDirect = (entry) => entry.state === "received" && !isChannel(entry.recipient);
export const isAbandoned = ({ state }) => state === "expired" || state === "lost";
export const isUnfinished = ({ state, recipient, confirmation }) =>
  state === "pending" || (state === "acknowledged" && (!isChannel(recipient) || !!confirmation));
const isNotice = (entry) => isInboxNotice(entry) || isAbandoned(entry);
const getPeerName = (entry) => (isOutgoing(entry) ? entry.recipient : entry.sender);

export const getConversationId = (recipient) => (isChannel(recipient) ? recipient : `@${recipient}`);
export const getRecipient = (id) => (id in GENERAL_LABELS ? null : id.replace(/^@/, ""));
export const getConversationLabel = (id) => getRecipient(id) ?? GENERAL_LABELS[id];

/** Return the one conversation under which `entry` is announced while it is unread. */
export function getPrimaryConversationId(entry) {
  if (isNotice(entry)) return "notices";
  return getConversationId(isChannel(entry.recipient) ? entry.recipient : getPeerName(entry));
}

export const listOwnChannels = (radios) => radios.find((radio) => radio.isLocal)?.channels ?? [];

export function listOtherChannels(radios) {
  const ownChannels = listOwnChannels(radios);
  const channels = new Set(radios.flatMap((radio) => radio.channels));
  return [...channels].filter((channel) => !ownChannels.includes(channel)).sort();
}

export function createEntryFilter(id, radios) {
  if (id === "all") return () => true;
  if (id === "notices") return isNotice;
  if (id === "orders") return (entry) => Boolean(entry.confirmation);
  if (id === "direct") return (entry) => !isChannel(entry.recipient);
  if (isRadioConversation(id)) {
    return (entry) => !isChannel(entry.recipient) && getPeerName(entry) === getRecipient(id);
  }
  if (listOwnChannels(radios).includes(id)) {
    return (entry) => entry.recipient === id || isInboxNotice(entry); // It may cover any channel.
  }
  // The node does not receive this channel, so its members answer directly or on another one.
  const memberNames = new Set(
    radios.filter((radio) => radio.channels.includes(id)).map((radio) => radio.name),
  );
  return (entry) => entry.recipient === id || memberNames.has(getPeerName(entry));
}
