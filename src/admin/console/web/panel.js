// The parts that the sections of a truck's view share.

import {createLoader} from "./client.js";
import {createElement, createNotice, setChildren} from "./elements.js";

// Content that reload() fetches with `load` and builds with `render`. It stays below a later error.
export function createPanel(load, render) {
  const actionError = createElement("div");
  const loadError = createElement("div");
  const content = createElement("div");
  const reload = createLoader(load, (result) => {
    setChildren(loadError, []);
    setChildren(content, render(result));
  }, (error) => {
    const text = content.hasChildNodes() ? `${error.message} (what follows may be outdated)` : error.message;
    setChildren(loadError, createNotice(text, error.cause === "not_found" ? "" : "critical"));
  });

  // Disables `button` while `action` runs, and shows its error until the next action.
  async function runAction(button, action) {
    button.toggleAttribute("disabled", true);
    setChildren(actionError, []);
    await action().catch((error) => setChildren(actionError, createNotice(error.message)));
    button.toggleAttribute("disabled", false);
    await reload();
  }

  // The first click of a double click can move another row's button under the pointer.
  function createActionButton(title, action) {
    return createElement("button.operator-only", title, {onclick(event) {
      if (event.detail <= 1) runAction(event.target, action);
    }});
  }

  return {element: createElement("div", [actionError, loadError, content]), reload, runAction, createActionButton};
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
