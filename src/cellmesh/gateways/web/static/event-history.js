// All events of the log. They are fetched only while the user searches them.

import { requestJson } from "./api.js";

export class EventHistory {
  #events = new Map(); // By key, oldest first.
  #indexId = "";
  #nextIndex = 0;
  #revision = null; // Of the list of alarms, when this was last complete.
  #isFetching = false;
  #handleChange;

  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  /** Return those that are here, and fetch the others unless `revision` is known. */
  listEvents(revision) {
    if (revision !== this.#revision && !this.#isFetching) this.#fetchEvents(revision);
    return [...this.#events.values()];
  }

  /** After a failure, the next call of `listEvents` tries again. */
  async #fetchEvents(revision) {
    this.#isFetching = true;
    let page;
    do {
      const query = new URLSearchParams({ index_id: this.#indexId, start_index: this.#nextIndex });
      page = await requestJson(`/api/event-history?${query}`).catch(() => null);
      if (!page) break;
      if (page.index_id !== this.#indexId) this.#events.clear();
      [this.#indexId, this.#nextIndex] = [page.index_id, page.next_index];
      for (const event of page.events) this.#events.set(event.key, event);
    } while (page.has_more);
    this.#isFetching = false;
    if (!page) return;
    this.#revision = revision;
    this.#handleChange();
  }
}
