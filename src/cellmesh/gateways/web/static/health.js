// The figures above the list of repeaters, and the overdue thresholds that follow from them.

import { getElement, renderFields, renderText } from "./dom.js";
import { formatDuration } from "./format.js";

const formatPercent = (ratio) => `${(100 * ratio).toFixed(ratio < 0.1 ? 1 : 0)}%`;
const describeCycle = ({ cycle_s }) =>
  cycle_s === null ? "not measured yet" : `heard within ${formatDuration(cycle_s)}`;

function describeBacklog({ unfinished_message_count: count, oldest_unfinished_age_s: ageS }) {
  if (count === null) return "unknown";
  return count ? `${count} unfinished, the oldest for ${formatDuration(ageS)}` : "none unfinished";
}

export function renderHealth(health) {
  const { channel_use, transmit_use, median_heard_age_s, max_message_delay_s } = health;
  renderFields(getElement("health"), {
    Channel:
      channel_use === null
        ? "not measured yet"
        : `at least ${formatPercent(channel_use)} busy here; you send ${formatPercent(transmit_use)}`,
    "Map age":
      median_heard_age_s === null
        ? "unknown"
        : `median ${formatDuration(median_heard_age_s)}, ` +
          `95% within ${formatDuration(health.p95_heard_age_s)}`,
    "Your messages": describeBacklog(health),
    Arrivals:
      max_message_delay_s === null
        ? "none timed in 15 min"
        : `delayed up to ${formatDuration(max_message_delay_s)}`,
    "Most radios": describeCycle(health.radios),
    "Most repeaters": describeCycle(health.repeaters),
  });
  const [radios, repeaters] = [health.radios, health.repeaters].map(({ overdue_threshold_s }) =>
    formatDuration(overdue_threshold_s),
  );
  const suffix = radios === repeaters ? "" : `, repeaters ${repeaters}`;
  renderText("automatic-threshold", `Auto: ${radios}${suffix}`);
}
