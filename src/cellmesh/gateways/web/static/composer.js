// The form that sends a message, and its drafts, which survive a reload.

import { requestJson } from "./api.js";
import { listOtherChannels, listOwnChannels } from "./conversations.js";
import { addButtonListener, createElement, getElement, renderList, renderText } from "./dom.js";
import { StoredValue } from "./stored-value.js";

const MAX_MESSAGE_SIZE_BYTES = 200;
const REPLACED_DISK_WARNING = "Your radio has lost its records, so a retry may send it twice.";

// `crypto.randomUUID` is undefined on plain HTTP, except on loopback.
const createIdempotencyKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
const isSameRecipient = (a, b) => a.toLowerCase() === b.toLowerCase();
const normalizeSpaces = (text) => text.trim().replace(/\s+/g, " ");
const matchesDraft = (draft) => (other) =>
  isSameRecipient(other.recipient, draft.recipient) &&
  normalizeSpaces(other.text) === normalizeSpaces(draft.text);
const readForm = () => ({
  recipient: getElement("recipient").value.trim(),
  text: getElement("text").value,
});

function createUnconfirmedRow({ key, recipient, text, isDisabled, mayRepeat }) {
  const createButton = (name, label) =>
    createElement("button", { name, value: key, disabled: isDisabled }, label);
  return createElement(
    "li",
    {},
    createElement("b", {}, `Not confirmed, to ${recipient}`),
    createElement("p", { dir: "auto" }, text),
    mayRepeat ? createElement("p", {}, createElement("b", {}, REPLACED_DISK_WARNING)) : null,
    createButton("retry", "Retry"),
    createButton("discard", "Discard"),
  );
}

export class Composer {
  #draft; // The form's { recipient, text } in this tab, and its unconfirmed `request`, if any.
  #otherDrafts; // Those that a change of conversation replaced.
  #unconfirmedRequests; // The node may have stored these, so a retry needs the same key.
  #otherChannels = [];
  #recipients = [];
  #inboxId = ""; // Identifies the node's disk, which holds the idempotency keys.
  #bootIds = []; // Of that disk, oldest first. A rollback keeps `#inboxId`, but loses the newest.
  #isRecipientTyped = false; // For the next message, so it is not left from an earlier one.
  #isSending = false;
  #errorText = "";
  #isRefused = false; // Whether `#errorText` proves that the message was not stored.
  #handleSent;

