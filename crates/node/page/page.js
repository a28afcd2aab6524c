// Asks this node for the whole cluster's figures each second, and shows them.

import { count, fillTable, find, html, millis, sum, svg } from "./draw.js";
import { showRecoveries } from "./recoveries.js";

/** @import { Cluster, Member, Report, StorageServer } from "./types.js" */
/** @typedef {ReturnType<typeof ratesOf>} Rates */
/** @typedef {Member & { rates: Rates }} Rated */
/** @typedef {{ at: number, view: number, commits: number, sent: number, p99: number | null, median: number | null }} Sample */

const HISTORY_MS = 120_000;

/** @type {Sample[]} */
let samples = [];
/** Each life's last report. @type {Map<number, { report: Report, at: number }>} */
const earlier = new Map();

/** @param {number[]} buckets Number i counts times from 2^i to 2^(i+1) µs. @param {number} fraction */
function percentile(buckets, fraction) {
  let rest = sum(buckets) * fraction;
  for (const [i, within] of buckets.entries()) {
    if (within > 0 && rest <= within) return 2 ** (i + rest / within) / 1000;
    rest -= within;
  }
  return null;
}

/** What a member has done each second since its last report. @param {Member} member @param {number} now */
function ratesOf({ life, report }, now) {
  const before = earlier.get(life);
  if (report?.life !== life) return null;
  earlier.set(life, { report, at: now });
  if (!before) return null;
  /** A count of blocks to one node starts again with that node's life. @param {(it: Report) => number} pick */
  const rate = (pick) =>
    (Math.max(0, pick(report) - pick(before.report)) * 1000) / (now - before.at);
  return {
    commits: rate((it) => it.sql.commits),
    sent: rate((it) => it.cache.blocks_sent),
    received: rate((it) => it.cache.blocks_received),
    latency: report.sql.latency.map((_, i) => rate((it) => it.sql.latency[i])),
    /** @param {number} node */
    sentTo: (node) => rate((it) => new Map(it.cache.blocks_sent_to).get(node) ?? 0),
  };
}

/**
 * @param {string} selector
 * @param {("commits" | "sent" | "p99" | "median")[]} series The first has the highest values.
 * @param {typeof count} format
 * @param {number} now
 */
function chart(selector, series, format, now) {
  const top = Math.max(0, ...samples.map((sample) => sample[series[0]] ?? 0));
  const seconds = Math.max(1, Math.ceil((now - (samples[0]?.at ?? now)) / 15_000)) * 15;
  /** @param {Sample} sample */
  const x = (sample) => 320 * (1 - (now - sample.at) / 1000 / seconds);
  /** @param {number | null} value */
  const y = (value) => 94 - (78 * (value ?? 0)) / (top || 1);
  const changes = samples.filter((sample, i) => i > 0 && sample.view !== samples[i - 1].view);
  const picture = svg(
    "svg",
    { viewBox: "0 0 320 110" },
    ...[16, 94].map((at) => svg("line", { x2: 320, y1: at, y2: at })),
    svg("text", { y: 11 }, format(top)),
    svg("text", { y: 108 }, `${seconds} s ago`),
    svg("text", { x: 320, y: 108, "text-anchor": "end" }, "now; dashes mark new views"),
    ...changes.map((it) => svg("line", { x1: x(it), x2: x(it), y1: 16, y2: 94, class: "change" })),
    ...series.map((key, i) => {
      const points = samples.map((sample) => `${x(sample)},${y(sample[key])}`).join(" ");
      return svg("polyline", { points, class: i ? "second" : "first" });
    }),
  );
  const latest = html("output", "", series.map((key) => format(samples.at(-1)?.[key])).join(" / "));
  find(selector).replaceChildren(find(`${selector} h2`), latest, picture);
}

/** @param {Rated[]} nodes */
function showNodes(nodes) {
  const headings = ["Node", "Address", "State", "Life", "Sessions", "Commits/s", "p99"];
  headings.push("Blocks out/s", "Blocks in/s", "Buckets", "Locks mastered", "Dirty", "Past images");
  const rows = nodes.map(({ id, sql, life, buckets, report, rates }) => {
    const state = report ? (report.can_commit ? "serving" : "not serving") : "silent";
    const { locks_mastered, dirty_blocks, past_images } = report?.cache ?? {};
    return [
      String(id),
      sql,
      html("b", report?.can_commit ? "good" : "bad", state),
      ...[life, report?.sql.sessions, rates?.commits].map(count),
      millis(rates && percentile(rates.latency, 0.99)),
      ...[rates?.sent, rates?.received, buckets, locks_mastered, dirty_blocks, past_images].map(
        count,
      ),
    ];
  });
  const gone = new Set(
    nodes.flatMap((node) => node.report?.changes ?? []).flatMap((it) => it.gone),
  );
  for (const node of nodes) gone.delete(node.id);
  for (const id of gone)
    rows.push([String(id), "", html("b", "bad", "out"), ...headings.slice(3).map(() => "")]);
  fillTable("#nodes", headings, rows);
}

