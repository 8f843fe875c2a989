// The holds of each case, and the retention rules.

import {callApi, startPolling} from "./client.js";
import {createElement, createSection, createTable} from "./elements.js";
import {formatCount, formatTime} from "./format.js";
import {createPanel} from "./panel.js";

const POLL_INTERVAL_MS = 5000;
const MAX_ROW_COUNT = 1000;

const HOLD_COLUMNS = [
  {title: "Case", kind: "text", render: (hold) => hold.case},
  {title: "Truck", kind: "text", render: ({truck}) => createElement(
    "a", truck, {href: `#truck?${new URLSearchParams({name: truck})}`})},
  {title: "Names starting with", kind: "text", render: (hold) => hold.prefix || "–"},
  {title: "Recorded from (UTC)", render: (hold) => formatTime(hold.since)},
  {title: "Until (UTC)", render: (hold) => formatTime(hold.until)},
  {title: "Added (UTC)", render: (hold) => formatTime(hold.creation_time)},
  {title: "By", kind: "text", render: (hold) => hold.operator},
];

const RULE_COLUMNS = [
  {title: "Pattern", kind: "text", render: (rule) => rule.pattern},
  {title: "Deleted after", kind: "number", render: (rule) => rule.max_age},
];

function renderHolds({holds}) {
  holds.sort((left, right) => left.case.localeCompare(right.case));
  const omittedCount = holds.length - MAX_ROW_COUNT;
  return [createTable(HOLD_COLUMNS, holds.slice(0, MAX_ROW_COUNT), "No file is held."),
    omittedCount > 0 && createElement("p.empty", `haul hold list shows ${formatCount(omittedCount)} more.`)];
}

export function createHoldsView(parameters, {signal}) {
  const holds = createPanel(() => callApi("/v1/holds", {}), renderHolds);
  const retention = createPanel(() => callApi("/v1/retention", {}),
    ({rules}) => createTable(RULE_COLUMNS, rules, "No rule deletes files."));
  startPolling(() => Promise.all([holds.reload(), retention.reload()]).then(() => POLL_INTERVAL_MS), signal);
  return {
    title: "Holds",
    elements: [createSection("hold-list", "Holds", [], holds.element),
      createSection("retention-rules", "Retention rules", [], retention.element)],
  };
}
