// Asks this node for the whole cluster's figures each second, and shows them.

import { absentNodes, dismiss } from "./absent.js";
import { showBusiest } from "./busiest.js";
import { addSample } from "./charts.js";
import { count, duration, fillTable, find, html, millis, sum, tell, update } from "./draw.js";
import { showRecoveries } from "./recoveries.js";

/** @import { Busiest, Cluster, Member, Report, Spread, StorageServer } from "./types.js" */
/** @typedef {Report & { micros: number[] }} Counts */
/** @typedef {{ latency: number[], micros: number[] }} Times Each bucket's count, and its sum. */
/** @typedef {ReturnType<typeof ratesOf>} Rates */
/** @typedef {Member & { rates: Rates }} Rated */

/** A storage server that started less long ago is pointed out. */
const RECENT_START_S = 600;
/** Servers that started closer together than this were started together. */
const SAME_START_S = 3;

/** A node that has left so often within so long is pointed out, even while it is a member. */
const [UNSTEADY_EXITS, UNSTEADY_S] = [2, 30];

/** Each life's last report. @type {Map<number, Counts>} */
const earlier = new Map();

/**
 * Bucket i has the times from 2^i to 2^(i+1) µs. They are taken to lie evenly around their mean.
 * @param {Times} times
 * @param {number} fraction
 */
function percentile({ latency, micros }, fraction) {
  let rest = sum(latency) * fraction;
  for (const [i, within] of latency.entries()) {
    if (within > 0 && rest <= within) {
      const mean = micros[i] / within;
      const reach = Math.max(0, Math.min(mean - 2 ** i, 2 ** (i + 1) - mean));
      return (mean + reach * ((2 * rest) / within - 1)) / 1000;
    }
    rest -= within;
  }
  return null;
}

/** What a member has done each second since its last report. @param {Member} member */
function ratesOf({ life, report, supplement }) {
  const before = earlier.get(life);
  // A rate over a silence would show the work of that time as if it were done now.
  earlier.delete(life);
  if (report?.life !== life) return null;
  const micros = supplement?.latency_micros ?? report.sql.latency.map((n, i) => 1.5 * 2 ** i * n);
  const counts = { ...report, micros };
  earlier.set(life, counts);
  if (!before || before.uptime_ms >= report.uptime_ms) return null;
  /** A count of blocks to one node starts again with that node's life. @param {(it: Counts) => number} pick */
  const rate = (pick) =>
    (Math.max(0, pick(counts) - pick(before)) * 1000) / (report.uptime_ms - before.uptime_ms);
  return {
    commits: rate((it) => it.sql.commits),
    sent: rate((it) => it.cache.blocks_sent),
    received: rate((it) => it.cache.blocks_received),
    latency: report.sql.latency.map((_, i) => rate((it) => it.sql.latency[i])),
    micros: micros.map((_, i) => rate((it) => it.micros[i])),
    /** @param {number} node */
    sentTo: (node) => rate((it) => new Map(it.cache.blocks_sent_to).get(node) ?? 0),
  };
}

/** @param {Rated[]} nodes */
function figuresOf(nodes) {
  const rates = nodes.map((node) => node.rates).filter((it) => it !== null);
  if (rates.length === 0) return {};
  /** @param {keyof Times} key */
  const total = (key) => rates[0][key].map((_, i) => sum(rates.map((it) => it[key][i])));
  const times = { latency: total("latency"), micros: total("micros") };
  return {
    commits: sum(rates.map((it) => it.commits)),
    sent: sum(rates.map((it) => it.sent)),
    p99: percentile(times, 0.99),
    median: percentile(times, 0.5),
    isPartial: rates.length < nodes.length,
  };
}

/** @param {Rated[]} nodes @param {{ id: number, sql: string }[]} absent */
function showNodes(nodes, absent) {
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
      millis(rates && percentile(rates, 0.99)),
      ...[rates?.sent, rates?.received, buckets, locks_mastered, dirty_blocks, past_images].map(
        count,
      ),
    ];
  });
  for (const { id, sql } of absent) {
    const button = html("button", "", "Dismiss");
    button.setAttribute("aria-label", `Dismiss node ${id}`);
    button.addEventListener("click", () => dismiss(id));
    const state = html("span", "", html("b", "bad", "out"), " ", button);
    rows.push([String(id), sql, state, ...headings.slice(3).map(() => "")]);
  }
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

