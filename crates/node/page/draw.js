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

/**
 * Gives an element these children. Those that look the same stay, and so keep the focus and the selection.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function update(parent, children) {
  for (const [i, child] of children.entries()) {
    const old = parent.childNodes[i];
    if (!old) parent.append(child);
    else if (!old.cloneNode().isEqualNode(child.cloneNode())) old.replaceWith(child);
    else if (old instanceof Element) update(old, [...child.childNodes]);
  }
  for (const surplus of [...parent.childNodes].slice(children.length)) surplus.remove();
}

/** @param {string} selector @param {string[]} headings @param {Child[][]} rows */
export function fillTable(selector, headings, rows) {
  update(find(selector), [row("th", headings), ...rows.map((cells) => row("td", cells))]);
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
