// The health of each server.

import {createBadge, createElement, createNotice, createSection, createTable, setChildren} from "./elements.js";
import {formatBytes, formatCount} from "./format.js";

// The servers that are in service. A single server has no map, so its row comes from its own status.
export function listServers(status) {
  if (status.servers.length > 0) return status.servers.filter((server) => server.state !== "drained");
  const {connections, stored_bytes: storedBytes, disk_free_bytes: freeBytes} = status.metrics;
  return [{...status, state: "single", reachable: true, connection_count: connections, stored_bytes: storedBytes,
    free_bytes: freeBytes}];
}

function describeHealth(server) {
  if (server.ready) return createBadge("ready", "good");
  return server.reachable ? [createBadge("not ready", "warning"), server.unready_cause]
    : createBadge("no answer", "critical");
}

function makeNumberColumn(title, field, formatValue) {
  return {title, kind: "number", render: (server) => (server.reachable ? formatValue(server[field]) : "–")};
}

const COLUMNS = [
  {title: "Server", kind: "text", render: (server) => server.name},
  {title: "Health", kind: "text", render: describeHealth},
  {title: "Zone", render: (server) => server.zone || "–"},
  {title: "Address", render: (server) => server.listen},
  {title: "State", render: (server) => server.state},
  {title: "Version", render: (server) => server.version || "–"},
  makeNumberColumn("Connections", "connection_count", formatCount),
  makeNumberColumn("Stored", "stored_bytes", formatBytes),
  makeNumberColumn("Free", "free_bytes", formatBytes),
];

export function createServersView() {
  const content = createElement("div");
  return {
    title: "Servers",
    elements: [createSection("server-list", "Servers", [], content)],
    showFleet({status}) {
      const warnings = status.warnings.map((text) => createNotice(`${status.name} reports: ${text}`, "warning"));
      setChildren(content, [warnings, createTable(COLUMNS, listServers(status), "")]);
    },
  };
}
