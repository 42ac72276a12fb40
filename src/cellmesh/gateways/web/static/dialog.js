// Questions to the user. The browser's own dialogs would stop the script, and with it the alarms.

import { createElement } from "./dom.js";

/**
 * Resolve to whether the user has pressed OK. The first of `controls` gets the focus.
 * A failure can arrive at any time, so with `isFailure` a field that has the focus keeps it:
 * the next keys would otherwise answer the dialog unread.
 */
function showDialog(text, controls, isFailure = false) {
  const accept = createElement("button", { className: "primary" }, "OK");
  const form = createElement(
    "form",
    {},
    createElement("p", { dir: "auto", role: isFailure ? "alert" : null }, text),
    ...controls,
    accept,
  );
  const dialog = createElement("dialog", { ariaLabel: text }, form);
  dialog.addEventListener("click", (event) => {
    // The second click of a double click may be meant for the button that opened the dialog.
    if (event.detail > 1) event.preventDefault();
    else if (event.target.name === "cancel") dialog.close();
  });
  dialog.addEventListener("mousedown", (event) => {
    if (event.target === dialog) event.preventDefault(); // The backdrop must not take the focus.
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    dialog.close("accept");
  });
  document.body.append(dialog);
  if (isFailure && document.activeElement?.matches("input, textarea, select")) dialog.open = true;
  else dialog.showModal();
  return new Promise((resolve) =>
    dialog.addEventListener("close", () => {
      dialog.remove();
      resolve(dialog.returnValue === "accept");
    }),
  );
}

const createCancelButton = () =>
  createElement("button", { type: "button", name: "cancel", className: "link" }, "Cancel");

export const showFailure = (text) => showDialog(text, [], true);

export const requestConfirmation = (question) => showDialog(question, [createCancelButton()]);

/** Resolve to null if the user cancels. */
export async function requestText(question, value, isFailure) {
  const input = createElement("input", { value, dir: "auto", ariaLabel: "Answer" });
  const isAccepted = await showDialog(question, [input, createCancelButton()], isFailure);
  return isAccepted ? input.value : null;
}