/** @param {Rated[]} nodes */
function showTraffic(nodes) {
  const rates = nodes.map((from) =>
    nodes.map((to) => (from === to ? null : from.rates?.sentTo(to.id))),
  );
  const top = Math.max(1, ...rates.flat().map((rate) => rate ?? 0));
  const rows = rates.map((row, i) => {
    const cells = row.map((rate) => {
      const cell = html("div", "", count(rate));
      cell.style.setProperty("--share", String((rate ?? 0) / top));
      return cell;
    });
    return [html("div", "faint", `from ${nodes[i].id}`), ...cells];
  });
  fillTable("#traffic", ["", ...nodes.map((node) => `to ${node.id}`)], rows);
}

/** @param {StorageServer[]} servers */
function showStorage(servers) {
  const rows = servers.map(({ address, state, percent, disk_use }) => [
    address,
    html(
      "b",
      state === "in sync" ? "good" : "bad",
      percent === null ? state : `${state}, ${percent}%`,
    ),
    ...[disk_use?.block_bytes, disk_use?.log_bytes].map((bytes) => count(bytes && bytes / 2 ** 20)),
  ]);
  fillTable("#storage", ["Address", "State", "Blocks, MiB", "Logs, MiB"], rows);
}

/** @param {Cluster} cluster */
function show({ view, unretired, nodes: members, storage, sick }) {
  const now = performance.now();
  const nodes = members
    .map((it) => ({ ...it, rates: ratesOf(it, now) }))
    .toSorted((a, b) => a.id - b.id);
  const rates = nodes.map((node) => node.rates).filter((it) => it !== null);
  if (rates.length > 0) {
    const latency = rates[0].latency.map((_, i) => sum(rates.map((it) => it.latency[i])));
    const [commits, sent] = [sum(rates.map((it) => it.commits)), sum(rates.map((it) => it.sent))];
    const [p99, median] = [percentile(latency, 0.99), percentile(latency, 0.5)];
    samples.push({ at: now, view, commits, sent, p99, median });
  }
  samples = samples.filter((sample) => now - sample.at <= HISTORY_MS);

  const serving = nodes.filter((node) => node.report?.can_commit).length;
  const behind = storage.filter((server) => server.state !== "in sync").length;
  const news = [`View ${view}: ${serving} of ${nodes.length} members serving`];
  if (unretired.length) news.push("recovering");
  if (behind) news.push(`${behind} of ${storage.length} storage servers not in sync`);
  for (const { id, why } of sick) news.push(`node ${id} is sick (${why})`);
  say(news.join(", "), serving > 0 && serving === nodes.length && !behind && !sick.length);
  chart("#commits", ["commits"], count, now);
  chart("#latency", ["p99", "median"], millis, now);
  chart("#transfers", ["sent"], count, now);
  showNodes(nodes);
  showTraffic(nodes);
  showStorage(storage);
  showRecoveries(members.map((member) => member.report).filter((report) => report !== null));
}

/** @param {string} text @param {boolean} isGood */
function say(text, isGood) {
  Object.assign(find("#summary"), { textContent: text, className: isGood ? "good" : "bad" });
}

/** @param {string | null} key @returns {Promise<Cluster | "locked" | "silent">} */
async function ask(key) {
  if (!key) return "locked";
  try {
    const headers = { Authorization: `Bearer ${encodeURIComponent(key)}` };
    const response = await fetch("cluster.json", { headers, signal: AbortSignal.timeout(2000) });
    return response.ok ? await response.json() : "locked";
  } catch {
    return "silent";
  }
}

async function refresh() {
  if (location.hash) {
    sessionStorage.setItem("key", location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  const key = sessionStorage.getItem("key");
  const answer = await ask(key);
  setTimeout(refresh, 1000);
  find("main").classList.toggle("stale", answer === "silent");
  if (answer === "silent")
    return say("This node does not answer. Any other serves this page too.", false);
  find("#locked").hidden = answer !== "locked";
  find("main").hidden = answer === "locked";
  if (answer !== "locked") return show(answer);
  say(key ? "That is not this cluster's key" : "This page needs a key", false);
}

find("form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("key", document.querySelector("input")?.value.trim() ?? "");
});
await refresh();
