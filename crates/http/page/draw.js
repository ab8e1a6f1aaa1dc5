// Makes elements, and writes quantities. Text is never parsed as markup.

const maker = (namespace) => (name, attributes = {}, ...children) => {
  const element = document.createElementNS(`http://www.w3.org/${namespace}`, name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.append(...children);
  return element;
};
export const html = maker("1999/xhtml");
export const svg = maker("2000/svg");

export const byId = (id) => document.getElementById(id);
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

function scaled(value, units) {
  const step = Math.max(0, Math.min(units.length - 1, Math.floor(Math.log10(value * 1.0005) / 3)));
  return `${Number((value / 1000 ** step).toPrecision(3))}${units[step]}`;
}
export const count = (value) => scaled(Math.round(value), ["", "k", "M", "G"]);
export const size = (bytes) => scaled(Math.round(bytes), [" B", " kB", " MB", " GB", " TB", " PB"]);
export const clock = (us) => new Date(us / 1000).toLocaleTimeString("en-GB");

export function span(us) {
  if (us === null) return "–";
  if (us < 120e6) return scaled(Math.max(0, us), [" µs", " ms", " s"]);
  return us < 7200e6 ? `${Math.round(us / 60e6)} min` : `${Math.round(us / 3600e6)} h`;
}

export function fillTable(id, heading, rows) {
  const row = (cell) => (cells) => html("tr", {}, ...cells.map((content) => html(cell, {}, content)));
  const none = html("tr", {}, html("td", { class: "faint", colspan: heading.length }, "None"));
  byId(id).replaceChildren(row("th")(heading), ...(rows.length ? rows.map(row("td")) : [none]));
}
