// The files that are still on a truck, and the requests for them.

import {callApi} from "./client.js";
import {createBadge, createElement, createNotice, createSection, createTable, isPointerOver} from "./elements.js";
import {formatBytes, formatCount, formatFileCount, formatLabel, formatRecording, formatTime} from "./format.js";
import {createPanel, createRangeForm, createTextInput} from "./panel.js";
import {describePattern, getNameHex, getPatternHex, makeLiteralPattern, makePatternHex} from "./pattern.js";
import {createFileFilter} from "./search.js";

const MAX_ENDED_REQUEST_COUNT = 10;
const MAX_FILE_COUNT = 50;
const MAX_LISTING_AGE_MS = 60000;
const MIN_IDLE_TIME_MS = 30000;
const STATE_TONES = new Map([["done", "good"], ["uploading", "good"], ["pending", "warning"], ["failed", "critical"]]);

const isOpen = (request) => ["pending", "uploading"].includes(request.state);

const createStateBadge = ({state}) => createBadge(formatLabel(state), STATE_TONES.get(state));

const hasUnsavedFile = (request) => request.saved_file_count < request.matched_file_count;

const hasNoMatch = (request) => request.state === "done" && request.matched_file_count === 0;

function createRequestBadge(request, blockingCause) {
  // A requested file may use any link.
  if (request.state === "uploading" && blockingCause && blockingCause !== "no_unmetered_link") {
    return createBadge(`blocked: ${formatLabel(blockingCause)}`, "warning");
  }
  if (hasNoMatch(request)) return createBadge("no match", "warning");
  return createStateBadge(request.state === "done" && hasUnsavedFile(request) ? {state: "failed"} : request);
}

function describeEmptySearch({files, omitted_file_count: omittedCount, report_time: time}) {
  const outcome = omittedCount > 0 ? `None of the ${formatFileCount(files.length)} in the list matches.`
    : files.length ? "No file in the list matches." : "The spool was empty.";
  return `${outcome} The list lacks what was recorded after ${formatTime(time)} UTC; ask for a new list.`;
}

function describeProgress(request) {
  if (request.state === "pending") return "waiting for the truck";
  if (request.matched_file_count === 0) return request.state === "done" ? "no file matched" : "–";
  return `${formatCount(request.saved_file_count)} of ${formatFileCount(request.matched_file_count)} saved, `
    + formatBytes(request.matched_bytes);
}

async function fetchRequests(truck) {
  const requests = [];
  let cursor = null;
  do {
    const page = await callApi("/v1/requests", {truck, cursor});
    requests.push(...page.requests);
    cursor = page.next_cursor;
  } while (cursor);
  return requests.sort((left, right) => Date.parse(right.creation_time) - Date.parse(left.creation_time));
}

// Calls `handleSavedFiles` whenever the requests have saved more files, and `handleRequests` with every list.
export function createRequestsSection(truck, handleSavedFiles, handleRequests) {
  let blockingCause = null;
  const createCancelButton = ({id}) => [
    panel.createActionButton("Cancel", () => callApi("/v1/request", {truck, id}, "DELETE"), id),
    panel.createRowError(id)];
  const describeRange = ({since, until}) => (since || until ? `${formatTime(since)} to ${formatTime(until)}` : "any");
  const columns = [
    {title: "Pattern", kind: "text", render: describePattern},
    {title: "Recorded (UTC)", render: describeRange},
    {title: "Requested (UTC)", render: (request) => `${formatTime(request.creation_time)} by ${request.operator}`},
    {title: "State", render: (request) => createRequestBadge(request, blockingCause)},
    {title: "Progress", render: describeProgress},
    {title: "", kind: "number", render: (request) => isOpen(request) && createCancelButton(request)},
  ];
  let savedCount = null;
  const panel = createPanel(async () => {
    const requests = await fetchRequests(truck);
    const count = requests.reduce((sum, request) => sum + request.saved_file_count, 0);
    if (savedCount !== null && count > savedCount) handleSavedFiles();
    savedCount = count;
    handleRequests(requests);
    return requests;
  }, (requests) => {
    const ended = requests.filter((request) => !isOpen(request)).slice(0, MAX_ENDED_REQUEST_COUNT);
    return createTable(columns, [...requests.filter(isOpen), ...ended], "No recent request.");
  });
  const pattern = createTextInput("pattern", "Pattern, such as camera/*.mp4", {required: true});
  const form = createRangeForm(pattern, createElement("button.primary", "Request"), (range, button) => panel.runAction(
    button, () => callApi("/v1/requests", {truck, pattern: pattern.value, ...range}, "POST")));
  form.classList.add("operator-only");
  function setBlockingCause(cause) {
    if (cause === blockingCause) return;
    blockingCause = cause;
    panel.showContent();
  }
  const element = createSection("requests", "Requests", [], [form, panel.element]);
  return {element, reload: panel.reload, setBlockingCause};
}

