// The fleet's totals and its table of trucks. The URL's fragment keeps the search, order and page.

import {
  createBadge, createElement, createMeter, createProblemBadges, createSection, createTable, createTile, setChildren,
} from "./elements.js";
import {formatAge, formatBytes, formatCount, formatFileCount, formatLabel} from "./format.js";
import {listServers} from "./servers_view.js";

function createTiles(fleet) {
  const servers = listServers(fleet.status);
  const readyCount = servers.filter((server) => server.ready).length;
  return [
    createTile("Trucks", formatCount(fleet.truck_count)),
    createTile("Connected", formatCount(fleet.connected_count)),
    createTile("Need attention", formatCount(fleet.attention_count), {tone: fleet.attention_count ? "critical" : ""}),
    createTile("Waiting on trucks", formatBytes(fleet.backlog_bytes)),
    createTile("Servers ready", `${readyCount} of ${servers.length}`,
      {tone: readyCount === servers.length ? "good" : "critical"}),
  ];
}

function createLinkBadges(truck) {
  if (truck.connection_count === 0) return createElement("span.muted", "offline");
  return truck.links.map(({name, state}) => Object.assign(
    createBadge(name, state === "active" ? "good" : ""), {title: formatLabel(state)}));
}

function listColumns(nowMs) {
  const createLink = ({name}) => createElement("a", name, {href: `#truck?${new URLSearchParams({name})}`});
  const describeBacklog = (truck) => createElement(
    "span", formatBytes(truck.backlog_bytes), {title: formatFileCount(truck.backlog_file_count)});
  return [
    {title: "Truck", sort: "name", kind: "text", render: createLink},
    {title: "Attention", sort: "attention", kind: "text", render: createProblemBadges},
    {title: "Last contact", sort: "contact", kind: "number", render: (truck) => formatAge(truck.last_contact, nowMs)},
    {title: "Backlog", sort: "backlog", kind: "number", render: describeBacklog},
    {title: "Spool", sort: "spool", render: (truck) => createMeter(truck.spool_ratio)},
    {title: "Quota", sort: "quota", render: (truck) => createMeter(truck.quota_ratio)},
    {title: "Links", render: createLinkBadges},
  ];
}

function describeEmptyList(fleet) {
  if (!fleet.has_all_trucks) return "Unavailable: too few servers answer to list the trucks.";
  return fleet.truck_count ? "No truck matches the search."
    : "No truck has reported yet. Start haul agent on one, and it appears here.";
}

export function createFleetView(query, {reloadFleet}) {
  const state = {search: "", sort: "attention", descending: "true", offset: 0, ...Object.fromEntries(query)};

  function changeState(changes) {
    Object.assign(state, {offset: 0}, changes);
    history.replaceState(null, "", `#fleet?${new URLSearchParams(state)}`);
    reloadFleet();
  }

  function makeSortable(column) {
    const {sort, title} = column;
    if (!sort) return column;
    const isSelected = state.sort === sort;
    const isDescending = state.descending === "true";
    const onclick = () => changeState({sort, descending: String(isSelected ? !isDescending : sort !== "name")});
    const direction = isDescending ? "descending" : "ascending";
    return {...column, title: createElement("button", title, {id: `sort-${sort}`, onclick}),
      ariaSort: isSelected ? direction : null};
  }

  function createPager({offset, trucks, match_count: matchCount, page_size: pageSize}) {
    const createButton = (id, title, newOffset) => createElement("button", title, {
      id, disabled: newOffset < 0 || newOffset >= matchCount, onclick: () => changeState({offset: newOffset})});
    const range = `${formatCount(offset + 1)}–${formatCount(offset + trucks.length)} of ${formatCount(matchCount)} `;
    return matchCount > pageSize && [range, createButton("previous-page", "Previous", offset - pageSize), " ",
      createButton("next-page", "Next", offset + pageSize)];
  }

  const search = createElement("input", [], {
    type: "search", value: state.search, placeholder: "Search name, label, problem or version",
    ariaLabel: "Search",
    oninput: () => changeState({search: search.value})});
  const tiles = createElement("div.tiles");
  const pager = createElement("span.muted");
  const table = createElement("div");
  return {
    title: "Fleet",
    elements: [tiles, createSection("trucks", "Trucks", [pager, search], table)],
    getFleetParameters: () => state,
    showFleet(fleet) {
      setChildren(tiles, createTiles(fleet));
      setChildren(pager, createPager(fleet));
      const columns = listColumns(Date.parse(fleet.status.time)).map(makeSortable);
      setChildren(table, createTable(columns, fleet.trucks, describeEmptyList(fleet)));
    },
  };
}
