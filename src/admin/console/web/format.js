// Numbers and times as text.

const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];

export const formatCount = (count) => count.toLocaleString("en-US");

export const formatFileCount = (count) => `${formatCount(count)} ${count === 1 ? "file" : "files"}`;

export const formatLabel = (identifier) => identifier.replace(/_/g, " ");

export const formatTime = (time) => (time ? `${time.slice(0, 10)} ${time.slice(11, 19)}` : "–");

// Omits the second date if it equals the first.
export function formatRecording({recording_start_time: start, modification_time: end}) {
  if (!start || !end) return formatTime(start || end);
  return `${formatTime(start)} – ${formatTime(end).slice(start.slice(0, 10) === end.slice(0, 10) ? 11 : 0)}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(0, Math.floor(seconds))} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} d`;
}

export function formatAge(time, nowMs) {
  return `${formatDuration((nowMs - Date.parse(time)) / 1000)} ago`;
}
