// Builds elements. Every string becomes a text node, so no name is ever parsed as markup.

// `tag` may have classes, as in "span.badge.good". Children that are false or null are omitted.
export function createElement(tag, children = [], properties = {}) {
  const [name, ...classes] = tag.split(".");
  const element = Object.assign(document.createElement(name), properties);
  element.classList.add(...classes.filter(Boolean));
  element.append(...[children].flat(2).filter((child) => child !== false && child !== null));
  return element;
}

// Unlike :hover, it stays valid when the element under the pointer is replaced. Null for a finger, which never leaves.
let pointer = null;
let anchorSection = null; // The last one that was pointed at.
for (const type of ["pointermove", "pointerdown"]) {
  document.addEventListener(type, (event) => {
    pointer = event.pointerType === "touch" ? null : {x: event.clientX, y: event.clientY};
    anchorSection = event.target.closest("main > section");
  });
}
document.documentElement.addEventListener("pointerleave", () => {
  pointer = null;
});

export function isPointerOver(element) {
  return Boolean(element && pointer) && element.contains(document.elementFromPoint(pointer.x, pointer.y));
}

// Scrolls, so that a change above the section under the pointer does not move that section.
function keepAnchorPosition(change) {
  const readPosition = () => (anchorSection ? anchorSection.getBoundingClientRect().top : 0);
  const position = readPosition();
  change();
  if (anchorSection && anchorSection.isConnected) window.scrollBy(0, readPosition() - position);
}

// Keeps equal content, so that a refresh disturbs no selection, and restores the focus by id.
export function setChildren(container, children) {
  const replacement = container.cloneNode();
  replacement.append(...createElement("div", children).childNodes);
  if (replacement.isEqualNode(container)) return;
  const focusedId = container.contains(document.activeElement) && document.activeElement.id;
  keepAnchorPosition(() => container.replaceChildren(...replacement.childNodes));
  const focused = focusedId && document.getElementById(focusedId);
  if (focused) focused.focus({preventScroll: true});
}

// A `tone` is "good", "warning", "critical", or anything else for gray.
export const createBadge = (text, tone = "") => createElement(`span.badge.${tone}`, text);

export const createNotice = (text, tone = "critical") => createElement(`p.notice.${tone}`, text);

export const createProblemBadges = (truck) => truck.problems.map(({text, severity}) => createBadge(text, severity));

export const createLabelBadges = ({labels}) => Object.entries(labels).map((pair) => createBadge(pair.join("=")));

export function createTile(label, value, {detail = null, tone = ""} = {}) {
  return createElement(`div.tile.${tone}`, [label, createElement("b", value), detail]);
}

export function createSection(id, title, controls, content) {
  const toolbar = createElement("div.toolbar", [createElement("h2", title), controls]);
  return createElement("section", [toolbar, content], {id});
}

// A negative `ratio` means that there is no limit.
export function createMeter(ratio) {
  if (ratio < 0) return "–";
  const bar = createElement("span");
  bar.style.width = `${Math.min(100, 100 * ratio)}%`;
  return [createElement(`span.meter.${ratio > 0.8 ? "critical" : ""}`, bar), `${Math.round(100 * ratio)}%`];
}

// A column has `title`, `render(row)`, and optionally a `kind` ("number" or "text") and `ariaSort`.
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createElement("p.empty", emptyText);
  const headers = columns.map(({title, kind = "", ariaSort = null}) => createElement(`th.${kind}`, title, {ariaSort}));
  const createRow = (row) => createElement(
    "tr", columns.map(({render, kind = ""}) => createElement(`td.${kind}`, render(row))));
  return createElement("div.scroller", createElement("table", [
    createElement("thead", createElement("tr", headers)), createElement("tbody", rows.map(createRow))]));
}