  constructor(storagePrefix, handleSent) {
    this.#handleSent = handleSent;
    const renderForm = () => this.#renderForm();
    // There is no default recipient, so an answer never goes to a channel by omission.
    this.#draft = new StoredValue(`${storagePrefix}/draft`, { recipient: "", text: "" });
    this.#otherDrafts = new StoredValue(`${storagePrefix}/other-drafts`, [], renderForm);
    this.#unconfirmedRequests = new StoredValue(`${storagePrefix}/unconfirmed`, [], renderForm);
    addButtonListener("unconfirmed-list", ({ name, value: key }) => {
      const request = this.#findRequest(key);
      if (name === "retry") this.#sendRequest(request, true);
      else this.#discardRequest(request);
    });
    getElement("recipient").addEventListener("input", () => (this.#isRecipientTyped = true));
    getElement("composer").addEventListener("input", () => this.#handleEdit());
    getElement("text").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      getElement("send").click();
    });
    getElement("composer").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#sendMessage();
    });
    this.#fillForm(this.#draft.value);
    // Disabled until now, because the draft replaces any earlier input.
    getElement("recipient").disabled = getElement("text").disabled = false;
  }

  renderRecipients(radios) {
    this.#otherChannels = listOtherChannels(radios);
    const names = radios.filter((radio) => !radio.isLocal).map((radio) => radio.name);
    this.#recipients = [...listOwnChannels(radios), ...this.#otherChannels, ...names];
    renderList(
      getElement("recipients"),
      this.#recipients.map((key) => ({ key })),
      ({ key }) => new Option(key, key),
    );
    this.#renderForm();
  }

  /** Show the draft for `recipient`. Text that was written for another one stays with that one. */
  selectRecipient(recipient) {
    const current = readForm();
    const isKnown = this.#recipients.some((name) => isSameRecipient(name, current.recipient));
    if (current.text && !isKnown && !this.#draft.value.request) {
      if (!recipient) return; // No conversation would show this text again.
      current.recipient = recipient;
    }
    const drafts = [...this.#otherDrafts.value, current].filter(({ text }) => text);
    const selected = drafts.findLast((draft) => isSameRecipient(draft.recipient, recipient));
    this.#otherDrafts.value = drafts.filter((draft) => draft !== selected);
    this.#fillForm({ recipient, text: selected?.text ?? "" });
  }

  setInboxId(inboxId) {
    if (!inboxId || inboxId === this.#inboxId) return;
    this.#inboxId = inboxId;
    this.#renderForm();
  }

  setBootIds(bootIds) {
    if (!bootIds.length || bootIds.at(-1) === this.#bootIds.at(-1)) return;
    this.#bootIds = bootIds;
    this.#renderForm();
  }

  hasOtherDraft(recipient) {
    return this.#otherDrafts.value.some((draft) => isSameRecipient(draft.recipient, recipient));
  }

  /** Empty an unused form's recipient, unless it is `recipient` or was just typed. */
  clearOtherRecipient(recipient) {
    const draft = readForm();
    const hasFocus = (id) => document.activeElement === getElement(id);
    const isInUse =
      draft.text || (this.#isRecipientTyped && (hasFocus("recipient") || hasFocus("text")));
    if (isInUse || isSameRecipient(draft.recipient, recipient)) return;
    this.#fillForm({ recipient: "", text: "" });
  }

  /** The node has the message with this key, so an equal text from now on is a new message. */
  confirmRequest(key) {
    const request = this.#findRequest(key);
    if (!request) return;
    if (matchesDraft(request)(readForm())) getElement("text").value = "";
    this.#discardRequest(request);
  }

  /** Another tab removes a request from the shared list before this one has cleared its form. */
  #listRequests() {
    const own = this.#draft.value.request;
    const shared = this.#unconfirmedRequests.value;
    const current = shared.find((other) => other.idempotency_key === own?.idempotency_key) ?? own;
    return [current, ...shared].filter(Boolean);
  }

  #mayRepeat(request) {
    const isReplaced = request?.inbox_id && this.#inboxId && request.inbox_id !== this.#inboxId;
    const isRolledBack =
      request?.boot_id && this.#bootIds.length && !this.#bootIds.includes(request.boot_id);
    return Boolean(isReplaced || isRolledBack);
  }

  #findRequest(key) {
    return this.#listRequests().find((request) => request.idempotency_key === key);
  }

  #discardRequest(request) {
    this.#otherDrafts.value = this.#otherDrafts.value.filter((d) => !matchesDraft(request)(d));
    this.#removeRequest(request);
  }

  /** Its text remains a draft. */
  #removeRequest(request) {
    this.#unconfirmedRequests.value = this.#unconfirmedRequests.value.filter(
      (other) => other.idempotency_key !== request.idempotency_key,
    );
    if (matchesDraft(request)(this.#draft.value)) this.#draft.value = readForm();
    this.#handleEdit();
  }

  #fillForm({ recipient, text }) {
    this.#isRecipientTyped = false;
    getElement("recipient").value = recipient;
    getElement("text").value = text;
    this.#handleEdit();
  }

  #handleEdit() {
    this.#errorText = "";
    this.#renderForm();
  }

  #renderForm() {
    const draft = readForm();
    const request = this.#listRequests().find(matchesDraft(draft));
    if (JSON.stringify({ ...draft, request }) !== JSON.stringify(this.#draft.value)) {
      this.#draft.value = { ...draft, request };
    }
    const models = this.#unconfirmedRequests.value
      .filter((other) => !matchesDraft(draft)(other))
      .map((other) => ({
        ...other,
        key: other.idempotency_key,
        isDisabled: this.#isSending,
        mayRepeat: this.#mayRepeat(other),
      }));
    renderList(getElement("unconfirmed-list"), models, createUnconfirmedRow);
    const sizeBytes = new TextEncoder().encode(draft.text).length;
    const isTooLong = sizeBytes > MAX_MESSAGE_SIZE_BYTES;
    Object.assign(getElement("text-size"), {
      className: isTooLong ? "danger" : "",
      textContent: `${isTooLong ? "Too long: " : ""}${sizeBytes} of ${MAX_MESSAGE_SIZE_BYTES} bytes`,
    });
    getElement("text").readOnly = getElement("recipient").readOnly = this.#isSending;
    getElement("send").disabled = isTooLong || this.#isSending || !draft.text.trim();
    const isRetry = !this.#isSending && request;
    const verb = isRetry ? "Retry" : "Send";
    renderText("send", draft.recipient ? `${verb} to ${draft.recipient}` : verb);
    const reason = this.#errorText && `: ${this.#errorText}`;
    const isUnconfirmed = isRetry || (reason && !this.#isRefused);
    const advice = this.#mayRepeat(request) ? REPLACED_DISK_WARNING : "A retry never sends it twice.";
    renderText(
      "send-error",
      isUnconfirmed
        ? `Not confirmed${reason}.${isRetry ? ` ${advice}` : ""}`
        : reason && `Not sent${reason}`,
    );
    const channel = this.#otherChannels.find((name) => isSameRecipient(name, draft.recipient));
    renderText(
      "recipient-warning",
      channel &&
        `Your radio is not on ${channel}, so you will not get the answers there. ` +
          "Ask for a direct reply.",
    );
  }

  #sendMessage() {
    this.#isRecipientTyped = false;
    const earlierRequest = this.#draft.value.request;
    const request = earlierRequest ?? {
      ...readForm(),
      idempotency_key: createIdempotencyKey(),
      inbox_id: this.#inboxId,
    };
    if (!earlierRequest) {
      this.#unconfirmedRequests.value = [...this.#unconfirmedRequests.value, request];
    }
    this.#sendRequest(request, Boolean(earlierRequest));
  }

  /** No attempt may reach a disk before the stored request names it, or a wipe goes unnoticed. */
  async #addInboxId(request) {
    const inbox_id = this.#inboxId || (await requestJson("/api/inbox-id"));
    return this.#updateStoredRequest(request, { inbox_id });
  }

  #updateStoredRequest(request, fields) {
    const updateRequest = (other) =>
      other?.idempotency_key === request.idempotency_key ? { ...other, ...fields } : other;
    this.#unconfirmedRequests.value = this.#unconfirmedRequests.value.map(updateRequest);
    this.#draft.value = { ...this.#draft.value, request: updateRequest(this.#draft.value.request) };
    return updateRequest(request);
  }

  async #sendRequest(request, isRetry) {
    this.#isSending = true;
    this.#handleEdit();
    try {
      if (!request.inbox_id) request = await this.#addInboxId(request);
      const boot_id = this.#bootIds.at(-1) ?? request.boot_id ?? "";
      if (!this.#mayRepeat(request)) request = this.#updateStoredRequest(request, { boot_id });
      // The gateway refuses a retry if the disk was replaced and the page has not warned of it yet.
      const inbox_id = isRetry ? this.#inboxId || request.inbox_id : "";
      const message = await requestJson("/api/messages", {
        method: "POST",
        headers: { "Content-Type": "application/json" },
        body: JSON.stringify({ ...request, inbox_id, boot_id: isRetry ? boot_id : "" }),
      });
      this.confirmRequest(request.idempotency_key);
      this.#handleSent(message);
    } catch (error) {
      // Polling may have confirmed the request meanwhile.
      if (this.#findRequest(request.idempotency_key)) {
        // A refusal says nothing about an earlier attempt.
        this.#isRefused = error.status < 500 && !isRetry;
        if (this.#isRefused) this.#removeRequest(request);
        this.#errorText = error.status ? error.message : "the gateway does not respond";
      }
    }
    this.#isSending = false;
    this.#renderForm();
  }
}
