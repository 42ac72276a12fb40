// Which entries the user of this browser has read.

import { isAbandoned, isOutgoing } from "./conversations.js";
import { StoredValue } from "./stored-value.js";

const needsReading = (entry) => !isOutgoing(entry) || isAbandoned(entry);

export class ReadMarks {
  #readKeys;

  constructor(storageKey, handleChange) {
    this.#readKeys = new StoredValue(storageKey, [], handleChange);
  }

  filterUnread(entries) {
    const readKeys = new Set(this.#readKeys.value);
    return entries.filter((entry) => needsReading(entry) && !readKeys.has(entry.key));
  }

  /** Return whether any of `entries` was unread. */
  markRead(entries) {
    const keys = this.filterUnread(entries).map((entry) => entry.key);
    if (keys.length) this.#readKeys.value = [...this.#readKeys.value, ...keys];
    return keys.length > 0;
  }
}
