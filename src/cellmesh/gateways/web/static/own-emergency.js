// The button that raises and clears the emergency of the page's own radio.

import { describeWriteError, postJson } from "./api.js";
import { requestConfirmation, requestText, showFailure } from "./dialog.js";
import { getElement, renderText } from "./dom.js";

const button = getElement("own-emergency");
let ownCall = null;

/** A refused text is offered again, for editing. */
async function raiseEmergency(failure = null, previousText = "") {
  const heading = failure ?? "Raise an emergency on every radio.";
  const question = `${heading}\nWhat has happened? Optional, up to 40 bytes.`;
  const text = await requestText(question, previousText, failure !== null);
  if (text === null) return;
  await postJson("/api/emergency", { text }).catch((error) =>
    raiseEmergency(describeWriteError(error), text),
  );
}

/** The clear names its call, so it cannot end one that was raised while the question was open. */
async function clearEmergency({ call_id, text }) {
  const question = `Clear your emergency${text && ` "${text}"`} on every radio?`;
  if (!(await requestConfirmation(question))) return;
  postJson("/api/emergency", { text: null, call_id }).catch((error) =>
    showFailure(describeWriteError(error)),
  );
}

button.addEventListener("click", () => (ownCall ? clearEmergency(ownCall) : raiseEmergency()));

/** `call` is the radio's active one, or null. */
export function renderOwnEmergency(call) {
  ownCall = call;
  renderText("own-emergency", call ? "Clear SOS" : "SOS");
}
