// The messages that have left the form, and that the node has not confirmed. All tabs share them.

import { postJson, requestJson } from "./api.js";
import { createElement, getElement, renderList } from "./dom.js";
import { StoredValue, takeStoredValues } from "./stored-value.js";

const REPLACED_DISK_WARNING = "Your radio has lost its records, so a retry may send it twice.";

// `crypto.randomUUID` is undefined on plain HTTP, except on loopback.
// By this form, message_entry.py knows which urgent messages need no alarm.
const createIdempotencyKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
const normalizeSpaces = (text) => text.trim().replace(/\s+/g, " ");
const isSameMessage = (a, b) =>
  a.recipient.toLowerCase() === b.recipient.toLowerCase() &&
  normalizeSpaces(a.text) === normalizeSpaces(b.text) &&
  !a.urgent === !b.urgent &&
  !a.confirm === !b.confirm;

function createRow(request) {
  const { key, recipient, text, urgent, error, is_refused, isSending, mayRepeat, mayEdit } = request;
  const createButton = (name, label, disabled = false) =>
    createElement("button", { name, value: key, disabled }, label);
  const state = isSending ? "Sending" : is_refused ? "Not sent," : "Not confirmed,";
  const row = createElement(
    "li",
    { className: isSending ? "sending" : "" },
    createElement("b", {}, `${state} ${urgent ? "urgent, " : ""}to ${recipient || "no recipient"}`),
    createElement("p", { dir: "auto" }, text),
  );
  if (isSending) return row;
  const advice = is_refused
    ? !mayEdit && "To edit it, first send or clear the draft in its conversation."
    : mayRepeat
      ? REPLACED_DISK_WARNING
      : "A retry never sends it twice.";
  row.append(
    ...[error, advice].filter(Boolean).map((line) => createElement("small", {}, line)),
    is_refused ? createButton("edit", "Edit", !mayEdit) : createButton("retry", "Retry"),
    createButton("discard", "Discard"),
  );
  return row;
}

export class Outbox {
  #requests; // The node may have stored these, unless `is_refused`, so a retry needs the same key.
  #sendingKeys = new Set(); // In this tab.
  #lastAttempt = Promise.resolve(); // Attempts run one at a time, to keep the messages' order.
  #inboxId = ""; // Identifies the node's disk, which holds the idempotency keys.
  #bootIds = []; // Of that disk, oldest first. A rollback keeps `#inboxId`, but loses the newest.
  #hasDraft;

  constructor(storagePrefix, hasDraft) {
    this.#hasDraft = hasDraft;
    this.#requests = new StoredValue(`${storagePrefix}/unconfirmed`, [], () => this.renderRows());
    // Earlier releases stored drafts without a conversation.
    const drafts = ["draft", "other-drafts"].flatMap((name) =>
      takeStoredValues(`${storagePrefix}/${name}`).flat(),
    );
    for (const { recipient, text, request } of drafts) {
      const draft = { recipient, text };
      if (!text || this.#requests.value.some((other) => isSameMessage(other, draft))) continue;
      this.#addRequest(request ?? { ...draft, conversation_id: "all", is_refused: true });
    }
  }

  setDisk(inboxId, bootIds) {
    if (inboxId) this.#inboxId = inboxId;
    if (bootIds.length) this.#bootIds = bootIds;
    this.renderRows();
  }

  findRequest(key) {
    return this.#requests.value.find((request) => request.idempotency_key === key);
  }

  removeRequest(key) {
    if (!this.findRequest(key)) return;
    this.#requests.value = this.#requests.value.filter((other) => other.idempotency_key !== key);
    this.renderRows();
  }

  /** To type an unconfirmed message again is to retry it. */
  sendMessage(draft, conversationId) {
    this.#requests.value = this.#requests.value.filter(
      (other) => !(other.is_refused && isSameMessage(other, draft)),
    );
    const earlier = this.#requests.value.find(
      (other) => !this.#sendingKeys.has(other.idempotency_key) && isSameMessage(other, draft),
    );
    const fields = { ...draft, conversation_id: conversationId, inbox_id: this.#inboxId };
    const key = earlier?.idempotency_key ?? this.#addRequest(fields);
    return this.sendRequest(key, Boolean(earlier));
  }

  /** Resolve to whether the node has confirmed the message. */
  sendRequest(key, isRetry) {
    this.#sendingKeys.add(key);
    this.renderRows();
    return (this.#lastAttempt = this.#lastAttempt.then(() => this.#postRequest(key, isRetry)));
  }

  renderRows() {
    const models = this.#requests.value.map((request) => ({
      ...request,
      key: request.idempotency_key,
      isSending: this.#sendingKeys.has(request.idempotency_key),
      mayRepeat: this.#mayRepeat(request),
      mayEdit: !this.#hasDraft(request.conversation_id),
    }));
    renderList(getElement("unconfirmed-list"), models, createRow);
  }

  #addRequest(fields) {
    const request = { idempotency_key: createIdempotencyKey(), ...fields };
    this.#requests.value = [...this.#requests.value, request];
    return request.idempotency_key;
  }

  #updateRequest(request, fields) {
    this.#requests.value = this.#requests.value.map((other) =>
      other.idempotency_key === request.idempotency_key ? { ...other, ...fields } : other,
    );
    return { ...request, ...fields };
  }

  #mayRepeat({ inbox_id, boot_id }) {
    const isReplaced = inbox_id && this.#inboxId && inbox_id !== this.#inboxId;
    const isRolledBack = boot_id && this.#bootIds.length && !this.#bootIds.includes(boot_id);
    return Boolean(isReplaced || isRolledBack);
  }

  async #postRequest(key, isRetry) {
    let request = this.findRequest(key);
    try {
      if (!request) return false; // Another tab has sent or discarded it.
      // No attempt may reach a disk before the stored request names it, or a wipe goes unnoticed.
      if (!request.inbox_id) {
        const inbox_id = this.#inboxId || (await requestJson("/api/inbox-id"));
        request = this.#updateRequest(request, { inbox_id });
      }
      const boot_id = this.#bootIds.at(-1) ?? request.boot_id ?? "";
      if (!this.#mayRepeat(request)) request = this.#updateRequest(request, { boot_id });
      // The gateway refuses a retry if the disk was replaced and the page has not warned of it yet.
      const disk = isRetry ? { inbox_id: this.#inboxId || request.inbox_id, boot_id } : {};
      const { recipient, text, urgent, confirm } = request;
      const message = { recipient, text, urgent, confirm };
      await postJson("/api/messages", { ...message, idempotency_key: key, ...disk });
      this.removeRequest(key);
      return true;
    } catch (error) {
      this.#updateRequest(request, {
        is_refused: error.status < 500 && !isRetry, // A refusal says nothing of an earlier attempt.
        error: error.status ? error.message : "the gateway does not respond",
      });
      return false;
    } finally {
      this.#sendingKeys.delete(key);
      this.renderRows();
    }
  }
}
