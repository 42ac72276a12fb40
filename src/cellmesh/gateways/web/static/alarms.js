// The alarm banner. The gateway holds the alarms, so all its pages show the same ones.

import { postJson, requestJson } from "./api.js";
import { createElement, getElement, renderList, renderText } from "./dom.js";
import { EVENT_KINDS, describeEventTime } from "./events.js";
import { formatCoordinates, formatHeardAge } from "./format.js";
import { CONDITIONS } from "./radios.js";
import { Siren } from "./siren.js";
import { updateTitle } from "./title.js";

const MAX_REQUEST_KEY_COUNT = 200; // Within the gateway's limit on the size of a request.

const isUnacknowledged = (alarm) => alarm.acknowledged_at === null;

function describeAlarm(alarm, radio) {
  const isOutOfContact = radio && radio.condition !== "alive";
  const texts = [
    describeEventTime(alarm),
    alarm.position && `at ${formatCoordinates(alarm.position)}`,
    alarm.ended_at !== null && "since cleared or replaced by its sender",
    isOutOfContact && `${CONDITIONS[radio.condition].label}, heard ${formatHeardAge(radio)}`,
    !isUnacknowledged(alarm) && "acknowledged",
  ];
  return texts.filter(Boolean).join(" · ");
}

function createAlarmRow({ key, kind, name, label, text, details, isNew, mayDismiss }) {
  const createButton = (action, value, caption) =>
    createElement("button", { name: action, value }, caption);
  return createElement(
    "li",
    { className: isNew ? "new" : "" },
    createElement(
      "div",
      {},
      createElement("b", {}, `${EVENT_KINDS[kind].label.toUpperCase()} · ${label}`),
      createElement("span", { dir: "auto" }, text),
      createElement("small", {}, details),
    ),
    createButton("show", name, "Show"),
    isNew ? createButton("acknowledge", key, "Acknowledge") : null,
    mayDismiss ? createButton("dismiss", key, "Dismiss") : null,
  );
}

export class AlarmBanner {
  page = { revision: "", alarms: [], readable_keys: [], events: [], write_error: null };
  #siren = new Siren();
  #radios = [];
  #queuedKeys = new Set(); // Acknowledged here, and not yet at the gateway.
  #lastExchange = Promise.resolve(); // One at a time, so that no response replaces a newer one.
  #hasFailed = false;
  #handleChange;

  constructor(showRadio, handleChange) {
    this.#handleChange = handleChange;
    getElement("alarm-banner").addEventListener("click", ({ target, detail: clickCount }) => {
      if (clickCount > 1) return; // A double click would hit the row that moves up.
      const { name, value } = target;
      if (name === "show") showRadio(value);
      if (name === "acknowledge") this.#acknowledgeAlarms([value]);
      if (name === "acknowledge-all") {
        this.#acknowledgeAlarms(this.page.alarms.filter(isUnacknowledged).map(({ key }) => key));
      }
      if (name === "dismiss") this.fetchAlarms([value]);
    });
  }

  /** Send the acknowledgements and `dismissedKeys` first. */
  fetchAlarms(dismissedKeys = []) {
    this.#lastExchange = this.#lastExchange.catch(reportError).then(async () => {
      const keys = [...this.#queuedKeys].slice(0, MAX_REQUEST_KEY_COUNT);
      let page = null;
      try {
        if (keys.length) await postJson("/api/alarms/acknowledge", { keys });
        if (dismissedKeys.length) await postJson("/api/alarms/dismiss", { keys: dismissedKeys });
        page = await requestJson(`/api/events?revision=${this.page.revision}`);
        for (const key of keys) this.#queuedKeys.delete(key);
        this.#hasFailed = false;
      } catch {
        this.#hasFailed = true;
      }
      this.page = page ?? this.page;
      if (page) this.#handleChange();
      this.#renderBanner();
    });
    return this.#lastExchange;
  }

  renderRadios(radios) {
    this.#radios = radios;
    this.#renderBanner();
  }

  /** The sound stops even if the gateway does not respond. */
  #acknowledgeAlarms(keys) {
    for (const key of keys) this.#queuedKeys.add(key);
    this.#renderBanner();
    this.fetchAlarms();
  }

  #renderBanner() {
    const { alarms, readable_keys: readableKeys, write_error: writeError } = this.page;
    const models = alarms.map((alarm) => {
      const radio = this.#radios.find(({ name }) => name === alarm.name);
      const isCurrent = radio?.condition === "alive" && readableKeys.includes(alarm.key);
      return {
        ...alarm,
        label: radio?.label ?? alarm.name,
        details: describeAlarm(alarm, radio),
        isNew: isUnacknowledged(alarm),
        mayDismiss: !isUnacknowledged(alarm) && !isCurrent, // Otherwise its owner clears it.
      };
    });
    models.sort((a, b) => b.isNew - a.isNew || (b.kind === "emergency") - (a.kind === "emergency"));
    const newAlarms = models.filter(({ isNew }) => isNew);
    renderList(getElement("alarm-list"), models, createAlarmRow);
    getElement("alarm-banner").hidden = !models.length;
    renderText("acknowledge-all", newAlarms.length > 1 && `Acknowledge all ${newAlarms.length}`);
    const warnings = [
      this.#hasFailed && this.#queuedKeys.size && "The gateway does not have your answer yet.",
      writeError && `After a restart of the gateway, alarms may be lost or repeat: ${writeError}`,
    ];
    renderText("alarm-warning", warnings.filter(Boolean).join(" "));
    this.#siren.setSounding(newAlarms.some(({ key }) => !this.#queuedKeys.has(key)));
    const names = [...new Set(newAlarms.map(({ name }) => name))];
    const others = names.length > 1 ? ` +${names.length - 1}` : "";
    updateTitle({ alarms: names.length ? `⚠ ALARM ${names[0]}${others} ·` : "" });
  }
}
