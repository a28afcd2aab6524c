// Elements, tables and numbers. Text is only ever added as text, so no figure can become markup.

/** @typedef {Node | string} Child */

/** @param {string} selector */
export function find(selector) {
  const found = document.querySelector(selector);
  if (!(found instanceof HTMLElement)) throw new Error(`the page has no ${selector}`);
  return found;
}

/** @param {string} name @param {string} className @param {Child[]} children */
export function html(name, className, ...children) {
  const made = Object.assign(document.createElement(name), { className });
  made.append(...children);
  return made;
}

/** @param {string} name @param {Record<string, string | number>} attributes @param {Child[]} children */
export function svg(name, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) made.setAttribute(key, String(value));
  made.append(...children);
  return made;
}

/** @param {string} kind @param {Child[]} cells */
const row = (kind, cells) => html("tr", "", ...cells.map((cell) => html(kind, "", cell)));

/** @param {string} selector @param {string[]} headings @param {Child[][]} rows */
export function fillTable(selector, headings, rows) {
  find(selector).replaceChildren(row("th", headings), ...rows.map((cells) => row("td", cells)));
}

/** @param {number[]} numbers */
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

/** @param {number | null | undefined} n */
export const count = (n) => (typeof n === "number" ? Math.round(n).toLocaleString("en") : "–");

/** @param {number | null | undefined} n */
export const millis = (n) =>
  typeof n === "number" ? `${n < 10 ? n.toFixed(1) : count(n)} ms` : "–";

/** @param {number | null} seconds */
export function duration(seconds) {
  if (seconds === null) return "–";
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${count(seconds / 60)} min` : `${count(seconds / 3600)} h`;
}

/** @param {number[]} ids @param {string} verb */
export const tell = (ids, verb) => {
  const nodes = [...new Set(ids)].toSorted((a, b) => a - b);
  if (nodes.length > 3) return [`${nodes.length} nodes ${verb}`];
  return nodes.length ? [`${nodes.length > 1 ? "nodes" : "node"} ${nodes.join(", ")} ${verb}`] : [];
};
