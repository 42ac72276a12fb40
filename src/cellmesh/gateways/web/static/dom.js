// DOM construction. Strings only ever become text nodes, so user text is never parsed as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children.filter((child) => child !== null));
  return element;
}

export const createBadge = (text, severity = "") =>
  createElement("span", { className: `badge ${severity}` }, text);

/** One listener on the container serves all its present and future buttons. */
export function addButtonListener(containerId, handleClick) {
  getElement(containerId).addEventListener("click", ({ target }) => {
    const button = target.closest("button");
    if (button) handleClick(button);
  });
}

/** Hide the element if `text` is falsy. Equal text is kept, so an alert is announced once. */
export function renderText(id, text) {
  const element = getElement(id);
  const content = String(text || "");
  element.hidden = !content;
  if (element.textContent !== content) element.textContent = content;
}

/** Make `target` equal to `source`, keeping each descendant that has the same tag and index. */
function patchNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (target.nodeName !== source.nodeName || target.nodeType === Node.TEXT_NODE) {
    target.replaceWith(source);
    return;
  }
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  const sourceChildren = [...source.childNodes];
  while (target.childNodes.length > sourceChildren.length) target.lastChild.remove();
  sourceChildren.forEach((child, index) => {
    if (index < target.childNodes.length) patchNode(target.childNodes[index], child);
    else target.append(child);
  });
}

const renderedRows = new WeakMap();

/**
 * Make the children of `container` match `models`, which are JSON values with a unique `key`.
 * A row keeps its element, so an update interrupts no click, focus or text selection.
 */
export function renderList(container, models, createRow) {
  const previousRows = renderedRows.get(container) ?? new Map();
  const rows = new Map();
  for (const model of models) {
    const signature = JSON.stringify(model);
    const row = previousRows.get(model.key) ?? { signature, element: createRow(model) };
    if (row.signature !== signature) patchNode(row.element, createRow(model));
    rows.set(model.key, { signature, element: row.element });
  }
  for (const [key, { element }] of previousRows) {
    if (!rows.has(key)) element.remove();
  }
  let nextElement = container.firstChild;
  for (const { element } of rows.values()) {
    if (element === nextElement) nextElement = element.nextSibling;
    else container.insertBefore(element, nextElement);
  }
  renderedRows.set(container, rows);
}

/** Fill a description list with the `fields` that have a text. */
export function renderFields(list, fields) {
  const models = Object.entries(fields)
    .filter(([, text]) => text)
    .flatMap(([name, text]) => [
      { key: `dt ${name}`, tagName: "dt", text: name },
      { key: `dd ${name}`, tagName: "dd", text },
    ]);
  renderList(list, models, ({ tagName, text }) => createElement(tagName, {}, text));
}
