// A truck's saved files, with their download and playback.

import {callApi, checkContent, makeUrl} from "./client.js";
import {createBadge, createElement, createLabelBadges, createSection, createTable, isPointerOver} from "./elements.js";
import {formatBytes, formatRecording, formatTime} from "./format.js";
import {createPanel, createRangeForm, createTextInput} from "./panel.js";
import {getNameHex} from "./pattern.js";

const PAGE_SIZE = 100;
// A time range can leave many pages of the API empty.
const MAX_CALLS_PER_PAGE = 50;
const MAX_LATEST_AGE_MS = 60000;

const getNameParameter = (upload) => (upload.name_hex ? {hex: upload.name_hex} : upload.name);

const getRows = ({uploads, offset}) => uploads.slice(offset, offset + PAGE_SIZE);

function makeContentUrl(upload) {
  const name = getNameParameter(upload);
  const partial = upload.complete === false;
  return makeUrl("/content", {truck: upload.truck, name, upload_id: upload.upload_id, partial});
}

function playClip(upload) {
  const dialog = document.querySelector("dialog");
  const video = dialog.querySelector("video");
  const error = document.getElementById("player-error");
  document.getElementById("player-title").textContent = upload.name;
  document.getElementById("player-close").onclick = () => dialog.close();
  dialog.onclose = () => {
    if (dialog.open) return;
    video.removeAttribute("src");
    video.load(); // Ends the download.
  };
  error.hidden = true;
  video.onerror = async () => {
    error.textContent = await checkContent(makeContentUrl(upload), upload.committed_offset).then(
      () => "The file is damaged, or this browser lacks its codec. Try the download.", (failure) => failure.message);
    error.hidden = false;
  };
  video.src = makeContentUrl(upload);
  dialog.showModal();
}

function describeState(upload) {
  if (upload.complete === null) return createBadge("one copy", "warning");
  if (!upload.complete) return createBadge("partial", "warning");
  return createBadge(upload.export_key ? "exported" : "complete", "good");
}

// By the bytes of each name of the page that has several versions, or may have others outside the time range: the
// upload id of its latest. A refresh reuses the `previous` result for a lone version, since each costs a call.
async function findLatestIds(uploads, offset, isComplete, {since, until}, previous) {
  const versionsByName = new Map(uploads.slice(offset, offset + PAGE_SIZE).map((upload) => [getNameHex(upload), []]));
  for (const upload of uploads) (versionsByName.get(getNameHex(upload)) || []).push(upload);
  const isReused = Boolean(previous) && performance.now() - previous.timeMs < MAX_LATEST_AGE_MS;
  const latestIds = new Map();
  await Promise.all(Array.from(versionsByName, async ([name, versions]) => {
    if ((versions.length === 1 && !since && !until) || !versions.some((upload) => upload.complete)) return;
    if (versions.length === 1 && isReused && previous.has(name)) return void latestIds.set(name, previous.get(name));
    const hasAllVersions = !since && !until && (isComplete || versions.at(-1) !== uploads.at(-1))
      && versions.every((upload) => upload.complete !== null);
    const latest = hasAllVersions
      ? versions.reduce((left, right) => (right.completion_sequence > left.completion_sequence ? right : left))
      : await callApi("/v1/upload", {truck: versions[0].truck, name: getNameParameter(versions[0])}).catch(() => ({}));
    latestIds.set(name, latest.upload_id);
  }));
  return Object.assign(latestIds, {timeMs: isReused ? previous.timeMs : performance.now()});
}

