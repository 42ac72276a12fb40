// The message list: the selected conversation or search, its scroll position, and what is read.

import { requestJson } from "./api.js";
import { Composer } from "./composer.js";
import { listMissingRadios } from "./confirmation.js";
import { renderConversations, renderUnreadTotal } from "./conversation-list.js";
import { createEntryFilter, getConversationId, isUnfinished } from "./conversations.js";
import { addButtonListener, getElement, renderList, renderText } from "./dom.js";
import { createMessageRow } from "./message-row.js";
import { createLabelLookup } from "./radios.js";
import { ReadMarks } from "./read-marks.js";
import { createMatcher } from "./search.js";
import { StoredValue } from "./stored-value.js";

const PAGE_SIZE = 100;
const MAX_FETCHED_ENTRY_COUNT = 100; // So that a response beats its timeout on a slow link.
const END_TOLERANCE_PX = 40;
const MAX_KEY_SCROLL_DURATION_MS = 1000;

export class MessagePanel {
  #scroller = getElement("message-scroll");
  #list = getElement("message-list");
  #entries = new Map();
  #listedEntries = []; // Of the conversation or the search, in order of arrival.
  #rowCount = PAGE_SIZE;
  #isFollowingEnd = true;
  #radios = [];
  #getLabel = createLabelLookup([]);
  #mirrorId = "";
  #nextIndex = 0;
  #isComplete = false; // Whether the gateway has all the node's messages.
  #unverifiedKeys = new Set(); // Of entries that only an earlier gateway process has reported.
  #renderedDate = ""; // A row omits the date of a time on this day.
  #expansions = new Map(); // By key, whether the user has opened its list of missing radios.
  #hasMissingList = false; // The ages in one have to be updated.
  #nodeName;
  #conversationId;
  #readMarks;
  #composer;

