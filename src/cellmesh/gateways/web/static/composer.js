// The message form. It shows the draft of the open conversation, and only the user changes that:
// no message, response or timer writes to the form.

import { getRecipient, listOtherChannels, listOwnChannels } from "./conversations.js";
import { addButtonListener, getElement, renderList, renderText } from "./dom.js";
import { Outbox } from "./outbox.js";
import { StoredValue } from "./stored-value.js";

const MAX_MESSAGE_SIZE_BYTES = 200;

const isSameRecipient = (a, b) => a.toLowerCase() === b.toLowerCase();
const readForm = () => ({
  recipient: getElement("recipient").value.trim(),
  text: getElement("text").value,
  urgent: getElement("urgent").checked,
  confirm: getElement("confirm").checked,
});

export class Composer {
  #conversationId;
  #drafts; // Values of `readForm` by conversation ID, for all tabs. Each has a text.
  #shownDraftJson; // The stored draft that the form last showed or wrote.
  #otherChannels = [];
  #radios = [];
  #handleChange;
  outbox;

  /** `handleChange` is called when the set of conversations with a draft may have changed. */
  constructor(storagePrefix, conversationId, { handleChange, handleSend, openConversation }) {
    this.#handleChange = handleChange;
    this.#drafts = new StoredValue(`${storagePrefix}/drafts`, {}, () => {
      if (this.#getDraftJson() !== this.#shownDraftJson) this.showDraft(this.#conversationId);
      this.outbox.renderRows();
      handleChange();
    });
    this.outbox = new Outbox(storagePrefix, (id) => id in this.#drafts.value);
    addButtonListener("unconfirmed-list", ({ name, value: key }) => {
      if (name === "retry") return this.outbox.sendRequest(key, true);
      if (name === "edit") {
        const { conversation_id, recipient, text, urgent, confirm } = this.outbox.findRequest(key);
        const draft = { recipient, text, urgent, confirm };
        this.#drafts.value = { ...this.#drafts.value, [conversation_id]: draft };
        openConversation(conversation_id);
        this.showDraft(conversation_id);
        getElement("text").focus();
      }
      this.outbox.removeRequest(key);
    });
    getElement("composer").addEventListener("input", () => this.#storeDraft());
    getElement("text").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      getElement("send").click();
    });
    getElement("composer").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#sendDraft();
      handleSend();
    });
    this.showDraft(conversationId);
    this.outbox.renderRows();
    // Disabled until now, because the draft replaces any earlier input.
    for (const id of ["recipient", "text", "urgent", "confirm"]) getElement(id).disabled = false;
  }

  renderRecipients(radios) {
    this.#otherChannels = listOtherChannels(radios);
    this.#radios = radios.filter((radio) => !radio.isLocal);
    const channels = [...listOwnChannels(radios), ...this.#otherChannels];
    // The browser matches the typed text against an option's label too, and inserts its value.
    renderList(
      getElement("recipients"),
      [
        ...channels.map((key) => ({ key, label: key })),
        ...this.#radios.map(({ name, label }) => ({ key: name, label })),
      ],
      ({ key, label }) => new Option(label, key),
    );
    this.#renderForm();
  }

  listDraftIds() {
    return Object.keys(this.#drafts.value);
  }

  showDraft(conversationId) {
    this.#conversationId = conversationId;
    this.#shownDraftJson = this.#getDraftJson();
    this.#fillForm(this.#drafts.value[conversationId]);
    renderText("send-result", "");
    this.#renderForm();
  }

  #getDraftJson() {
    return JSON.stringify(this.#drafts.value[this.#conversationId]);
  }

  /** A list of several conversations has no default recipient. */
  #fillForm(draft) {
    getElement("recipient").value = draft?.recipient ?? getRecipient(this.#conversationId) ?? "";
    getElement("text").value = draft?.text ?? "";
    for (const flag of ["urgent", "confirm"]) getElement(flag).checked = Boolean(draft?.[flag]);
  }

  #storeDraft() {
    const draft = readForm();
    const { [this.#conversationId]: previous, ...others } = this.#drafts.value;
    this.#drafts.value = draft.text ? { ...others, [this.#conversationId]: draft } : others;
    this.#shownDraftJson = this.#getDraftJson();
    renderText("send-result", "");
    this.#renderForm();
    if (Boolean(previous) === Boolean(draft.text)) return;
    this.outbox.renderRows();
    this.#handleChange();
  }

  /** The form is free for the next message at once, so the response never has to change it. */
  async #sendDraft() {
    const [draft, conversationId] = [readForm(), this.#conversationId];
    const attempt = this.outbox.sendMessage(draft, conversationId);
    const isListed = conversationId === "all" || !this.#isReaddressed(draft.recipient);
    // The next message may be for the same recipient or for the conversation, so the user decides.
    this.#fillForm(this.#isReaddressed(draft.recipient) ? { recipient: "" } : null);
    this.#storeDraft();
    if ((await attempt) && !isListed && conversationId === this.#conversationId) {
      renderText("send-result", `Your radio has the message to ${draft.recipient}.`);
    }
  }

  #isReaddressed(recipient) {
    return !isSameRecipient(recipient, getRecipient(this.#conversationId) ?? "");
  }

  #renderForm() {
    const { recipient, text, urgent } = readForm();
    const sizeBytes = new TextEncoder().encode(text).length;
    const isTooLong = sizeBytes > MAX_MESSAGE_SIZE_BYTES;
    Object.assign(getElement("text-size"), {
      className: isTooLong ? "danger" : "",
      textContent: `${isTooLong ? "Too long: " : ""}${sizeBytes} of ${MAX_MESSAGE_SIZE_BYTES} bytes`,
    });
    getElement("send").disabled = isTooLong || !text.trim();
    const radio = this.#radios.find(({ name, roster_name }) =>
      [name, roster_name ?? name].some((each) => isSameRecipient(each, recipient)),
    );
    const action = urgent ? "Send urgent" : "Send";
    renderText("send", recipient ? `${action} to ${radio?.label ?? recipient}` : action);
    getElement("send").classList.toggle("urgent", urgent);
    // Any radio can choose any display name, so one never selects the recipient by itself.
    const namesakes = this.#radios
      .filter(({ display_name }) => display_name && isSameRecipient(display_name, recipient))
      .map(({ name }) => name);
    const defaultRecipient = getRecipient(this.#conversationId);
    const channel = this.#otherChannels.find((name) => isSameRecipient(name, recipient));
    const warnings = [
      !radio &&
        namesakes.length &&
        `That is a display name. Address the radio as ${namesakes.join(" or ")}.`,
      recipient &&
        defaultRecipient &&
        this.#isReaddressed(recipient) &&
        `This message goes to ${recipient}, not to ${defaultRecipient}.`,
      channel &&
        `Your radio is not on ${channel}, so you will not get the answers there. ` +
          "Ask for a direct reply.",
    ];
    renderText("recipient-warning", warnings.filter(Boolean).join(" "));
  }
}
