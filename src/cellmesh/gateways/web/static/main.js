// Holds the page's state, polls the gateway and connects the panels.

import { AlarmBanner } from "./alarms.js";
import { requestJson, setNodeId, startPolling } from "./api.js";
import { addButtonListener, getElement, renderText } from "./dom.js";
import { EventHistory } from "./event-history.js";
import { formatDuration } from "./format.js";
import { renderHealth } from "./health.js";
import { RadioMap } from "./map.js";
import { MessagePanel } from "./message-panel.js";
import { renderOwnEmergency } from "./own-emergency.js";
import { PlaceCard } from "./place-card.js";
import { derivePlaces } from "./places.js";
import {
  findTabWithMatches,
  renderDetails,
  renderRadioList,
  renderSummary,
} from "./radio-panel.js";
import { deriveRadios, filterRadios } from "./radios.js";
import { Replay, convertFrame } from "./replay.js";
import { StoredValue } from "./stored-value.js";

const RADIO_POLL_INTERVAL_MS = 2000;
const MESSAGE_POLL_INTERVAL_MS = 400;
const PLACE_POLL_INTERVAL_MS = 500;
const ALARM_POLL_INTERVAL_MS = 400;

const state = { tabName: "rollCall", query: "", selectedName: null, selectedPlaceKey: null };
let snapshot = { node_id: "", node_name: "", silence_s: null, speed: 1, radios: [] };
let clockOffsetS = 0; // The gateway's clock minus the browser's.
let radios = [];
let mapRadios = []; // `radios`, or those of the replay.
let placeRevision = "";
let places = [];
let mapPlaces = []; // `places`, or those of the replay.
let messagePanel = null; // Created from the first snapshot, which identifies the node.

const thresholdMenu = getElement("overdue-threshold");
const overdueThreshold = new StoredValue("cellmesh/1/overdue-threshold", thresholdMenu.value);
const radioMap = new RadioMap(({ radio, place, position }) => {
  if (placeCard.draft) placeCard.addPoint(position);
  else updateState({ selectedName: radio?.name ?? null, selectedPlaceKey: place?.key ?? null });
});
const placeCard = new PlaceCard(
  () => updateState({}),
  fetchPlaces,
  () => updateState({ selectedPlaceKey: null }),
);
const alarmBanner = new AlarmBanner(showLiveRadio, renderSnapshot);
const replay = new Replay(() => updateState({ tabName: "events" }), renderSnapshot);
const eventHistory = new EventHistory(() => updateState({}));

/** The gateway sends only the newest events, so a search needs the whole history. */
function selectEvents() {
  const source = replay.frame ?? alarmBanner.page;
  const { now = Infinity, messages = [], event_count: eventCount } = source;
  let { events } = source;
  if (state.tabName === "events" && state.query && events.length < eventCount) {
    const history = eventHistory.listEvents(alarmBanner.page.revision);
    const eventsByKey = new Map([...history, ...events].map((event) => [event.key, event]));
    events = [...eventsByKey.values()].filter(({ seen_at }) => seen_at <= now);
  }
  const omittedCount = Math.max(0, eventCount - events.length);
  if (replay.frame) events = [...events, ...messages].sort((a, b) => a.seen_at - b.seen_at);
  return { events, omittedCount };
}

function updateState(changes) {
  Object.assign(state, changes);
  const matches = filterRadios(radios, state.query);
  const { draft } = placeCard;
  renderRadioList(radios, matches, { events: selectEvents(), places: mapPlaces }, state);
  renderDetails(!draft && mapRadios.find((radio) => radio.name === state.selectedName));
  const place = mapPlaces.find(({ key }) => key === state.selectedPlaceKey);
  const isOwn = place?.owner === snapshot.node_name;
  placeCard.renderPlace(place, { isOwn, isReplay: Boolean(replay.frame) });
  radioMap.renderPlaces(mapPlaces, state.selectedPlaceKey, draft);
  const mapMatches = replay.frame ? filterRadios(mapRadios, state.query) : matches;
  radioMap.renderRadios(mapRadios, mapMatches, state.selectedName);
}

/** A narrow window shows one panel at a time. */
function showPanel(panelId) {
  for (const button of getElement("panel-switch").children) {
    button.ariaPressed = button.value === panelId;
    getElement(button.value).classList.toggle("current", button.value === panelId);
  }
}

