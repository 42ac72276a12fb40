// Text for durations, times and coordinates.

const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const dateTimeFormat = new Intl.DateTimeFormat(undefined, {
  dateStyle: "medium",
  timeStyle: "short",
});

// An age is an upper bound, so `round` is `Math.floor` only for a lower bound.
export function formatDuration(durationS, round = Math.ceil) {
  if (round(durationS) < 60) return `${round(durationS)} s`;
  const minutes = round(durationS / 60);
  if (minutes < 60) return `${minutes} min`;
  if (minutes < 48 * 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return `${round(minutes / (24 * 60))} days`;
}

function formatAge(ageS, isMinimum) {
  if (ageS === null) return "unknown";
  return `${isMinimum ? `at least ${formatDuration(ageS, Math.floor)}` : formatDuration(ageS)} ago`;
}

export const formatHeardAge = (radio) => formatAge(radio.heardAgeS, radio.is_heard_age_minimum);

export function formatFixAge({ fixAgeS, is_fix_age_minimum, is_fix_age_maximum }) {
  if (!is_fix_age_maximum) return formatAge(fixAgeS, is_fix_age_minimum);
  return is_fix_age_minimum ? "unknown" : `at most ${formatAge(fixAgeS, false)}`;
}

export function formatTimestamp(timestamp) {
  const date = new Date(timestamp * 1000);
  const isToday = date.toDateString() === new Date().toDateString();
  return (isToday ? timeFormat : dateTimeFormat).format(date);
}

export const formatCoordinates = ({ latitude, longitude }) =>
  `${latitude.toFixed(5)}, ${longitude.toFixed(5)}`;
