// JSON values in the browser's storage. If it denies storage, they last until the page closes.

function loadValue(storageName, key) {
  try {
    return JSON.parse(window[storageName].getItem(key));
  } catch {
    return null;
  }
}

function storeValue(storageName, key, value) {
  try {
    window[storageName].setItem(key, JSON.stringify(value));
  } catch (error) {
    console.warn(`Cannot store key=${key}`, error);
  }
}

const tabValues = new Map(); // This tab's own values, by key.

export class StoredValue {
  #key;
  #value;

  /**
   * With `handleChange`, all tabs share the value. Without it each tab has its own, and a new tab
   * starts with all the values of the tab that wrote last, since they depend on one another.
   */
  constructor(key, defaultValue, handleChange = null) {
    this.#key = key;
    const storageNames = handleChange ? ["localStorage"] : ["sessionStorage", "localStorage"];
    const values = storageNames.map((name) => loadValue(name, key));
    this.#value = values.find((value) => value !== null) ?? defaultValue;
    if (!handleChange) this.#storeTabValue();
    addEventListener("storage", (event) => {
      if (!handleChange || event.key !== key) return;
      this.#value = loadValue("localStorage", key) ?? defaultValue;
      handleChange();
    });
  }

  get value() {
    return this.#value;
  }

  set value(value) {
    this.#value = value;
    if (tabValues.has(this.#key)) {
      this.#storeTabValue();
      for (const entry of tabValues) storeValue("localStorage", ...entry);
    } else {
      storeValue("localStorage", this.#key, value);
    }
  }

  #storeTabValue() {
    tabValues.set(this.#key, this.#value);
    storeValue("sessionStorage", this.#key, this.#value);
  }
}