function describeOutage({ connection_error, silence_s, partial_outage }) {
  if (connection_error !== null) {
    return `Not live: ${connection_error}. Showing the last known state; reconnecting…`;
  }
  if (silence_s !== null) {
    return (
      `Cut off: your radio has heard no other for ${formatDuration(silence_s, Math.floor)}. ` +
      "Showing the last known state; your messages wait."
    );
  }
  if (!partial_outage) return null;
  const { heard_count, radio_count, max_silence_s } = partial_outage;
  return (
    `Cut off from most radios: yours has heard ${heard_count} of ${radio_count} in the last ` +
    `${formatDuration(max_silence_s)}. Showing the last known state of the others.`
  );
}

function showRadio(name) {
  showPanel("map-panel");
  const radio = mapRadios.find((candidate) => candidate.name === name);
  if (radio) radioMap.showRadio(radio);
  updateState({ selectedName: name, selectedPlaceKey: null });
}

function showPlace(key) {
  showPanel("map-panel");
  updateState({ selectedName: null, selectedPlaceKey: key });
  radioMap.showPlace(mapPlaces.find((place) => place.key === key));
}

function showLiveRadio(name) {
  replay.stop();
  showRadio(name);
}

function renderSnapshot() {
  const [thresholdS, { frame }] = [Number(thresholdMenu.value), replay];
  radios = deriveRadios(snapshot, thresholdS, alarmBanner.page.alarms);
  mapRadios = frame
    ? deriveRadios(convertFrame(frame, snapshot.node_name), thresholdS, frame.alarms)
    : radios;
  mapPlaces = frame ? derivePlaces(frame.places) : places;
  const query = { node_id: snapshot.node_id, overdue_threshold_s: thresholdMenu.value };
  for (const link of document.querySelectorAll("a[download]")) {
    link.search = new URLSearchParams(query);
  }
  getElement("node-name").textContent = snapshot.node_name;
  getElement("speed").textContent =
    snapshot.speed === 1 ? "" : ` · time runs at ${snapshot.speed}×`;
  renderText("connection-banner", describeOutage(snapshot));
  renderSummary(radios);
  if (snapshot.health) renderHealth(snapshot.health);
  alarmBanner.renderRadios(radios, snapshot.connection_error === null);
  renderOwnEmergency(alarmBanner.page.own_call);
  messagePanel?.renderRadios(radios);
  updateState({});
}

/** A failure needs no report of its own, because `fetchRadios` fails too. */
async function fetchPlaces() {
  const page = await requestJson(`/api/places?revision=${placeRevision}`).catch(() => null);
  if (!page) return;
  [placeRevision, places] = [page.revision, derivePlaces(page.places)];
  renderText("place-pending", page.pending_count && `Changes only on your radio: ${page.pending_count}`);
  renderSnapshot();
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
    setNodeId(snapshot.node_id);
    messagePanel = new MessagePanel(snapshot.mesh_id, snapshot.node_name, showLiveRadio);
    startPolling(() => alarmBanner.fetchAlarms(), ALARM_POLL_INTERVAL_MS);
    startPolling(fetchPlaces, PLACE_POLL_INTERVAL_MS);
    startPolling(() => messagePanel.fetchMessages(), MESSAGE_POLL_INTERVAL_MS);
  }
  renderSnapshot();
}

addButtonListener("panel-switch", (button) => showPanel(button.value));
addButtonListener("tabs", (button) => updateState({ tabName: button.dataset.tab }));
addButtonListener("radio-list", ({ value }) => {
  const showItem = state.tabName === "places" ? showPlace : showRadio;
  showItem(value);
});
getElement("place-new").addEventListener("click", () => {
  showPanel("map-panel");
  replay.stop();
  if (!placeCard.draft) placeCard.openForm({});
  updateState({ selectedName: null, selectedPlaceKey: null });
});
addButtonListener("summary", (button) => {
  getElement("search").value = "";
  showPanel("radio-panel");
  updateState({ tabName: button.value, query: "" });
});
getElement("search").addEventListener("input", ({ target: { value: query } }) => {
  const matches = filterRadios(radios, query);
  const tabName = ["events", "places"].includes(state.tabName)
    ? state.tabName
    : findTabWithMatches(matches, query ? "radios" : state.tabName);
  updateState({ query, tabName, selectedName: null });
  radioMap.fitMatches();
});
thresholdMenu.addEventListener("change", () => {
  overdueThreshold.value = thresholdMenu.value;
  renderSnapshot();
});
getElement("details-close").addEventListener("click", () => updateState({ selectedName: null }));
getElement("details-message").addEventListener("click", () => {
  showPanel("message-panel");
  messagePanel.composeMessage(state.selectedName);
});

thresholdMenu.value = overdueThreshold.value;
showPanel("map-panel");
startPolling(fetchRadios, RADIO_POLL_INTERVAL_MS);