  constructor(meshId, nodeName, showRadio) {
    const storagePrefix = `cellmesh/1/${meshId}/${nodeName}`;
    this.#nodeName = nodeName;
    this.#conversationId = new StoredValue(`${storagePrefix}/conversation`, "all");
    this.#readMarks = new ReadMarks(`${storagePrefix}/read`, () => this.#renderMessages());
    this.#composer = new Composer(storagePrefix, this.#conversationId.value, {
      handleChange: () => this.#renderMessages(),
      handleSend: () => {
        getElement("message-search").value = "";
        this.#showNewest();
      },
      openConversation: (id) => this.#openConversation(id),
    });

    this.#list.addEventListener("click", ({ target }) => {
      const entry = this.#entries.get(target.closest("li")?.dataset.key);
      if (!entry) return;
      const { name: buttonName, value, ariaExpanded } = target.closest("button") ?? {};
      this.#markRead([entry]);
      if (buttonName === "sender") showRadio(entry.sender);
      if (buttonName === "radio") showRadio(value);
      if (buttonName === "missing") {
        this.#expansions.set(entry.key, ariaExpanded !== "true");
        this.#renderMessages();
      }
      if (buttonName === "reply") this.composeMessage(entry.sender);
    });
    addButtonListener("unread-conversations", (button) => {
      this.#openConversation(button.value);
      this.#markVisibleRead();
    });
    // An arrow key selects each option on its way, so a selection marks nothing as read.
    getElement("conversation").addEventListener("change", ({ target }) =>
      this.#openConversation(target.value),
    );
    getElement("mark-read").addEventListener("click", () => this.#markRead(this.#listedEntries));
    getElement("message-search").addEventListener("input", () => this.#showNewest());
    getElement("show-newest").addEventListener("click", () => this.#showNewest());
    getElement("show-earlier").addEventListener("click", () => {
      this.#isFollowingEnd = false;
      this.#rowCount += PAGE_SIZE;
      this.#renderMessages();
    });
    // An open page is no evidence of a reader, so only the user's input marks a message as read.
    for (const type of ["wheel", "touchend"]) {
      this.#scroller.addEventListener(type, () => this.#markVisibleRead(), { passive: true });
    }
    this.#observeScrollInput();
    getElement("text").addEventListener("input", () => this.#markVisibleRead());
    this.#observeScrolling();
  }

  async fetchMessages() {
    let page;
    do {
      const query = new URLSearchParams({
        mirror_id: this.#mirrorId,
        start_index: this.#nextIndex,
        max_entry_count: MAX_FETCHED_ENTRY_COUNT,
      });
      page = await requestJson(`/api/messages?${query}`).catch(() => null);
      const isBehind = !page || page.has_more;
      renderText("message-warning", isBehind && "Loading messages: newer ones may be missing.");
      if (page) this.#mergePage(page);
    } while (page?.has_more);
  }

  #mergePage(page) {
    this.#composer.outbox.setDisk(page.inbox_id, page.boot_ids);
    if (page.mirror_id !== this.#mirrorId) this.#unverifiedKeys = new Set(this.#entries.keys());
    else if (!page.entries.length && page.is_complete === this.#isComplete) return;
    this.#mirrorId = page.mirror_id;
    this.#nextIndex = page.next_index;
    this.#isComplete = page.is_complete;
    const addedEntries = page.entries.filter((entry) => !this.#entries.has(entry.key));
    for (const entry of page.entries) {
      const { sort_key } = this.#entries.get(entry.key) ?? entry; // A row never moves.
      this.#entries.set(entry.key, { ...entry, sort_key });
      this.#unverifiedKeys.delete(entry.key);
      this.#composer.outbox.removeRequest(entry.idempotency_key);
    }
    if (page.is_complete) this.#markLostEntries(page.evicted_until);
    const addedCount = addedEntries.filter(this.#createListFilter()).length;
    if (addedCount && !this.#isFollowingEnd) {
      this.#rowCount += addedCount;
      getElement("show-newest").hidden = false;
    }
    this.#renderMessages();
  }

  renderRadios(radios) {
    const describeRadio = (radio) => radio && [radio.label, ...radio.channels].join("\n");
    const hasNewLabels = radios.some(
      (radio, index) => describeRadio(radio) !== describeRadio(this.#radios[index]),
    );
    this.#radios = radios;
    if (this.#hasMissingList) this.#renderMessages();
    if (!hasNewLabels && this.#renderedDate === new Date().toDateString()) return;
    this.#getLabel = createLabelLookup(radios);
    this.#composer.renderRecipients(radios);
    this.#renderMessages();
  }

  composeMessage(recipient) {
    this.#openConversation(getConversationId(recipient));
    this.#markVisibleRead();
    getElement("text").focus();
  }

  /** The node's disk was replaced while no gateway ran, so it lacks the unverified entries. */
  #markLostEntries(evictedUntil) {
    for (const key of this.#unverifiedKeys) {
      const entry = this.#entries.get(key);
      const isEvicted = entry.timestamp <= evictedUntil;
      if (isUnfinished(entry)) {
        this.#entries.set(key, { ...entry, state: isEvicted ? "evicted" : "lost" });
      } else if (!isEvicted && ["acknowledged", "delivered"].includes(entry.state)) {
        this.#entries.set(key, { ...entry, is_unlisted: true });
      }
    }
    this.#unverifiedKeys.clear();
  }

  /** Show the conversation's draft, and its list from the first unread entry. */
  #openConversation(id) {
    this.#conversationId.value = id;
    this.#composer.showDraft(id);
    getElement("message-search").value = "";
    this.#showNewest();
    const entries = this.#listedEntries;
    if (id === "all") return;
    const [firstUnread] = this.#readMarks.filterUnread(entries);
    if (!firstUnread) return;
    this.#rowCount = Math.max(PAGE_SIZE, entries.length - entries.indexOf(firstUnread));
    this.#renderMessages();
    [...this.#list.children].find((row) => row.dataset.key === firstUnread.key).scrollIntoView();
    this.#isFollowingEnd = this.#isScrolledToEnd();
  }

  #showNewest() {
    this.#rowCount = PAGE_SIZE;
    this.#isFollowingEnd = true;
    this.#renderMessages();
  }

  /** The keyboard and the scroll bar move the list after their events, and without a wheel's. */
  #observeScrollInput() {
    let inputDeadlineMs = 0;
    this.#scroller.addEventListener("keydown", () => {
      inputDeadlineMs = performance.now() + MAX_KEY_SCROLL_DURATION_MS;
    });
    this.#scroller.addEventListener("scrollend", () => {
      if (performance.now() < inputDeadlineMs) this.#markVisibleRead();
    });
    this.#scroller.addEventListener("keyup", ({ key }) => {
      if (/^(Arrow|Page|Home|End| )/.test(key)) this.#markVisibleRead();
    });
    this.#scroller.addEventListener("mouseup", ({ target }) => {
      if (target === this.#scroller) this.#markVisibleRead();
    });
  }

  #observeScrolling() {
    let previousTopPx = 0;
    this.#scroller.addEventListener("scroll", () => {
      if (this.#isScrolledToEnd()) {
        this.#isFollowingEnd = true;
        getElement("show-newest").hidden = true;
      } else if (this.#scroller.scrollTop < previousTopPx) {
        this.#isFollowingEnd = false;
      }
      previousTopPx = this.#scroller.scrollTop;
    });
    // A banner or an error makes the list shorter, which must not hide the newest message.
    new ResizeObserver(() => this.#followEnd()).observe(this.#scroller);
  }

  #isScrolledToEnd() {
    const { scrollHeight, scrollTop, clientHeight } = this.#scroller;
    return scrollHeight - scrollTop - clientHeight < END_TOLERANCE_PX;
  }

  #followEnd() {
    if (!this.#isFollowingEnd) return;
    getElement("show-newest").hidden = true;
    this.#scroller.scrollTop = this.#scroller.scrollHeight;
  }

  /** "All messages" is exempt: a direct message is easy to overlook among the others. */
  #markVisibleRead() {
    if (this.#conversationId.value === "all" || getElement("message-search").value) return;
    const bounds = this.#scroller.getBoundingClientRect();
    const rows = [...this.#list.children].filter((row) => {
      const { top, bottom } = row.querySelector("p").getBoundingClientRect();
      return top >= bounds.top && bottom <= bounds.bottom && bottom > top;
    });
    this.#markRead(rows.map((row) => this.#entries.get(row.dataset.key)));
  }

  #markRead(entries) {
    if (this.#readMarks.markRead(entries)) this.#renderMessages();
  }

  /** A search covers every conversation. */
  #createListFilter() {
    const query = getElement("message-search").value;
    if (!query) return createEntryFilter(this.#conversationId.value, this.#radios);
    const isMatch = createMatcher(query);
    const earlierNames = new Map(this.#radios.map((each) => [each.name, each.earlier_roster_names]));
    const listNames = (name) => [this.#getLabel(name), ...(earlierNames.get(name) ?? [])];
    return ({ sender, recipient, text }) =>
      isMatch([...listNames(sender), ...listNames(recipient), text]);
  }

  #listEntries() {
    return [...this.#entries.values()].sort((a, b) => a.sort_key - b.sort_key);
  }

  #renderMessages() {
    const entries = this.#listEntries();
    const unreadEntries = this.#readMarks.filterUnread(entries);
    const draftIds = this.#composer.listDraftIds();
    renderConversations(entries, unreadEntries, this.#radios, this.#conversationId.value, draftIds);
    renderUnreadTotal(unreadEntries, this.#nodeName);

    this.#listedEntries = entries.filter(this.#createListFilter());
    const listedUnreadEntries = new Set(this.#readMarks.filterUnread(this.#listedEntries));
    const today = (this.#renderedDate = new Date().toDateString());
    const models = this.#listedEntries.slice(-this.#rowCount).map((entry) => ({
      ...entry,
      today,
      isUnread: listedUnreadEntries.has(entry),
      senderLabel: this.#getLabel(entry.sender),
      recipientLabel: this.#getLabel(entry.recipient),
      missingRadios:
        entry.confirmation &&
        listMissingRadios(entry.confirmation, this.#radios, this.#expansions.get(entry.key)),
    }));
    this.#hasMissingList = models.some(({ missingRadios }) => missingRadios?.length);
    renderList(this.#list, models, createMessageRow);
    renderText("mark-read", listedUnreadEntries.size && `Mark ${listedUnreadEntries.size} read`);
    getElement("show-earlier").hidden = this.#listedEntries.length <= this.#rowCount;
    const isSearching = getElement("message-search").value;
    const emptyText = isSearching ? "No message matches the search." : "No messages yet.";
    const text = this.#isComplete ? emptyText : "Waiting for your radio, which may have messages.";
    renderText("message-list-empty", !models.length && text);
    this.#followEnd();
  }
}