export function createSavedFilesSection(truck) {
  // A refresh reads at least `minCallCount` pages of the API again, so that it loses no search progress.
  const startListing = (filter, offset, minCallCount = 0) => (
    {filter, offset, uploads: [], cursor: "", callCount: 0, minCallCount});
  let listing = startListing({}, 0);

  // Returns `listing` with the uploads of its current page. Its cursor is null after the last one.
  async function extendListing() {
    let {uploads, cursor, callCount, offset} = listing;
    const {filter, minCallCount, isRefresh} = listing;
    const maxCallCount = Math.max(minCallCount, callCount + MAX_CALLS_PER_PAGE);
    for (; cursor !== null && uploads.length <= offset + PAGE_SIZE && callCount < maxCallCount; ++callCount) {
      const page = await callApi("/v1/uploads", {truck, cursor, ...filter});
      [uploads, cursor] = [uploads.concat(page.uploads), page.next_cursor];
    }
    if (cursor === null && offset >= uploads.length) offset = Math.max(0, uploads.length - PAGE_SIZE);
    const previousIds = isRefresh && shownListing && shownListing.latestIds;
    const latestIds = await findLatestIds(uploads, offset, cursor === null, filter, previousIds);
    return {filter, offset, uploads, cursor, callCount, minCallCount: 0, latestIds};
  }

  // A refresh must not move another file's buttons under the pointer.
  async function loadListing() {
    const {isRefresh} = listing;
    const result = await extendListing();
    if (!isRefresh || !isPointerOver(panel.element.querySelector("tbody"))) return result;
    const rows = getRows(result);
    const keepsRows = getRows(shownListing).every((upload, index) => rows[index]
      && rows[index].upload_id === upload.upload_id && getNameHex(rows[index]) === getNameHex(upload));
    return keepsRows ? result : shownListing;
  }

  function showListing(newListing, isRefresh = false) {
    listing = {...newListing, isRefresh};
    return panel.reload();
  }

  function createDownloadLink(upload) {
    const href = makeContentUrl(upload);
    return [createElement("a.button", "Download", {href, download: "", onclick(event) {
      event.preventDefault();
      panel.runAction(event.target, async () => {
        await checkContent(href, upload.committed_offset);
        createElement("a", [], {href, download: ""}).click();
      }, href);
    }}), panel.createRowError(href)];
  }

  const isLatest = (upload) => shownListing.latestIds.get(getNameHex(upload)) === upload.upload_id;
  const columns = [
    {title: "Name", kind: "text", render: (upload) => upload.name},
    {title: "Labels", kind: "text", render: createLabelBadges},
    {title: "Recorded (UTC)", render: formatRecording},
    {title: "Saved (UTC)", render: (upload) => formatTime(upload.completion_time)},
    {title: "Size", kind: "number", render: ({committed_offset: size}) => size === null ? "-" : formatBytes(size)},
    {title: "State", render: (upload) => [describeState(upload), isLatest(upload) && createBadge("latest")]},
    {title: "", kind: "number", render: (upload) => [
      /\.(mov|mp4|webm)$/i.test(upload.name) && createElement("button", "Play", {
        value: upload.upload_id, onclick: () => playClip(upload)}),
      createDownloadLink(upload),
    ]},
  ];
  let shownListing = null;
  const panel = createPanel(loadListing, (result) => {
    if (shownListing !== result) [listing, shownListing] = [result, result];
    const {offset, uploads, cursor} = result;
    const rows = getRows(result);
    // Both keep their position, and count from the last click, so that a double click turns two pages.
    const createButton = (title, step, isEnabled) => createElement("button", title, {
      value: step, disabled: !isEnabled,
      onclick: () => showListing({...listing, offset: Math.max(0, listing.offset + step)})});
    const hasNext = cursor !== null || offset + PAGE_SIZE < uploads.length;
    return [createTable(columns, rows, cursor === null ? "No saved file matches." : "No match so far; more follow."),
      (offset > 0 || hasNext) && createElement(
        "div.toolbar", [createButton("Previous", -PAGE_SIZE, offset > 0), createButton("Next", rows.length, hasNext)])];
  });
  const prefix = createTextInput("prefix", "Start of the name");
  const form = createRangeForm(prefix, createElement("button", "Search"),
    (range) => showListing(startListing({prefix: prefix.value, ...range}, 0)));
  return {
    element: createSection("saved-files", "Saved files", [], [form, panel.element]),
    reload: () => showListing(
      startListing(listing.filter, listing.offset, Math.max(listing.callCount, listing.minCallCount)), true),
  };
}
