// A truck's saved files, with their download and playback.

import {callApi, makeUrl} from "./client.js";
import {createBadge, createElement, createSection, createTable} from "./elements.js";
import {formatBytes, formatRecording, formatTime} from "./format.js";
import {createPanel, createRangeForm, createTextInput} from "./panel.js";

const PAGE_SIZE = 100;
// A time range can leave many pages of the API empty.
const MAX_CALLS_PER_PAGE = 50;

function makeContentUrl(upload) {
  const name = upload.name_hex ? {hex: upload.name_hex} : upload.name;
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
  video.onerror = () => error.removeAttribute("hidden");
  video.src = makeContentUrl(upload);
  dialog.showModal();
}

function describeState(upload) {
  if (upload.complete === null) return createBadge("one copy", "warning");
  if (!upload.complete) return createBadge("partial", "warning");
  return createBadge(upload.export_key ? "exported" : "complete", "good");
}

const COLUMNS = [
  {title: "Name", kind: "text", render: (upload) => upload.name},
  {title: "Recorded (UTC)", render: formatRecording},
  {title: "Saved (UTC)", render: (upload) => formatTime(upload.completion_time)},
  {title: "Size", kind: "number", render: ({committed_offset: size}) => size === null ? "-" : formatBytes(size)},
  {title: "State", render: describeState},
  {title: "", kind: "number", render: (upload) => [
    /\.(mov|mp4|webm)$/i.test(upload.name) && createElement("button", "Play", {
      value: upload.upload_id, onclick: () => playClip(upload)}),
    createElement("a.button", "Download", {href: makeContentUrl(upload), download: ""}),
  ]},
];

export function createSavedFilesSection(truck) {
  // A refresh reads at least `minCallCount` pages of the API again, so that it loses no search progress.
  const startListing = (filter, offset, minCallCount = 0) => (
    {filter, offset, uploads: [], cursor: "", callCount: 0, minCallCount});
  let listing = startListing({}, 0);

  // Returns `listing` with the uploads of its current page. Its cursor is null after the last one.
  async function extendListing() {
    let {uploads, cursor, callCount, offset} = listing;
    const {filter, minCallCount} = listing;
    const maxCallCount = Math.max(minCallCount, callCount + MAX_CALLS_PER_PAGE);
    for (; cursor !== null && uploads.length <= offset + PAGE_SIZE && callCount < maxCallCount; ++callCount) {
      const page = await callApi("/v1/uploads", {truck, cursor, ...filter});
      [uploads, cursor] = [uploads.concat(page.uploads), page.next_cursor];
    }
    if (cursor === null && offset >= uploads.length) offset = Math.max(0, uploads.length - PAGE_SIZE);
    return {filter, offset, uploads, cursor, callCount, minCallCount: 0};
  }

  function showListing(newListing) {
    listing = newListing;
    return panel.reload();
  }

  const panel = createPanel(extendListing, (result) => {
    listing = result;
    const {offset, uploads, cursor} = result;
    const rows = uploads.slice(offset, offset + PAGE_SIZE);
    // Both keep their position, and count from the last click, so that a double click turns two pages.
    const createButton = (title, step, isEnabled) => createElement("button", title, {
      value: step, disabled: !isEnabled,
      onclick: () => showListing({...listing, offset: Math.max(0, listing.offset + step)})});
    const hasNext = cursor !== null || offset + PAGE_SIZE < uploads.length;
    return [createTable(COLUMNS, rows, cursor === null ? "No saved file matches." : "No match so far; more follow."),
      (offset > 0 || hasNext) && createElement(
        "div.toolbar", [createButton("Previous", -PAGE_SIZE, offset > 0), createButton("Next", rows.length, hasNext)])];
  });
  const prefix = createTextInput("prefix", "Start of the name");
  const form = createRangeForm(prefix, createElement("button", "Search"),
    (range) => showListing(startListing({prefix: prefix.value, ...range}, 0)));
  return {
    element: createSection("saved-files", "Saved files", [], [form, panel.element]),
    reload: () => showListing(
      startListing(listing.filter, listing.offset, Math.max(listing.callCount, listing.minCallCount))),
  };
}
