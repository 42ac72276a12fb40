// Holds the page's state, polls the gateway and connects the panels.

import { requestJson, startPolling } from "./api.js";
import { addButtonListener, getElement, renderText } from "./dom.js";
import { formatDuration } from "./format.js";
import { RadioMap } from "./map.js";
import { MessagePanel } from "./message-panel.js";
import {
  findTabWithMatches,
  renderDetails,
  renderRadioList,
  renderSummary,
} from "./radio-panel.js";
import { deriveRadios, filterRadios } from "./radios.js";

const RADIO_POLL_INTERVAL_MS = 2000;
const MESSAGE_POLL_INTERVAL_MS = 400;

const state = { tabName: "rollCall", query: "", selectedName: null };
let snapshot = { node_name: "", silence_s: null, speed: 1, radios: [] };
let clockOffsetS = 0; // The gateway's clock minus the browser's.
let radios = [];
let messagePanel = null; // Created from the first snapshot, which identifies the node.

const radioMap = new RadioMap((selectedName) => updateState({ selectedName }));

function updateState(changes) {
  Object.assign(state, changes);
  const matches = filterRadios(radios, state.query);
  renderRadioList(matches, state);
  renderDetails(radios.find((radio) => radio.name === state.selectedName));
  radioMap.renderRadios(radios, matches, state.selectedName);
}

/** A narrow window shows one panel at a time. */
function showPanel(panelId) {
  for (const button of getElement("panel-switch").children) {
    button.ariaPressed = button.value === panelId;
    getElement(button.value).classList.toggle("current", button.value === panelId);
  }
}

function describeOutage({ connection_error, silence_s }) {
  if (connection_error !== null) {
    return `Not live: ${connection_error}. Showing the last known state; reconnecting…`;
  }
  return (
    silence_s !== null &&
    `Cut off: your radio has heard no other for ${formatDuration(silence_s)}. ` +
      "Showing the last known state; your messages wait."
  );
}

function showRadio(name) {
  showPanel("map-panel");
  const radio = radios.find((candidate) => candidate.name === name);
  if (radio) radioMap.showRadio(radio);
  updateState({ selectedName: name });
}

function renderSnapshot() {
  radios = deriveRadios(snapshot, Number(getElement("overdue-threshold").value));
  getElement("node-name").textContent = snapshot.node_name;
  getElement("speed").textContent =
    snapshot.speed === 1 ? "" : ` · time runs at ${snapshot.speed}×`;
  renderText("connection-banner", describeOutage(snapshot));
  renderSummary(radios);
  messagePanel?.renderRadios(radios);
  updateState({});
}

async function fetchRadios() {
  try {
    snapshot = await requestJson("/api/radios");
    clockOffsetS = snapshot.now - Date.now() / 1000;
  } catch (error) {
    snapshot.connection_error = error.status ? error.message : "the gateway does not respond";
    snapshot.now = Date.now() / 1000 + clockOffsetS; // Ages continue to grow.
  }
  if (!messagePanel && snapshot.node_name) {
    messagePanel = new MessagePanel(snapshot.mesh_id, snapshot.node_name, showRadio);
    startPolling(() => messagePanel.fetchMessages(), MESSAGE_POLL_INTERVAL_MS);
  }
  renderSnapshot();
}

addButtonListener("panel-switch", (button) => showPanel(button.value));
addButtonListener("tabs", (button) => updateState({ tabName: button.dataset.tab }));
addButtonListener("radio-list", (button) => showRadio(button.value));
addButtonListener("summary", (button) => {
  getElement("search").value = "";
  showPanel("radio-panel");
  updateState({ tabName: button.value, query: "" });
});
getElement("search").addEventListener("input", ({ target: { value: query } }) => {
  const tabName = findTabWithMatches(filterRadios(radios, query), query ? "radios" : state.tabName);
  updateState({ query, tabName, selectedName: null });
  radioMap.fitMatches();
});
getElement("overdue-threshold").addEventListener("change", renderSnapshot);
getElement("details-close").addEventListener("click", () => updateState({ selectedName: null }));
getElement("details-message").addEventListener("click", () => {
  showPanel("message-panel");
  messagePanel.composeMessage(state.selectedName);
});

showPanel("map-panel");
startPolling(fetchRadios, RADIO_POLL_INTERVAL_MS);
