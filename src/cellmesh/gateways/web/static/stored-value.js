// A JSON value in `localStorage`. If the browser denies storage, it lasts until the page closes.

export class StoredValue {
  #key;
  #value;

  /** With `handleChange`, the value also follows the writes of other tabs. */
  constructor(key, defaultValue, handleChange = null) {
    this.#key = key;
    this.#value = this.#loadValue() ?? defaultValue;
    addEventListener("storage", (event) => {
      if (!handleChange || event.key !== key) return;
      this.#value = this.#loadValue() ?? defaultValue;
      handleChange();
    });
  }

  get value() {
    return this.#value;
  }

  set value(value) {
    this.#value = value;
    try {
      localStorage.setItem(this.#key, JSON.stringify(value));
    } catch (error) {
      console.warn(`Cannot store key=${this.#key}`, error);
    }
  }

  #loadValue() {
    try {
      return JSON.parse(localStorage.getItem(this.#key));
    } catch {
      return null;
    }
  }
}
