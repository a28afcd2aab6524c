// The three charts. What is not known is left as a gap, and never drawn as zero or as its last value.

import { count, find, html, millis, svg } from "./draw.js";

/** @typedef {"commits" | "sent" | "p99" | "median"} Series */
/**
 * @typedef {Partial<Record<Series, number | null>> & { view?: number, isPartial?: boolean, isOutage?: boolean }} Figures
 * They are partial if some member's share is missing. In an outage no member is known to serve.
 */
/** @typedef {Figures & { at: number }} Sample */

const HISTORY_MS = 120_000;

/** @type {Sample[]} */
let samples = [];

/** @param {Figures} figures */
export function addSample(figures) {
  const now = performance.now();
  samples = [...samples.filter((it) => now - it.at <= HISTORY_MS), { ...figures, at: now }];
  /** @param {number | null | undefined} n */
  const total = (n) => (figures.isPartial && typeof n === "number" ? "at least " : "") + count(n);
  const times = `${millis(figures.p99)} / ${millis(figures.median)}`;
  chart("#commits", ["commits"], count, total(figures.commits));
  chart("#latency", ["p99", "median"], millis, figures.commits === 0 ? "no commits" : times);
  chart("#transfers", ["sent"], count, total(figures.sent));
}

/**
 * @param {string} selector
 * @param {Series[]} series The first has the highest values.
 * @param {typeof count} format
 * @param {string} latest
 */
function chart(selector, series, format, latest) {
  const now = samples[samples.length - 1].at;
  const top = Math.max(0, ...samples.map((sample) => sample[series[0]] ?? 0));
  const seconds = Math.max(1, Math.ceil((now - samples[0].at) / 15_000)) * 15;
  /** @param {Sample} sample */
  const x = (sample) => 320 * (1 - (now - sample.at) / 1000 / seconds);
  /** @param {Series} key */
  const path = (key) =>
    samples.map((sample, i) => {
      const [value, before] = [sample[key], samples[i - 1]];
      if (typeof value !== "number") return "";
      // A partial figure stands alone, as a dot.
      const joins = typeof before?.[key] === "number" && !before.isPartial && !sample.isPartial;
      return `${joins ? "L" : "M"}${x(sample)},${94 - (78 * value) / (top || 1)}h0`;
    });
  const outages = samples.flatMap((sample, i) => {
    if (!sample.isOutage || i === 0) return [];
    const left = x(samples[i - 1]);
    return [svg("rect", { x: left, width: x(sample) - left, y: 16, height: 78, class: "outage" })];
  });
  const changes = samples
    .filter((sample) => sample.view !== undefined)
    .filter((sample, i, seen) => i > 0 && sample.view !== seen[i - 1].view);
  const picture = svg(
    "svg",
    { viewBox: "0 0 320 110" },
    ...outages,
    ...[16, 94].map((at) => svg("line", { x2: 320, y1: at, y2: at })),
    svg("text", { y: 11 }, format(top)),
    svg("text", { y: 108 }, `${seconds} s ago`),
    svg("text", { x: 320, y: 108, "text-anchor": "end" }, "now; dashes: new views; red: outages"),
    ...changes.map((it) => svg("line", { x1: x(it), x2: x(it), y1: 16, y2: 94, class: "change" })),
    ...series.map((key, i) =>
      svg("path", { d: path(key).join(""), class: i ? "second" : "first" }),
    ),
  );
  find(selector).replaceChildren(find(`${selector} h2`), html("output", "", latest), picture);
}
