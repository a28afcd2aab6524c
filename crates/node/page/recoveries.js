// Draws each recovery as a timeline of its phases.

import { count, find, html, millis, svg, tell, update } from "./draw.js";

/** @import { Change, Member, Recovery } from "./types.js" */
/** @typedef {Recovery & { cause: string, absences: string[], detect_ms: number, members: number }} Step The work for one view, of those members that still report it. */

const SHOWN = 6;
const LABELS = new Map([
  ["detect", "detect and fence, at most"],
  ["replay", "end of background replay"],
]);
const [WIDTH, LEFT, RIGHT, ROW] = [1060, 20, 200, 17];

/** A node that restarts forgets its part, so this has the fullest account of each view. @type {Map<number, Step>} */
const fullest = new Map();

/** @param {Change[]} changes What the nodes saw of one view. A newcomer doesn't know who went. */
function causeOf(changes) {
  const [gone, joined] = [changes.flatMap((it) => it.gone), changes.flatMap((it) => it.joined)];
  return [...tell(gone, "out"), ...tell(joined, "in")].join(", ");
}

/** @param {Recovery[]} recoveries @param {Member[]} members @returns {Step[]} */
function stepsOf(recoveries, members) {
  const changes = members.flatMap((it) => it.report?.changes ?? []);
  const absences = members.flatMap(({ id, supplement }) =>
    (supplement?.absences ?? []).map((it) => ({ id, ...it })),
  );
  return recoveries.map((recovery, i) => {
    const seen = changes.filter((change) => change.view === recovery.view);
    // Members that were frozen themselves know only how long ago they woke.
    const stopped = absences
      .filter(({ view }) => view >= (recoveries[i - 1]?.view ?? recovery.view - 1))
      .filter(({ view }) => view < recovery.view)
      .map((it) => ({ ...it, ms: (recovery.started_us - it.began_us) / 1000 }))
      .filter(({ ms }) => ms > 0);
    const silences = [...seen.map((it) => it.silence_ms ?? 0), ...stopped.map((it) => it.ms)];
    return {
      ...recovery,
      cause: causeOf(seen),
      absences: stopped.map(
        (it) => `Node ${it.id} had stopped ${millis(it.ms)} before: ${it.why}.`,
      ),
      detect_ms: Math.max(0, ...silences),
      members: Math.max(recovery.reporting, ...seen.map((change) => change.members)),
    };
  });
}

/** @param {Step} step */
const isDone = (step) => step.remaster_ms !== null && step.replay_ms !== null;

/**
 * A view that arrives before a recovery is done takes it over, and is drawn with it.
 * @param {Step[]} steps
 */
function chain(steps) {
  /** @type {Step[][]} */
  const recoveries = [];
  for (const [i, step] of steps.entries()) {
    if (i === 0 || isDone(steps[i - 1])) recoveries.push([]);
    recoveries[recoveries.length - 1].push(step);
  }
  return recoveries;
}

/**
 * A step's phases, timed from its view. The scan runs beside the remaster, and replay follows it.
 * @param {Step} step
 */
function phasesOf({ detect_ms, remaster_ms, scan_ms, replay_ms }) {
  const phases = [{ name: "remaster", from: 0, to: remaster_ms }];
  if (detect_ms) phases.unshift({ name: "detect", from: -detect_ms, to: 0 });
  // With no dead log, these two are reported as taking no time.
  if (scan_ms !== 0) phases.push({ name: "scan", from: 0, to: scan_ms });
  if (scan_ms) phases.push({ name: "replay", from: scan_ms, to: replay_ms });
  return phases;
}

/** @param {Step} step */
function caption(step) {
  const { reporting, members, locks_touched, locks_total } = step;
  const hasTotal = reporting === members && step.are_locks_counted && locks_total >= locks_touched;
  const facts = [
    `${count(locks_touched)}${hasTotal ? ` of ${count(locks_total)}` : ""} locks touched`,
  ];
  if (step.scan_ms !== 0) {
    facts.push(`${count(step.blocks_replayed)} blocks replayed`);
    facts.push(`${count(step.blocks_from_past_image)} built on past images`);
  }
  if (reporting < members) facts.push(`counting only ${reporting} of its ${members} members`);
  return [svg("tspan", {}, `View ${step.view}: ${step.cause}. `), facts.join(", ")];
}

/** @param {Step[]} steps */
function timeline(steps) {
  const origin = Math.min(...steps.map((step) => step.started_us / 1000 - step.detect_ms));
  const starts = steps.map((step) => step.started_us / 1000 - origin);
  const ends = steps.flatMap((step, i) =>
    phasesOf(step).map((it) => starts[i] + (it.to ?? it.from)),
  );
  const span = Math.max(1, ...ends) * (steps.slice(-1).every(isDone) ? 1 : 1.5);
  /** @param {number} ms */
  const x = (ms) => LEFT + ((WIDTH - LEFT - RIGHT) * ms) / span;

  const marks = [];
  let y = 0;
  for (const [i, step] of steps.entries()) {
    marks.push(svg("text", { y: y + 12, class: "caption" }, ...caption(step)));
    y += ROW;
    for (const { name, from, to } of phasesOf(step)) {
      const left = x(starts[i] + from);
      const right = Math.max(left + 2, x(to === null ? (starts[i + 1] ?? span) : starts[i] + to));
      const unfinished = i + 1 < steps.length ? "taken over" : "running";
      const kind = to === null ? `${name} unfinished` : name;
      const label = LABELS.get(name) ?? name;
      marks.push(
        svg("rect", { x: left, y: y + 3, width: right - left, height: 10, rx: 2, class: kind }),
        svg(
          "text",
          { x: right + 6, y: y + 12 },
          `${label} ${to === null ? unfinished : millis(to - Math.min(from, 0))}`,
        ),
      );
      y += ROW;
    }
    y += 4;
  }

  const axis = [];
  const power = 10 ** Math.floor(Math.log10(span / 2));
  const interval = power * ([1, 2, 5].find((it) => span / (power * it) <= 7) ?? 10);
  for (let tick = 0; tick * interval <= span; tick++) {
    const at = x(tick * interval);
    const label = `${(tick * interval).toLocaleString("en")} ms`;
    axis.push(
      svg("line", { x1: at, x2: at, y2: y }),
      svg("text", { x: at, y: y + 11, "text-anchor": "middle" }, label),
    );
  }
  return svg("svg", { viewBox: `0 0 ${WIDTH} ${y + 14}` }, ...axis, ...marks);
}

/** @param {Step[]} steps */
function article(steps) {
  const began = new Date(steps[0].started_us / 1000).toLocaleString();
  const absences = steps.flatMap((step) => step.absences).map((text) => html("p", "bad", text));
  return html("article", "", html("h3", "", began), ...absences, timeline(steps));
}

/** @param {Recovery[]} recoveries @param {Member[]} members */
export function showRecoveries(recoveries, members) {
  for (const step of stepsOf(recoveries, members)) {
    const known = fullest.get(step.view);
    if (!known || !isDone(known) || step.reporting >= known.reporting) fullest.set(step.view, step);
  }
  // Views that no node reports any more are over, or are those of a database that was replaced.
  for (const view of fullest.keys())
    if (recoveries.length && recoveries.every((it) => it.view !== view)) fullest.delete(view);
  const steps = recoveries.flatMap((it) => fullest.get(it.view) ?? []);
  update(find("#recoveries"), chain(steps).slice(-SHOWN).toReversed().map(article));
}
