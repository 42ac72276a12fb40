// The card of the selected place, and the form that publishes or changes one.

import { describeWriteError, postJson } from "./api.js";
import { requestConfirmation } from "./dialog.js";
import { createElement, getElement, renderFields, renderText } from "./dom.js";
import { formatCoordinates } from "./format.js";
import { CATEGORIES, computeCentre, describeShape, describeWriteTime } from "./places.js";

const POINT_PATTERN = /^([-+]?\d+\.\d+)\s*[,\s]\s*([-+]?\d+\.\d+)$/;

const createPlaceId = () => crypto.getRandomValues(new Uint32Array(1))[0] || 1;
const compareVersions = (a, b) => a.epoch - b.epoch || a.sequence - b.sequence;

/** Return null for a line that is no point. */
function parsePoint(line) {
  const match = POINT_PATTERN.exec(line);
  return match && { latitude: Number(match[1]), longitude: Number(match[2]) };
}

export class PlaceCard {
  #fields = getElement("place-form").elements;
  #place = null; // The selected one.
  #draftId = null; // The `place_id` in the form, while that is open.
  #writtenVersions = new Map(); // Of this page's edits, by `place_id`. The list may lag behind.
  #handleChange;

  /** `handleChange` is called after each change of `draft`, and `handleWrite` after each write. */
  constructor(handleChange, handleWrite, handleClose) {
    this.#handleChange = handleChange;
    const submitRequest = async (path, body) => {
      getElement("place-controls").disabled = true;
      try {
        const write = await postJson(path, body);
        if (write?.value) this.#writtenVersions.set(body.place_id, write.version);
        await handleWrite();
        return true;
      } catch (error) {
        renderText("place-error", describeWriteError(error));
        return false;
      } finally {
        getElement("place-controls").disabled = false;
      }
    };
    const removePlace = async (action, { owner_address, place_id, version: listedVersion }) => {
      const writtenVersion = action === "delete" && this.#writtenVersions.get(place_id);
      const version = [listedVersion, writtenVersion].filter(Boolean).sort(compareVersions).at(-1);
      const reference = { owner_address, place_id, version };
      if (await submitRequest(`/api/places/${action}`, reference)) handleClose();
    };
    for (const [value, { label }] of Object.entries(CATEGORIES)) {
      this.#fields.category.append(createElement("option", { value }, label));
    }
    const form = getElement("place-form");
    form.addEventListener("input", handleChange);
    form.addEventListener("submit", async (event) => {
      event.preventDefault();
      const invalidLine = this.#listLines().find((line) => !parsePoint(line));
      renderText("place-error", invalidLine && `Not a point like 39.37, -121.02: ${invalidLine}`);
      if (!invalidLine && (await submitRequest("/api/places", this.#readForm()))) this.#closeForm();
    });
    getElement("place-undo").addEventListener("click", () =>
      this.#setLines(this.#listLines().slice(0, -1)),
    );
    getElement("place-cancel").addEventListener("click", () => this.#closeForm());
    getElement("place-close").addEventListener("click", handleClose);
    getElement("place-edit").addEventListener("click", () => this.openForm(this.#place));
    getElement("place-dismiss").addEventListener("click", () =>
      removePlace("dismiss", this.#place),
    );
    getElement("place-delete").addEventListener("click", async () => {
      const place = this.#place; // It may change while the question is open.
      const question = `Delete "${place.name}" on every radio?`;
      if (await requestConfirmation(question)) removePlace("delete", place);
    });
  }

  /** The place in the form, in the format of `derivePlaces`, or null if the form is closed. */
  get draft() {
    if (this.#draftId === null) return null;
    const place = this.#readForm();
    return { ...place, key: "draft", centre: computeCentre(place.points) };
  }

  openForm({ place_id = createPlaceId(), name = "", category = "marker", note = "", points = [] }) {
    this.#draftId = place_id;
    for (const [field, value] of Object.entries({ name, category, note })) {
      this.#fields[field].value = value;
    }
    renderText("place-error", null);
    this.#setLines(points.map(formatCoordinates));
    this.#fields.name.focus();
  }

  addPoint(point) {
    this.#setLines([...this.#listLines(), formatCoordinates(point)]);
  }

  renderPlace(place, { isOwn, isReplay }) {
    const isEditing = this.#draftId !== null;
    if (!isEditing && place?.key !== this.#place?.key) renderText("place-error", null);
    this.#place = place;
    getElement("place-card").hidden = !place && !isEditing;
    getElement("place-form").hidden = !isEditing;
    getElement("place-view").hidden = isEditing;
    if (!place) return;
    getElement("place-name").textContent = place.name;
    renderFields(getElement("place-fields"), {
      Category: CATEGORIES[place.category].label,
      Note: place.note,
      Position: describeShape(place),
      Owner: place.owner,
      Written: describeWriteTime(place),
      Warning: place.is_last_known && "Last known. Its owner may have changed it since.",
    });
    getElement("place-edit").hidden = isReplay || !isOwn;
    getElement("place-delete").hidden = isReplay || !isOwn || place.is_last_known;
    getElement("place-dismiss").hidden = isReplay || !place.is_last_known;
  }

  #readForm() {
    const { name, category, note } = this.#fields;
    const points = this.#listLines().map(parsePoint).filter(Boolean);
    const texts = { name: name.value, category: category.value, note: note.value };
    return { place_id: this.#draftId, ...texts, points };
  }

  #listLines() {
    const lines = this.#fields.points.value.split("\n");
    return lines.map((line) => line.trim()).filter(Boolean);
  }

  #setLines(lines) {
    const field = this.#fields.points;
    field.value = lines.join("\n");
    this.#handleChange();
    field.scrollTop = field.scrollHeight;
  }

  #closeForm() {
    this.#draftId = null;
    renderText("place-error", null);
    this.#handleChange();
  }
}
