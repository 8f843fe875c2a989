// One truck: its last report, its requests, and its files.

import {callApi, startPolling} from "./client.js";
import {
  createBadge, createElement, createLabelBadges, createMeter, createNotice, createProblemBadges, createSection,
  createTable, createTile, setChildren,
} from "./elements.js";
import {formatAge, formatBytes, formatFileCount, formatLabel, formatTime} from "./format.js";
import {createPanel} from "./panel.js";
import {createRequestsSection, createSpoolSection} from "./retrieval.js";
import {createSavedFilesSection} from "./saved_files.js";

const POLL_INTERVAL_MS = 2000;
const SAVED_FILES_POLL_INTERVAL_MS = 5000;
const DOCUMENT_TONES = new Map([["applied", "good"], ["rejected", "critical"], ["rolled_back", "critical"]]);

function describeQuota({month_bytes: usedBytes, monthly_quota_bytes: quotaBytes, quota_state: state}) {
  if (quotaBytes) return [createMeter(usedBytes / quotaBytes), ` of ${formatBytes(quotaBytes)}, ${state}`];
  return state === "unmetered" ? state : "–";
}

function listLinkColumns(isConnected) {
  const describeState = ({state}) => createBadge(formatLabel(state), isConnected && state === "active" ? "good" : "");
  return [
    {title: "Link", kind: "text", render: (link) => link.name},
    {title: isConnected ? "State" : "Last state", render: describeState},
    {title: "Kind", render: (link) => link.kind || "–"},
    {title: "Rate", kind: "number", render: (link) => `${(link.bytes_per_second / 125000).toFixed(1)} Mbit/s`},
    {title: "This month", kind: "number", render: (link) => formatBytes(link.month_bytes)},
    {title: "Last month", kind: "number",
      render: ({previous_month_bytes: size}) => (size === null ? "–" : formatBytes(size))},
    {title: "Quota", render: describeQuota},
  ];
}

const DOCUMENT_COLUMNS = [
  {title: "Document", render: ([kind]) => formatLabel(kind)},
  {title: "State", render: ([, {state}]) => createBadge(formatLabel(state), DOCUMENT_TONES.get(state))},
  {title: "Latest version", kind: "number", render: ([, entry]) => String(entry.version)},
  {title: "In effect", kind: "number", render: ([, entry]) => String(entry.applied_version || "–")},
  {title: "Error", kind: "text", render: ([, entry]) => entry.error || "–"},
];

function createTiles(truck) {
  const {spool_used_bytes: usedBytes, spool_capacity_bytes: capacityBytes, oldest_file: oldest, certificate} = truck;
  const describeAge = (time) => formatAge(time, truck.server_time_ms);
  return createElement("div.tiles", [
    createTile("Last contact", describeAge(truck.last_contact), {detail: `${formatTime(truck.last_contact)} UTC`}),
    createTile("Backlog", formatBytes(truck.backlog_bytes), {detail: formatFileCount(truck.backlog_file_count)}),
    createTile("Oldest waiting file", oldest && oldest.modification_time ? describeAge(oldest.modification_time) : "–",
      {detail: oldest && oldest.name}),
    createTile("Spool", capacityBytes ? `${Math.round(100 * usedBytes / capacityBytes)}% full` : "–",
      {detail: capacityBytes > 0 && `${formatBytes(usedBytes)} of ${formatBytes(capacityBytes)}`}),
    createTile("Agent", truck.agent_version || "–",
      {detail: certificate && `certified until ${certificate.expiry_time.slice(0, 10)}`}),
  ]);
}

function describeReport(truck) {
  const {last_error: error, dropped_file_count: droppedCount} = truck;
  const documents = Object.entries(truck.documents);
  const fallbacks = Object.entries(truck.fallbacks).map(
    ([cause, count]) => createBadge(`${formatLabel(cause)}: ${count}`));
  return [
    createTiles(truck),
    error && createNotice(
      `Last error${error.time ? `, ${formatAge(error.time, truck.server_time_ms)}` : ""}: ${error.message}`, "warning"),
    droppedCount > 0 && createNotice(
      `Deleted unsaved, for space or age: ${formatFileCount(droppedCount)}, ${formatBytes(truck.dropped_bytes)}.`),
    createSection("links", "Links", fallbacks,
      createTable(listLinkColumns(truck.connection_count > 0), truck.links, "The truck has reported no link.")),
    documents.length > 0 && createSection("documents", "Configuration", [], createTable(DOCUMENT_COLUMNS, documents)),
  ];
}

export function createTruckView(query, {signal}) {
  const name = query.get("name") || "–";
  const badges = createElement("span");
  const report = createPanel(() => callApi("/truck", {truck: name}), (truck) => {
    const connection = truck.connection_count ? createBadge("connected", "good") : createBadge("offline");
    setChildren(badges, [connection, createProblemBadges(truck), createLabelBadges(truck)]);
    requests.setBlockingCause(truck.blocked_by);
    return describeReport(truck);
  });
  const savedFiles = createSavedFilesSection(name);
  const requests = createRequestsSection(name, savedFiles.reload, (list) => spool.showRequests(list));
  const spool = createSpoolSection(name, requests.reload);
  startPolling(() => savedFiles.reload().then(() => SAVED_FILES_POLL_INTERVAL_MS), signal);
  startPolling(() => Promise.all([report.reload(), requests.reload(), spool.reload()]).then(() => POLL_INTERVAL_MS),
    signal);
  report.element.id = "report";
  const heading = createElement("div.heading", [createElement("h1", name), badges]);
  // A new request must not move the rows of the spool.
  return {title: name, elements: [heading, report.element, spool.element, requests.element, savedFiles.element]};
}
