// A truck's saved files, with their download and playback.

import {callApi, makeUrl} from "./client.js";
import {createBadge, createElement, createSection, createTable} from "./elements.js";
import {formatBytes, formatTime} from "./format.js";
import {createPanel, createRangeForm, createTextInput} from "./panel.js";

const PAGE_SIZE = 100;
// A time range can leave many pages of the API empty.
const MAX_CALLS_PER_PAGE = 50;

function makeContentUrl(upload) {
  const name = upload.name_hex ? {hex: upload.name_hex} : upload.name;
  return makeUrl("/content", {truck: upload.truck, name, upload_id: upload.upload_id, partial: !upload.complete});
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
  if (!upload.complete) return createBadge("partial", "warning");
  return createBadge(upload.export_key ? "exported" : "complete", "good");
}

const COLUMNS = [
  {title: "Name", kind: "text", render: (upload) => upload.name},
  {title: "Modified (UTC)", render: (upload) => formatTime(upload.modification_time)},
  {title: "Saved (UTC)", render: (upload) => formatTime(upload.completion_time)},
  {title: "Size", kind: "number", render: (upload) => formatBytes(upload.committed_offset)},
  {title: "State", render: describeState},
  {title: "", kind: "number", render: (upload) => [
    /\.(mov|mp4|webm)$/i.test(upload.name) && createElement("button", "Play", {onclick: () => playClip(upload)}),
    createElement("a.button", "Download", {href: makeContentUrl(upload), download: ""}),
  ]},
];

export function createSavedFilesSection(truck) {
  const startListing = (filter, offset) => ({filter, offset, uploads: [], cursor: ""});
  let listing = startListing({}, 0);

  // Returns `listing` with the uploads of its current page. Its cursor is null after the last one.
  async function extendListing() {
    let {uploads, cursor} = listing;
    const {filter, offset} = listing;
    const endOffset = offset + PAGE_SIZE;
    for (let count = 0; cursor !== null && uploads.length <= endOffset && count < MAX_CALLS_PER_PAGE; ++count) {
      const page = await callApi("/v1/uploads", {truck, cursor, ...filter});
      [uploads, cursor] = [uploads.concat(page.uploads), page.next_cursor];
    }
    return {filter, offset, uploads, cursor};
  }

  function showListing(newListing) {
    listing = newListing;
    return panel.reload();
  }

  const panel = createPanel(extendListing, (result) => {
    listing = result;
    const {offset, uploads, cursor} = result;
    const rows = uploads.slice(offset, offset + PAGE_SIZE);
    const createButton = (title, newOffset) => createElement(
      "button", title, {value: newOffset, onclick: () => showListing({...listing, offset: newOffset})});
    const buttons = [offset > 0 && createButton("Previous", Math.max(0, offset - PAGE_SIZE)),
      (cursor !== null || offset + PAGE_SIZE < uploads.length) && createButton("Next", offset + rows.length)];
    return [createTable(COLUMNS, rows, cursor === null ? "No saved file matches." : "No match so far; more follow."),
      buttons.some(Boolean) && createElement("div.toolbar", buttons)];
  });
  const prefix = createTextInput("prefix", "Start of the name");
  const form = createRangeForm(prefix, createElement("button", "Search"),
    (range) => showListing(startListing({prefix: prefix.value, ...range}, 0)));
  return {
    element: createSection("saved-files", "Saved files", [], [form, panel.element]),
    reload: () => showListing(startListing(listing.filter, listing.offset)),
  };
}
