// The search in a truck's listing.

import {formatRecording} from "./format.js";

const DAY_MS = 86400000;
const TIME_SYNTAX = /^(?:(\d{4}-\d\d-\d\d)[ T])?(\d\d?):(\d\d)(?::(\d\d))?Z?$/;

// Returns a test for files. A time, such as "14:03" on any day or "2027-01-08 14:03:10", selects the recordings
// that overlap that minute or second. Any other text is a part of the name or of the times.
export function createFileFilter(text) {
  const match = TIME_SYNTAX.exec(text.trim());
  if (!match) return (file) => `${file.name} ${formatRecording(file)}`.includes(text);
  const [, date, hours, minutes, seconds] = match;
  const offsetMs = 1000 * (3600 * hours + 60 * minutes + Number(seconds || 0));
  const lengthMs = seconds ? 1000 : 60000;
  return (file) => {
    const endMs = Math.max(Date.parse(file.modification_time), file.state === "open" ? Date.now() : 0);
    const sinceMs = offsetMs + (date ? Date.parse(date) : Math.floor((endMs - offsetMs) / DAY_MS) * DAY_MS);
    return file.name.includes(text) || (endMs >= sinceMs && Date.parse(file.recording_start_time) < sinceMs + lengthMs);
  };
}
