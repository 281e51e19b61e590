// Small helpers for drawing. Anything that a server sent goes in as text, never as markup.

export const NONE = "–";

export const $ = (id) => document.getElementById(id);

export const figure = (value, digits = 0, unit = "") =>
  value == null ? NONE : value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits }) + unit;

export const percent = (value, digits = 0) => figure(value == null ? null : value * 100, digits, "%");

export function element(name, ...children) {
  const made = document.createElement(name);
  made.append(...children);
  return made;
}

export function show(id, text) {
  if ($(id).textContent !== text) $(id).textContent = text;
}

export const row = (...cells) => element("tr", ...cells.map((cell) => element("td", cell)));

/** Gives a list these children. What is already there stays in place, so that a selection in it lasts. */
export function fill(list, children) {
  const spare = Map.groupBy(list.children, (child) => child.outerHTML);
  const wanted = children.map((child) => spare.get(child.outerHTML)?.shift() ?? child);
  for (const child of [...spare.values()].flat()) child.remove();
  wanted.forEach((child, place) => list.children[place] === child || list.insertBefore(child, list.children[place] ?? null));
}
