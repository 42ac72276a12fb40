// The message list and the form that sends a message.

import { requestJson } from "./api.js";
import { createBadge, createElement, getElement, renderList } from "./dom.js";
import { formatTimestamp } from "./format.js";

const MAX_MESSAGE_SIZE_BYTES = 200;
const PAGE_SIZE = 100;
const ALL_FILTER = "All messages";
const DIRECT_FILTER = "Direct messages";

const isChannel = (recipient) => recipient.startsWith("#");

function createStateBadge({ state, recipient }) {
  switch (state) {
    case "pending":
      return createBadge("Pending: no other radio has it yet", "warning");
    case "acknowledged":
      return isChannel(recipient)
        ? createBadge("Acknowledged: another radio has it")
        : createBadge("Acknowledged, not delivered yet", "warning");
    case "delivered":
      return createBadge("✓ Delivered", "success");
    case "gap":
      return createBadge("Gap notice: ask the sender to repeat", "warning");
    default:
      return null;
  }
}

function createMessageRow(entry) {
  const isOutgoing = entry.state !== "received" && entry.state !== "gap";
  const isDirect = !isChannel(entry.recipient);
  const className =
    entry.state === "gap" ? "gap" : isOutgoing ? "outgoing" : isDirect ? "direct" : "";
  const heading = createElement(
    "div",
    { className: "row" },
    createElement(
      "button",
      { value: entry.sender, title: "Show on the map" },
      isOutgoing ? "You" : entry.sender,
    ),
    createElement("span", {}, `to ${isDirect && !isOutgoing ? "you" : entry.recipient}`),
    createElement("time", {}, formatTimestamp(entry.timestamp)),
  );
  const text = createElement("p", { dir: "auto" }, entry.text);
  return createElement("li", { className }, heading, text, createStateBadge(entry));
}

export class MessagePanel {
  #entries = new Map();
  #mirrorId = "";
  #nextIndex = 0;
  #visibleCount = PAGE_SIZE;
  #hasDefaultRecipient = false;
  #isSending = false;

  constructor(selectRadio) {
    getElement("message-list").addEventListener("click", ({ target }) => {
      if (target.matches("button")) selectRadio(target.value);
    });
    getElement("message-filter").addEventListener("change", () => this.#showNewest());
    getElement("show-newest").addEventListener("click", () => this.#showNewest());
    getElement("show-earlier").addEventListener("click", () => {
      this.#visibleCount += PAGE_SIZE;
      this.#renderMessages();
    });
    getElement("message-scroll").addEventListener("scroll", () => {
      if (this.#isScrolledToEnd()) getElement("show-newest").hidden = true;
    });
    getElement("text").addEventListener("input", () => this.#renderComposer());
    getElement("text").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      getElement("send").click();
    });
    getElement("composer").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#sendMessage();
    });
    this.#renderComposer();
  }

  async fetchMessages() {
    const query = new URLSearchParams({ mirror_id: this.#mirrorId, start_index: this.#nextIndex });
    // The request for the radios reports an unreachable gateway.
    const page = await requestJson(`/api/messages?${query}`).catch(() => null);
    if (!page) return;
    this.#mirrorId = page.mirror_id;
    this.#nextIndex = page.next_index;
    if (!page.entries.length) return;
    const previousCount = this.#entries.size;
    for (const entry of page.entries) this.#entries.set(entry.key, entry);
    if (this.#isScrolledToEnd()) {
      this.#showNewest();
    } else {
      const addedCount = this.#entries.size - previousCount;
      this.#visibleCount += addedCount;
      if (addedCount) getElement("show-newest").hidden = false;
      this.#renderMessages();
    }
  }

  renderRecipients(radios) {
    const channels = radios.find((radio) => radio.isLocal)?.channels ?? [];
    const renderOptions = (id, values) =>
      renderList(
        getElement(id),
        values.map((key) => ({ key })),
        ({ key }) => new Option(key, key),
      );
    const allChannels = new Set([...channels, ...radios.flatMap((radio) => radio.channels).sort()]);
    const names = radios.filter((radio) => !radio.isLocal).map((radio) => radio.name);
    renderOptions("recipients", [...allChannels, ...names]);
    renderOptions("message-filter", [ALL_FILTER, DIRECT_FILTER, ...channels]);
    if (!this.#hasDefaultRecipient && channels.length) {
      this.#hasDefaultRecipient = true;
      getElement("recipient").value ||= channels[0];
    }
  }

  composeMessage(recipient) {
    getElement("recipient").value = recipient;
    getElement("text").focus();
  }

  #isScrolledToEnd() {
    const { scrollHeight, scrollTop, clientHeight } = getElement("message-scroll");
    return scrollHeight - scrollTop - clientHeight < 40;
  }

  #showNewest() {
    this.#visibleCount = PAGE_SIZE;
    this.#renderMessages();
    getElement("show-newest").hidden = true;
    getElement("message-scroll").scrollTop = getElement("message-scroll").scrollHeight;
  }

  #renderMessages() {
    const filter = getElement("message-filter").value || ALL_FILTER;
    // A gap may cover any channel, so every filter shows it.
    const isShown = ({ recipient, state }) =>
      filter === ALL_FILTER ||
      state === "gap" ||
      (filter === DIRECT_FILTER ? !isChannel(recipient) : recipient === filter);
    const entries = [...this.#entries.values()]
      .filter(isShown)
      .sort((a, b) => a.timestamp - b.timestamp);
    renderList(getElement("message-list"), entries.slice(-this.#visibleCount), createMessageRow);
    getElement("show-earlier").hidden = entries.length <= this.#visibleCount;
    getElement("message-list-empty").hidden = entries.length > 0;
  }

  #renderComposer() {
    const sizeBytes = new TextEncoder().encode(getElement("text").value).length;
    const isTooLong = sizeBytes > MAX_MESSAGE_SIZE_BYTES;
    Object.assign(getElement("text-size"), {
      className: isTooLong ? "danger" : "",
      textContent: `${isTooLong ? "Too long: " : ""}${sizeBytes} of ${MAX_MESSAGE_SIZE_BYTES} bytes`,
    });
    getElement("text").readOnly = this.#isSending;
    getElement("send").disabled = isTooLong || this.#isSending || !getElement("text").value.trim();
  }

  async #sendMessage() {
    const body = {
      recipient: getElement("recipient").value.trim(),
      text: getElement("text").value,
    };
    const errorElement = getElement("send-error");
    errorElement.hidden = true;
    this.#isSending = true;
    this.#renderComposer();
    try {
      const headers = { "Content-Type": "application/json" };
      await requestJson("/api/messages", { method: "POST", headers, body: JSON.stringify(body) });
      getElement("text").value = "";
      getElement("message-filter").value = ALL_FILTER;
      this.#showNewest();
    } catch (error) {
      // Without a refusal, the node may have stored the message before the connection ended.
      errorElement.textContent =
        error.status < 500
          ? `Not sent: ${error.message}`
          : `Not confirmed: ${error.message}. Send it again unless it appears above.`;
      errorElement.hidden = false;
    }
    this.#isSending = false;
    this.#renderComposer();
  }
}