/**
 * The servers that started lately, and after another server or a node that still runs.
 * @param {Cluster} cluster
 */
function restartedServers({ nodes, storage }) {
  const oldest = Math.max(
    ...storage.map((it) => it.uptime_s ?? 0),
    ...nodes.map((it) => (it.report?.uptime_ms ?? 0) / 1000),
  );
  const limit = Math.min(RECENT_START_S, oldest - SAME_START_S);
  return storage.filter((it) => it.uptime_s !== null && it.uptime_s < limit);
}

/** @param {Cluster} cluster */
function unsteadyNodes({ nodes, recoveries, now_us }) {
  const changes = nodes.flatMap((it) => it.report?.changes ?? []);
  const exits = recoveries
    .filter((it) => now_us - it.started_us < UNSTEADY_S * 1e6)
    .flatMap(({ view }) => [
      ...new Set(changes.flatMap((it) => (it.view === view ? it.gone : []))),
    ]);
  return exits.filter((id) => exits.filter((it) => it === id).length >= UNSTEADY_EXITS);
}

/** @param {Cluster} cluster @param {StorageServer[]} restarted */
function showStorage({ storage, nearly_full }, restarted) {
  const rows = storage.map((server) => {
    const { address, state, percent, log_bytes, room, percent_full, uptime_s } = server;
    const progress = percent === null ? state : `${state}, ${percent}%`;
    return [
      address,
      html("b", state === "in sync" ? "good" : "bad", progress),
      html("span", restarted.includes(server) ? "bad" : "", duration(uptime_s)),
      ...[room?.block_bytes, log_bytes, room?.free_bytes].map((it) => count(it && it / 2 ** 20)),
      html("span", (percent_full ?? 0) >= nearly_full ? "bad" : "", count(percent_full)),
    ];
  });
  const sizes = ["Blocks, MiB", "Logs, MiB", "Free, MiB", "Full, %"];
  fillTable("#storage", ["Address", "State", "Up for", ...sizes], rows);
}

/** @param {Spread | null} spread */
function showBlockServers(spread) {
  find("#spread").toggleAttribute("hidden", !spread);
  const rows = (spread?.servers ?? [])
    .toSorted((a, b) => Number(a.state === "in sync") - Number(b.state === "in sync"))
    .map(({ addr, zone, state, slices, block_bytes, percent_full }) => [
      addr || "–",
      zone || "–",
      spread?.is_known ? html("b", state === "in sync" ? "good" : "bad", state) : "not known",
      ...[slices, block_bytes && block_bytes / 2 ** 20, percent_full].map(count),
    ]);
  const headings = ["Address", "Zone", "State", "Slices", "Blocks, MiB", "Full, %"];
  fillTable("#block-servers", headings, rows);
}

/** @param {unknown[]} list @param {string} what */
const ifAny = (list, what) => (list.length ? [`${list.length} ${what}`] : []);

/** @param {Spread} spread @param {number} nearlyFull */
function troublesOfBlocks({ is_known, servers, short_slices, unavailable_slices }, nearlyFull) {
  if (!is_known) return ["the block servers' state is not known"];
  const behind = servers.filter((it) => it.state !== "in sync");
  const full = servers.filter((it) => it.percent_full === 100);
  const filling = servers.filter(
    (it) => (it.percent_full ?? 0) >= nearlyFull && !full.includes(it),
  );
  return [
    ...ifAny(behind, `of ${servers.length} block servers not in sync`),
    ...ifAny(full, `of ${servers.length} block servers full`),
    ...ifAny(filling, `of ${servers.length} block servers nearly full`),
    ...ifAny(short_slices, "slices short of copies"),
    ...ifAny(unavailable_slices, "slices unavailable"),
  ];
}

