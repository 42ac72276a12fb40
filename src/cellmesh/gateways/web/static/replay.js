// The time slider. It shows the incident log on the map and in the list of events.

import { requestJson } from "./api.js";
import { getElement, renderText } from "./dom.js";
import { convertMessage } from "./events.js";

const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });
const OUTAGE_TEXTS = {
  unrecorded: " · nothing recorded",
  cut_off: " · your radio was cut off",
  partial: " · cut off from most radios",
};
const MAX_SILENCE_S = 180; // As in mirror.py.

/** Return `frame` in the form of the gateway's snapshot, as `deriveRadios` takes it. */
export function convertFrame({ now, radios, conditions }, nodeName) {
  const { outage, speed } = conditions;
  return {
    node_name: nodeName,
    now,
    radios,
    speed,
    health: conditions,
    connection_error: outage === "unrecorded" ? outage : null,
    silence_s: outage === "cut_off" ? MAX_SILENCE_S : null,
    partial_outage: outage === "partial" ? { max_silence_s: MAX_SILENCE_S } : null,
  };
}

export class Replay {
  frame = null; // What the log held at the selected time. Null while the map is live.
  #slider = getElement("replay-time");
  #isFetching = false;
  #handleChange;

  constructor(handleStart, handleChange) {
    this.#handleChange = handleChange;
    getElement("replay-start").addEventListener("click", async () => {
      const frame = await this.#fetchFrame({});
      getElement("replay-bar").hidden = false;
      if (!frame) return;
      const [min, max] = [frame.start_time, frame.now].map(Math.ceil);
      Object.assign(this.#slider, { min, max, value: max }).focus();
      this.#showFrame(frame);
      handleStart();
    });
    getElement("replay-stop").addEventListener("click", () => this.stop());
    this.#slider.addEventListener("input", () => this.#followSlider());
  }

  stop() {
    getElement("replay-bar").hidden = true;
    this.frame = null;
    this.#handleChange();
  }

  #fetchFrame(query) {
    return requestJson(`/api/replay?${new URLSearchParams(query)}`).catch((error) => {
      renderText("replay-label", error.status ? error.message : "The gateway does not respond.");
      return null;
    });
  }

  /** One request runs at a time, and the next asks for where the slider is by then. */
  async #followSlider() {
    if (this.#isFetching) return;
    this.#isFetching = true;
    const time = this.#slider.value;
    const frame = await this.#fetchFrame({ time });
    this.#isFetching = false;
    if (getElement("replay-bar").hidden) return;
    if (frame) this.#showFrame(frame);
    if (time !== this.#slider.value) this.#followSlider();
  }

  #showFrame(frame) {
    const messages = frame.messages.filter(({ urgent, state }) => !urgent || state !== "received");
    this.frame = { ...frame, messages: messages.map(convertMessage) };
    const outageText = OUTAGE_TEXTS[frame.conditions.outage] ?? "";
    renderText("replay-label", `Replay of ${timeFormat.format(frame.now * 1000)}${outageText}`);
    this.#handleChange();
  }
}
