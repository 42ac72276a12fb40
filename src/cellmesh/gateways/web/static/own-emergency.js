// The button that raises and clears the emergency of the page's own radio.

import { describeWriteError, postJson } from "./api.js";
import { getElement } from "./dom.js";

const button = getElement("own-emergency");

/** A refused text is offered again, for editing. */
async function raiseEmergency(heading = "Raise an emergency on every radio.", previousText = "") {
  const text = prompt(`${heading}\nWhat has happened? Optional, up to 40 bytes.`, previousText);
  if (text === null) return;
  await postJson("/api/emergency", { text }).catch((error) =>
    raiseEmergency(describeWriteError(error), text),
  );
}

function clearEmergency() {
  if (!confirm("Clear your emergency on every radio?")) return;
  postJson("/api/emergency", { text: null }).catch((error) => alert(describeWriteError(error)));
}

button.addEventListener("click", () => (button.value === "clear" ? clearEmergency() : raiseEmergency()));

export function renderOwnEmergency(alarms, nodeName) {
  const isActive = alarms.some(
    ({ kind, name, ended_at }) => kind === "emergency" && name === nodeName && ended_at === null,
  );
  const [value, textContent] = isActive ? ["clear", "Clear SOS"] : ["raise", "SOS"];
  if (button.value !== value) Object.assign(button, { value, textContent });
}
