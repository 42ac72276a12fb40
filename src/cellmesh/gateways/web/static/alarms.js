// The alarm banner. The gateway holds the alarms, so all its pages show the same ones.

import { AlarmGuard } from "./alarm-guard.js";
import { postJson, requestJson } from "./api.js";
import { requestConfirmation } from "./dialog.js";
import { createElement, getElement, renderList, renderText } from "./dom.js";
import { EVENT_KINDS, describeEventTime } from "./events.js";
import { formatCoordinates, formatFixAge, formatHeardAge } from "./format.js";
import { CONDITIONS } from "./radios.js";
import { Siren } from "./siren.js";
import { updateTitle } from "./title.js";

const MAX_REQUEST_KEY_COUNT = 200; // Within the gateway's limit on the size of a request.

const isUnacknowledged = (alarm) => alarm.acknowledged_at === null;

const OWN_CALL_STATES = {
  pending: "no other radio has it yet",
  acknowledged: "another radio has it",
  unlisted: "your radio has lost it, so raise it again",
};

/** A call can overtake its radio's position, and that radio may move on. */
function describePosition({ kind, position }, radio) {
  if (kind === "emergency" && radio?.latitude != null) {
    return `at ${formatCoordinates(radio)}, fix ${formatFixAge(radio)}`;
  }
  return position && `at ${formatCoordinates(position)}`;
}

/** `ownState` is null unless it is an active call of the page's radio. */
function describeAlarm(alarm, radio, ownState) {
  const isOutOfContact = radio && radio.condition !== "alive";
  const texts = [
    describeEventTime(alarm),
    describePosition(alarm, radio),
    alarm.ended_at !== null && "since cleared or replaced by its sender",
    alarm.is_reopened && "heard again since its dismissal",
    isOutOfContact && `${CONDITIONS[radio.condition].label}, heard ${formatHeardAge(radio)}`,
    ownState && (OWN_CALL_STATES[ownState] ?? "unknown whether another radio has it"),
    !isUnacknowledged(alarm) && (radio?.isLocal ? "siren silenced" : "acknowledged"),
  ];
  return texts.filter(Boolean).join(" · ");
}

/** Each action keeps its element and its position, so no click or key press reaches another. */
function createAlarmRow({ key, kind, name, label, text, details, isNew, mayDismiss }) {
  const createButton = (action, value, caption, properties = {}) =>
    createElement("button", { name: action, value, ...properties }, caption);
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
    createButton("dismiss", key, "Dismiss", { hidden: !mayDismiss }),
    createButton("show", name, "Show"),
    createButton("acknowledge", key, "Acknowledge", { disabled: !isNew }),
  );
}

export class AlarmBanner {
  page = { revision: "", alarms: [], listed_keys: [], events: [], event_count: 0, own_call: null };
  #list = getElement("alarm-list");
  #guard = new AlarmGuard(this.#list, () => this.#renderActions());
  #newKeys = new Set(); // Of the unacknowledged alarms in the list.
  #shownKeys = []; // Those of them that are in view.
  #isNodeConnected = false;
  #siren = new Siren();
  #radios = [];
  #queuedKeys = new Set(); // Acknowledged here, and not yet at the gateway.
  #lastExchange = Promise.resolve(); // One at a time, so that no response replaces a newer one.
  #hasFailed = false;
  #handleChange;

  constructor(showRadio, handleChange) {
    this.#handleChange = handleChange;
    getElement("alarm-banner").addEventListener("click", ({ target, detail: clickCount }) => {
      if (clickCount > 1 || target.ariaDisabled === "true") return;
      const { name, value } = target;
      if (name === "show") showRadio(value);
      if (name === "acknowledge") this.#acknowledgeAlarms([value]);
      if (name === "acknowledge-all") this.#acknowledgeAlarms(this.#shownKeys);
      if (name === "dismiss") this.#dismissAlarm(value);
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

  renderRadios(radios, isNodeConnected) {
    [this.#radios, this.#isNodeConnected] = [radios, isNodeConnected];
    this.#renderBanner();
  }

  /** The sound stops even if the gateway does not respond. */
  #acknowledgeAlarms(keys) {
    for (const key of keys) this.#queuedKeys.add(key);
    this.#renderBanner();
    this.fetchAlarms();
  }

  async #dismissAlarm(key) {
    const { name, text } = this.page.alarms.find((alarm) => alarm.key === key);
    const question =
      `Remove the emergency of ${name}${text && ` ("${text}")`} from every page? ` +
      "Its radio has not cleared it, and it returns only if that radio is heard again.";
    if (await requestConfirmation(question)) this.fetchAlarms([key]);
  }

  #getOwnState({ key, kind, call_id: callId, ended_at: endedAt }) {
    const { own_call: ownCall, listed_keys: listedKeys } = this.page;
    if (kind !== "emergency" || endedAt !== null) return null;
    if (ownCall?.call_id === callId) return ownCall.state;
    return this.#isNodeConnected && !listedKeys.includes(key) ? "unlisted" : "unknown";
  }

  /** An action is available only for rows that the user can have seen where they are. */
  #renderActions() {
    const isNew = (row) => row.classList.contains("new");
    const shownRows = this.#guard.listVisibleRows().filter(isNew);
    const [shownCount, newCount] = [shownRows.length, this.#newKeys.size];
    const isSettled = (row) => this.#guard.isSettled(row);
    this.#shownKeys = shownRows.map((row) => row.lastChild.value);
    for (const row of this.#list.children) {
      for (const button of row.querySelectorAll(":not([name=show])[name]")) {
        button.ariaDisabled = !isSettled(row);
      }
    }
    const isPartial = shownCount < newCount;
    getElement("alarm-footer").hidden = newCount < 2 && !isPartial;
    getElement("acknowledge-all").ariaDisabled = !shownRows.every(isSettled);
    const scope = isPartial ? `${shownCount} shown` : `all ${newCount}`;
    renderText("acknowledge-all", shownCount && `Acknowledge ${scope}`);
    renderText("alarm-overflow", isPartial && `Scroll for ${newCount - shownCount} more`);
  }

  #renderBanner() {
    const { alarms, listed_keys: listedKeys, write_error: writeError } = this.page;
    const models = alarms.map((alarm) => {
      const radio = this.#radios.find(({ name }) => name === alarm.name);
      const isCurrent = radio?.condition === "alive" && listedKeys.includes(alarm.key);
      return {
        ...alarm,
        label: radio?.label ?? alarm.name,
        details: describeAlarm(alarm, radio, radio?.isLocal && this.#getOwnState(alarm)),
        isNew: isUnacknowledged(alarm),
        mayDismiss: !isUnacknowledged(alarm) && !isCurrent, // Otherwise its owner clears it.
      };
    });
    // The newest is first, except that a call can arrive after it has ended.
    const hasEnded = (alarm) => alarm.ended_at !== null;
    models.reverse().sort((a, b) => b.isNew - a.isNew || hasEnded(a) - hasEnded(b));
    const newAlarms = models.filter(({ isNew }) => isNew);
    const hasArrival = newAlarms.some(({ key }) => !this.#newKeys.has(key));
    this.#newKeys = new Set(newAlarms.map(({ key }) => key));
    renderList(this.#list, models, createAlarmRow);
    getElement("alarm-banner").hidden = !models.length;
    if (hasArrival) this.#list.scrollTop = 0;
    this.#guard.measureRows();
    this.#renderActions();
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
