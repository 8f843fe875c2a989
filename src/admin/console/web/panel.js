// The parts that the sections of a truck's view share.

import {createLoader} from "./client.js";
import {createElement, createNotice, setChildren} from "./elements.js";

// After this time, a temporary error of an action ends with the next answer of the server.
const MIN_ERROR_DURATION_MS = 5000;
const TEMPORARY_CAUSES = ["unavailable", "timeout"];

// Content that reload() fetches with `load` and builds with `render`. It stays below a later error.
// Unless `isCached`, each result of `load` shows that the server answers.
export function createPanel(load, render, isCached = false) {
  const actionError = createElement("div");
  const loadError = createElement("div");
  const content = createElement("div");
  const actionErrors = new Map(); // By the key of their row, which is null for the panel itself.
  let lastResult = null;

  function showContent() {
    setChildren(actionError, actionErrors.has(null) && createNotice(actionErrors.get(null).error.message));
    if (lastResult) setChildren(content, render(lastResult));
  }

  function clearTemporaryErrors() {
    for (const [key, {error, timeMs}] of actionErrors) {
      if (TEMPORARY_CAUSES.includes(error.cause) && performance.now() - timeMs > MIN_ERROR_DURATION_MS) {
        actionErrors.delete(key);
      }
    }
  }

  const reload = createLoader(load, (result) => {
    lastResult = result;
    if (!isCached) clearTemporaryErrors();
    setChildren(loadError, []);
    showContent();
  }, (error) => {
    const text = content.hasChildNodes() ? `${error.message} (what follows may be outdated)` : error.message;
    setChildren(loadError, createNotice(text, error.cause === "not_found" ? "" : "critical"));
  });

  // Disables `button` while `action` runs, and keeps its error until the next action with that `key`.
  async function runAction(button, action, key = null) {
    button.toggleAttribute("disabled", true);
    actionErrors.delete(key);
    await action().catch((error) => actionErrors.set(key, {error, timeMs: performance.now()}));
    button.toggleAttribute("disabled", false);
    showContent();
    await reload();
  }

  // The first click of a double click can move another row's button under the pointer.
  function createActionButton(title, action, key = null) {
    return createElement("button.operator-only", title, {value: key || "", onclick(event) {
      if (event.detail <= 1) runAction(event.target, action, key);
    }});
  }

  const createRowError = (key) => actionErrors.has(key)
    && createElement("div.row-error.critical", actionErrors.get(key).error.message, {role: "alert"});

  return {element: createElement("div", [actionError, loadError, content]), reload, runAction, createActionButton,
    createRowError, clearTemporaryErrors, showContent};
}

// A form with `textInput` and a time range. Calls `submit({since, until}, button)` with times in UTC.
export function createRangeForm(textInput, button, submit) {
  const [since, until] = ["since", "until"].map((name) => createElement("input", [], {type: "datetime-local", name}));
  const readTime = (input) => input.value && `${input.value}Z`;
  const fields = [textInput, createElement("label", ["recorded from ", since]),
    createElement("label", ["until ", until, " UTC"]), button];
  button.onclick = (event) => event.detail <= 1;
  return createElement("form.toolbar", fields, {onsubmit(event) {
    event.preventDefault();
    submit({since: readTime(since), until: readTime(until)}, button);
  }});
}

export function createTextInput(name, placeholder, properties = {}) {
  return createElement("input", [], {type: "search", name, placeholder, ariaLabel: placeholder, ...properties});
}