// Calls `handleRequest` after it has created a request.
export function createSpoolSection(truck, handleRequest) {
  let listing = null;
  let fetchTimeMs = 0;
  let orderedVersion = 0;
  const requestsByPattern = new Map(); // By its bytes, since its text may be ambiguous.
  let rangeRequests = [];
  const patternMatches = new Map(); // By the bytes of a pattern and a name.

  const hasPointerOverRows = () => isPointerOver(panel.element.querySelector("tbody"));

  // A listing has up to 100,000 files, so a search or a poll uses the last one. Another one would
  // also move the rows under the pointer.
  async function getListing() {
    if (listing && hasPointerOverRows()) return listing;
    if (listing && listing.order_version >= orderedVersion && performance.now() - fetchTimeMs < MAX_LISTING_AGE_MS) {
      return listing;
    }
    return callApi("/v1/spool", {truck}).then((response) => {
      if (listing && hasPointerOverRows()) return listing;
      response.files.sort((left, right) => Date.parse(right.modification_time) - Date.parse(left.modification_time));
      [listing, fetchTimeMs] = [response, performance.now()];
      return response;
    });
  }

  // An ended request counts until the truck sends a later list. The latest is first.
  function listRequests(file) {
    return [makePatternHex(file), getNameHex(file)].flatMap((pattern) => requestsByPattern.get(pattern) || []).filter(
      (request) => isOpen(request) || Date.parse(request.creation_time) >= Date.parse(listing.report_time));
  }

  // False until the console has answered, which has the agents' rules for patterns.
  function matchesPattern(request, file) {
    const parameters = {pattern: {hex: getPatternHex(request)}, name: {hex: getNameHex(file)}};
    const key = JSON.stringify(parameters);
    if (!patternMatches.has(key)) {
      patternMatches.set(key, false);
      callApi("/match", parameters).then((isMatch) => {
        patternMatches.set(key, isMatch);
        if (isMatch) panel.showContent();
      }, () => patternMatches.delete(key));
    }
    return patternMatches.get(key);
  }

  // A request covers only the files that exist when it reaches the truck.
  function hasRangeRequest(file) {
    const [startMs, endMs] = [file.recording_start_time, file.modification_time].map(Date.parse);
    const isSaved = (request) => request.state === "done" && !hasNoMatch(request) && !hasUnsavedFile(request)
      && Date.parse(request.creation_time) >= Date.parse(listing.report_time);
    return rangeRequests.some((request) => (isOpen(request) || isSaved(request))
      && endMs <= Date.parse(request.creation_time) && !(endMs < Date.parse(request.since))
      && !(startMs + 1000 > Date.parse(request.until)) && matchesPattern(request, file));
  }

  // A loop recorder reuses its names. A file that was written just before its listing may still grow.
  function getModificationLimit({state, modification_time: time}) {
    const isFinished = state !== "open" && Date.parse(listing.report_time) - Date.parse(time) >= MIN_IDLE_TIME_MS;
    return isFinished ? new Date(Date.parse(time) + 1000).toISOString() : null; // A listing has whole seconds.
  }

  function createRequestButton(file) {
    const requests = listRequests(file);
    if (requests.some((request) => isOpen(request) || request.saved_file_count > 0) || hasRangeRequest(file)) {
      return createBadge("requested", "good");
    }
    const name = getNameHex(file);
    const isGone = requests.some((request) => request.state === "done");
    return [panel.createActionButton("Request", async () => {
      const pattern = makeLiteralPattern(file, listing.files);
      await callApi("/v1/requests", {truck, pattern, modified_before: getModificationLimit(file)}, "POST");
      await handleRequest();
    }, name), panel.createRowError(name) || (isGone && createElement("div.row-error.critical",
      "Not saved: the file has changed, failed or left the truck since this list.", {role: "alert"}))];
  }

  function showRequests(requests) {
    requestsByPattern.clear();
    rangeRequests = requests.filter(({since, until}) => since || until);
    for (const request of requests.filter(({since, until}) => !since && !until)) {
      const pattern = getPatternHex(request);
      requestsByPattern.set(pattern, [...requestsByPattern.get(pattern) || [], request]);
    }
    panel.clearTemporaryErrors();
    panel.showContent();
  }

  const columns = [
    {title: "Name", kind: "text", render: (file) => file.name},
    {title: "Recorded (UTC)", render: formatRecording},
    {title: "Size", kind: "number", render: (file) => formatBytes(file.size)},
    {title: "State", render: createStateBadge},
    {title: "", kind: "number", render: createRequestButton},
  ];
  const panel = createPanel(getListing, (spool) => {
    const matches = spool.files.filter(createFileFilter(search.value));
    const files = matches.slice(0, MAX_FILE_COUNT);
    const totalCount = spool.files.length + spool.omitted_file_count;
    return [
      spool.order_version < orderedVersion && createNotice("Waiting for the truck to send a new list.", ""),
      spool.ordered === false
        && createNotice("The list is unordered: its agent has no session number, so a later list may exist.", ""),
      spool.omitted_file_count > 0 && createNotice(`The list omits ${formatFileCount(spool.omitted_file_count)}. `
        + "A request by pattern and time finds those too.", "warning"),
      createTable(columns, files, describeEmptySearch(spool)),
      matches.length > files.length && createNotice(
        `Only the newest ${files.length} of ${formatCount(matches.length)} matches are shown. Narrow the search.`, ""),
      createElement("div.toolbar.muted",
        `${files.length} of ${formatFileCount(totalCount)}, as listed at ${formatTime(spool.report_time)} UTC`),
    ];
  }, true);
  const search = createTextInput("search", "Search name or time", {oninput: panel.reload});
  const refreshButton = panel.createActionButton("Ask for a new list", async () => {
    ({order_version: orderedVersion} = await callApi("/v1/spool/refresh", {truck}, "POST"));
  });
  const element = createSection("spool", "On the truck", [refreshButton, search], panel.element);
  return {element, reload: panel.reload, showRequests};
}
