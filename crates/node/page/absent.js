// The nodes that have been members and are out now. Nothing tells a node that crashed from one that was
// removed for good, so each is shown until it returns or the operator dismisses it.

/** @import { Departure, Member } from "./types.js" */
/** @typedef {Departure & { isDismissed?: boolean }} Known A node's newest life. */

// The members forget a departure when they restart, so the tab keeps what it has learnt.
const STORE = "nodes";
/** @type {Map<number, Known>} */
const known = new Map(JSON.parse(sessionStorage.getItem(STORE) ?? "[]"));
const keep = () => sessionStorage.setItem(STORE, JSON.stringify([...known]));

/** @param {Member[]} members */
export function absentNodes(members) {
  const departures = members.flatMap((it) => Object.entries(it.report?.departures ?? {}));
  for (const [id, departure] of departures)
    if (departure.life > (known.get(Number(id))?.life ?? 0)) known.set(Number(id), departure);
  for (const { id, life, sql } of members) known.set(id, { life, sql });
  keep();
  return [...known]
    .filter(([id, it]) => !it.isDismissed && members.every((member) => member.id !== id))
    .map(([id, { sql }]) => ({ id, sql }))
    .toSorted((a, b) => a.id - b.id);
}

/** @param {number} id */
export function dismiss(id) {
  Object.assign(known.get(id) ?? {}, { isDismissed: true });
  keep();
}
