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

export class StoredValue {
  #key;
  #value;
  #storageNames;

  /**
   * With `handleChange`, all tabs share the value. Without it each tab has its own, and a new tab
   * starts with the one that was written last.
   */
  constructor(key, defaultValue, handleChange = null) {
    this.#key = key;
    this.#storageNames = handleChange ? ["localStorage"] : ["sessionStorage", "localStorage"];
    const values = this.#storageNames.map((name) => loadValue(name, key));
    this.#value = values.find((value) => value !== null) ?? defaultValue;
    if (!handleChange) storeValue("sessionStorage", key, this.#value);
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
    for (const name of this.#storageNames) storeValue(name, this.#key, value);
  }
}
