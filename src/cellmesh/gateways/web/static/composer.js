// The form that sends a message, and its drafts, which survive a reload.

import { requestJson } from "./api.js";
import { listOtherChannels, listOwnChannels } from "./conversations.js";
import { getElement, renderList, renderText } from "./dom.js";
import { StoredValue } from "./stored-value.js";

const MAX_MESSAGE_SIZE_BYTES = 200;

// `crypto.randomUUID` is undefined on plain HTTP, except on loopback.
const createIdempotencyKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
const isSameRecipient = (a, b) => a.toLowerCase() === b.toLowerCase();
const matchesDraft = (draft) => (other) =>
  isSameRecipient(other.recipient, draft.recipient) && other.text === draft.text;
const readForm = () => ({
  recipient: getElement("recipient").value.trim(),
  text: getElement("text").value,
});

function removeDraft(storedDrafts, draft) {
  storedDrafts.value = storedDrafts.value.filter((other) => !matchesDraft(draft)(other));
}

export class Composer {
  #draft; // The form's { recipient, text }.
  #otherDrafts; // Those that a change of conversation replaced.
  #unconfirmedRequests; // The node may have stored these, so a retry needs the same key.
  #otherChannels = [];
  #isSending = false;
  #errorText = "";
  #handleSent;

  constructor(storagePrefix, handleSent) {
    this.#handleSent = handleSent;
    // There is no default recipient, so an answer never goes to a channel by omission.
    this.#draft = new StoredValue(`${storagePrefix}/draft`, { recipient: "", text: "" });
    this.#otherDrafts = new StoredValue(`${storagePrefix}/other-drafts`, []);
    this.#unconfirmedRequests = new StoredValue(`${storagePrefix}/unconfirmed`, []);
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
  }

  renderRecipients(radios) {
    this.#otherChannels = listOtherChannels(radios);
    const names = radios.filter((radio) => !radio.isLocal).map((radio) => radio.name);
    renderList(
      getElement("recipients"),
      [...listOwnChannels(radios), ...this.#otherChannels, ...names].map((key) => ({ key })),
      ({ key }) => new Option(key, key),
    );
    this.#renderForm();
  }

  /** Show the draft for `recipient`. Text that was written for another one stays with that one. */
  selectRecipient(recipient) {
    const current = readForm();
    current.recipient ||= recipient;
    const drafts = [...this.#otherDrafts.value, current].filter(({ text }) => text);
    const selected = drafts.findLast((draft) => isSameRecipient(draft.recipient, recipient));
    this.#otherDrafts.value = drafts.filter((draft) => draft !== selected);
    this.#fillForm({ recipient, text: selected?.text ?? "" });
  }

  /** The node has the message with this key, so an equal text from now on is a new message. */
  confirmRequest(key) {
    const request = this.#unconfirmedRequests.value.find((other) => other.idempotency_key === key);
    if (!request) return;
    if (matchesDraft(request)(readForm())) getElement("text").value = "";
    removeDraft(this.#otherDrafts, request);
    removeDraft(this.#unconfirmedRequests, request);
    this.#handleEdit();
  }

  #fillForm({ recipient, text }) {
    getElement("recipient").value = recipient;
    getElement("text").value = text;
    this.#handleEdit();
  }

  #handleEdit() {
    this.#draft.value = readForm();
    this.#errorText = "";
    this.#renderForm();
  }

  #renderForm() {
    const draft = readForm();
    const sizeBytes = new TextEncoder().encode(draft.text).length;
    const isTooLong = sizeBytes > MAX_MESSAGE_SIZE_BYTES;
    Object.assign(getElement("text-size"), {
      className: isTooLong ? "danger" : "",
      textContent: `${isTooLong ? "Too long: " : ""}${sizeBytes} of ${MAX_MESSAGE_SIZE_BYTES} bytes`,
    });
    getElement("text").readOnly = getElement("recipient").readOnly = this.#isSending;
    getElement("send").disabled = isTooLong || this.#isSending || !draft.text.trim();
    const isRetry = !this.#isSending && this.#unconfirmedRequests.value.some(matchesDraft(draft));
    const verb = isRetry ? "Retry" : "Send";
    renderText("send", draft.recipient ? `${verb} to ${draft.recipient}` : verb);
    const reason = this.#errorText && `: ${this.#errorText}`;
    renderText(
      "send-error",
      isRetry ? `Not confirmed${reason}. A retry never sends it twice.` : reason && `Not sent${reason}`,
    );
    const channel = this.#otherChannels.find((name) => isSameRecipient(name, draft.recipient));
    renderText(
      "recipient-warning",
      channel &&
        `Your radio is not on ${channel}, so you will not get the answers there. ` +
          "Ask for a direct reply.",
    );
  }

  async #sendMessage() {
    const draft = readForm();
    const earlierRequest = this.#unconfirmedRequests.value.find(matchesDraft(draft));
    const request = earlierRequest ?? { ...draft, idempotency_key: createIdempotencyKey() };
    if (!earlierRequest) {
      this.#unconfirmedRequests.value = [...this.#unconfirmedRequests.value, request];
    }
    this.#isSending = true;
    this.#handleEdit();
    try {
      const message = await requestJson("/api/messages", {
        method: "POST",
        headers: { "Content-Type": "application/json" },
        body: JSON.stringify(request),
      });
      this.confirmRequest(request.idempotency_key);
      this.#handleSent(message);
    } catch (error) {
      // Polling may have confirmed the request meanwhile.
      if (this.#unconfirmedRequests.value.includes(request)) {
        this.#errorText = error.status ? error.message : "the gateway does not respond";
      }
      // A refusal says nothing about an earlier attempt.
      if (error.status < 500 && !earlierRequest) removeDraft(this.#unconfirmedRequests, draft);
    }
    this.#isSending = false;
    this.#renderForm();
  }
}