/** @param {Cluster} cluster */
function show(cluster) {
  const { view, unretired, nodes: members, storage, blocks, sick } = cluster;
  const nodes = members
    .map((it) => ({ ...it, rates: ratesOf(it) }))
    .toSorted((a, b) => a.id - b.id);
  const [absent, restarted] = [absentNodes(members), restartedServers(cluster)];
  const serving = nodes.filter((node) => node.report?.can_commit).length;
  const behind = storage.filter((server) => server.state !== "in sync").length;
  const troubles = tell(
    absent.map((it) => it.id),
    "out",
  );
  const silent = nodes.filter((node) => !node.report).map((node) => node.id);
  troubles.push(...tell(silent, "silent"), ...tell(unsteadyNodes(cluster), "out repeatedly"));
  // A node that hears few others suspects itself, though it may be the only sound one.
  const suspects =
    2 * silent.length < nodes.length ? sick : sick.filter((it) => silent.includes(it.id));
  for (const { id, why } of suspects) troubles.push(`node ${id} is sick (${why})`);
  const waiting = sum(nodes.map((node) => node.report?.long_waits ?? 0));
  if (waiting) troubles.push(`${count(waiting)} waiting over 3 s for locks`);
  if (unretired.length) troubles.push("recovering");
  if (behind) troubles.push(`${behind} of ${storage.length} storage servers not in sync`);
  if (nodes.some((node) => node.supplement?.lacks_room)) troubles.push("storage's disk is full");
  const fullest = Math.max(...storage.map((it) => it.percent_full ?? 0));
  if (fullest >= cluster.nearly_full) troubles.push(`storage has used ${fullest}% of its room`);
  for (const { name, is_lost, bytes, most_bytes } of cluster.slots) {
    const percent = Math.floor((100 * bytes) / (most_bytes ?? Infinity));
    if (is_lost) troubles.push(`slot ${name} is lost`);
    else if (percent >= 50) troubles.push(`slot ${name} has used ${percent}% of its room`);
  }
  if (blocks) troubles.push(...troublesOfBlocks(blocks, cluster.nearly_full));
  for (const { address, uptime_s } of restarted)
    troubles.push(`storage at ${address} started ${duration(uptime_s)} ago`);
  say(
    [`View ${view}: ${serving} of ${nodes.length} members serving`, ...troubles].join(", "),
    serving > 0 && serving === nodes.length && troubles.length === 0,
  );
  addSample({ ...figuresOf(nodes), view, isOutage: serving === 0 });
  showNodes(nodes, absent);
  showTraffic(nodes);
  showStorage(cluster, restarted);
  showBlockServers(blocks);
  showRecoveries(cluster.recoveries, members);
}

/** Takes back every figure that would pass for a present one. */
function showSilence() {
  say("This node does not answer. Any other serves this page too.", false);
  earlier.clear();
  addSample({});
  for (const table of ["#nodes", "#traffic", "#storage", "#block-servers"])
    fillTable(table, ["Not known"], []);
}

/** @param {string} text @param {boolean} isGood */
function say(text, isGood) {
  find("#summary").className = isGood ? "good" : "bad";
  update(find("#summary"), [new Text(text)]);
}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T | "locked" | "silent">}
 */
async function ask(path) {
  const key = sessionStorage.getItem("key");
  if (!key) return "locked";
  try {
    const headers = { Authorization: `Bearer ${encodeURIComponent(key)}` };
    const response = await fetch(path, { headers, signal: AbortSignal.timeout(2000) });
    if (response.status === 403) return "locked";
    return response.ok ? await response.json() : "silent";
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
  /** @type {Cluster | "locked" | "silent"} */
  const answer = await ask("cluster.json");
  setTimeout(refresh, 1000);
  find("main").classList.toggle("stale", answer === "silent");
  if (answer === "silent") return showSilence();
  find("#locked").hidden = answer !== "locked";
  find("main").hidden = answer === "locked";
  if (answer !== "locked") return show(answer);
  say(key ? "That is not this cluster's key" : "This page needs a key", false);
}

async function refreshBusiest() {
  /** @type {Busiest | "locked" | "silent"} */
  const answer = find("main").hidden ? "locked" : await ask("busiest.json");
  setTimeout(refreshBusiest, 2000);
  showBusiest(typeof answer === "string" ? {} : answer);
}

find("form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("key", document.querySelector("input")?.value.trim() ?? "");
});
await refresh();
await refreshBusiest();
