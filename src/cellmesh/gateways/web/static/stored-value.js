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

/** Remove `key` from both storages, and return the values that it had. */
export function takeStoredValues(key) {
  return ["sessionStorage", "localStorage"].flatMap((storageName) => {
    const value = loadValue(storageName, key);
    if (value === null) return [];
    window[storageName].removeItem(key);
    return [value];
  });
}

export class StoredValue {
  #key;
  #value;
  #isShared;

  /**
   * With `handleChange`, all tabs share the value. Without it each tab has its own, and a new tab
   * starts with the value of the tab that wrote last.
   */
  constructor(key, defaultValue, handleChange = null) {
    this.#key = key;
    this.#isShared = Boolean(handleChange);
    const storageNames = handleChange ? ["localStorage"] : ["sessionStorage", "localStorage"];
    const values = storageNames.map((name) => loadValue(name, key));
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
    if (!this.#isShared) storeValue("sessionStorage", this.#key, value);
    storeValue("localStorage", this.#key, value);
  }
}
