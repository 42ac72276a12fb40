// Decides which rows of the alarm list the user can have seen, and so may act on.

const SETTLE_DURATION_MS = 1000; // Longer than the time to notice a change and withhold a click.
const TOLERANCE_PX = 6;

export class AlarmGuard {
  #list;
  #rows = new Map(); // By element: its last `topPx`, and the `timer` that runs until it has settled.
  #handleChange;

  constructor(list, handleChange) {
    [this.#list, this.#handleChange] = [list, handleChange];
    list.addEventListener("scroll", () => {
      for (const [element, row] of this.#rows) row.topPx = getButtonTopPx(element);
      handleChange();
    });
  }

  /** Call after each change of the layout. A row that has appeared or moved is not settled. */
  measureRows() {
    const previousRows = this.#rows;
    this.#rows = new Map();
    for (const element of this.#list.children) {
      const [row, topPx] = [previousRows.get(element) ?? {}, getButtonTopPx(element)];
      if (!(Math.abs(topPx - row.topPx) <= TOLERANCE_PX)) {
        clearTimeout(row.timer);
        row.timer = setTimeout(() => {
          row.timer = null;
          this.#handleChange();
        }, SETTLE_DURATION_MS);
      }
      this.#rows.set(element, Object.assign(row, { topPx }));
    }
  }

  isSettled(element) {
    return this.#rows.get(element)?.timer === null;
  }

  /** Return the rows whose text is wholly in view. */
  listVisibleRows() {
    const bounds = this.#list.getBoundingClientRect();
    return [...this.#list.children].filter((element) => {
      const { top, bottom } = element.firstChild.getBoundingClientRect();
      return top >= bounds.top - TOLERANCE_PX && bottom <= bounds.bottom + TOLERANCE_PX;
    });
  }
}

const getButtonTopPx = (element) => element.lastChild.getBoundingClientRect().top;
