// Holds the page's state, polls the gateway and connects the panels.

import { requestJson, startPolling } from "./api.js";
import { getElement } from "./dom.js";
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
let snapshot = { node_name: "", connection_error: null, speed: 1, now: 0, radios: [] };
let clockOffsetS = 0; // The gateway's clock minus the browser's.
let radios = [];

const radioMap = new RadioMap((selectedName) => updateState({ selectedName }));
const messagePanel = new MessagePanel(showRadio);

function updateState(changes) {
  Object.assign(state, changes);
  const matches = filterRadios(radios, state.query);
  renderRadioList(matches, state);
  renderDetails(radios.find((radio) => radio.name === state.selectedName));
  radioMap.renderRadios(radios, matches, state.selectedName);
}

function showRadio(name) {
  const radio = radios.find((candidate) => candidate.name === name);
  if (radio) radioMap.showRadio(radio);
  updateState({ selectedName: name });
}

function renderSnapshot() {
  radios = deriveRadios(snapshot, Number(getElement("overdue-threshold").value));
  document.title = `${snapshot.node_name} · cellmesh`;
  getElement("node-name").textContent = snapshot.node_name;
  getElement("speed").textContent =
    snapshot.speed === 1 ? "" : ` · time runs at ${snapshot.speed}×`;
  const banner = getElement("connection-banner");
  const bannerText = `Not live: ${snapshot.connection_error}. Showing the last known state; reconnecting…`;
  banner.hidden = snapshot.connection_error === null;
  if (banner.textContent !== bannerText) banner.textContent = bannerText;
  renderSummary(radios);
  messagePanel.renderRecipients(radios);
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
  renderSnapshot();
}

/** One listener on the container serves all its present and future buttons. */
function addButtonListener(containerId, handleClick) {
  getElement(containerId).addEventListener("click", ({ target }) => {
    const button = target.closest("button");
    if (button) handleClick(button);
  });
}

addButtonListener("tabs", (button) => updateState({ tabName: button.dataset.tab }));
addButtonListener("radio-list", (button) => showRadio(button.value));
addButtonListener("summary", (button) => {
  getElement("search").value = "";
  updateState({ tabName: button.value, query: "" });
});
getElement("search").addEventListener("input", ({ target: { value: query } }) => {
  const tabName = findTabWithMatches(filterRadios(radios, query), query ? "radios" : state.tabName);
  updateState({ query, tabName, selectedName: null });
  radioMap.fitMatches();
});
getElement("overdue-threshold").addEventListener("change", renderSnapshot);
getElement("details-close").addEventListener("click", () => updateState({ selectedName: null }));
getElement("details-message").addEventListener("click", () =>
  messagePanel.composeMessage(state.selectedName),
);

startPolling(fetchRadios, RADIO_POLL_INTERVAL_MS);
startPolling(() => messagePanel.fetchMessages(), MESSAGE_POLL_INTERVAL_MS);
