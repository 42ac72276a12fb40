// Requests to the gateway.

const REQUEST_TIMEOUT_MS = 15000;

const commonHeaders = {};

/** Make any other node's gateway refuse the later requests, if it takes over this port. */
export function setNodeId(nodeId) {
  commonHeaders["Cellmesh-Node-Id"] = nodeId;
}

/** Return the JSON response. An error has the HTTP `status` if the gateway answered. */
export async function requestJson(path, options = {}) {
  const response = await fetch(path, {
    ...options,
    headers: { ...commonHeaders, ...options.headers },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) {
    throw Object.assign(new Error(await response.text()), { status: response.status });
  }
  return response.json();
}

export const postJson = (path, body) =>
  requestJson(path, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  });

/** Describe the error of a write that can be repeated without harm. */
export function describeWriteError({ status, message }) {
  if (status === 400) return `Refused: ${message}`;
  return `Not confirmed, so try again: ${status ? message : "the gateway does not respond"}`;
}

/** Call `update` repeatedly, with `intervalMs` between the end of one call and the next. */
export async function startPolling(update, intervalMs) {
  try {
    await update();
  } finally {
    setTimeout(() => startPolling(update, intervalMs), intervalMs);
  }
}
