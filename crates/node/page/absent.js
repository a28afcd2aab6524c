// The nodes that have been members and are out now. Nothing tells a node that crashed from one that was
// removed for good, so each is shown until it returns or the operator dismisses it.

/** @import { Departure, Member } from "./types.js" */

// The members forget a departure when all restart together, so the tab keeps what it has learnt.
const STORE = "nodes";
/** Each node's newest life. @type {Map<number, Departure>} */
const known = new Map(JSON.parse(sessionStorage.getItem(STORE) ?? "[]"));
/** A dismissal holds in all tabs, for one life. @param {number} id */
const dismissal = (id) => `dismissed node ${id} in life ${known.get(id)?.life}`;

/** @param {Member[]} members */
export function absentNodes(members) {
  const departures = members.flatMap((it) => Object.entries(it.report?.departures ?? {}));
  for (const [id, departure] of departures)
    if (departure.life > (known.get(Number(id))?.life ?? 0)) known.set(Number(id), departure);
  for (const { id, life, sql } of members) known.set(id, { life, sql });
  sessionStorage.setItem(STORE, JSON.stringify([...known]));
  return [...known]
    .filter(([id]) => members.every((member) => member.id !== id))
    .filter(([id]) => !localStorage.getItem(dismissal(id)))
    .map(([id, { sql }]) => ({ id, sql }))
    .toSorted((a, b) => a.id - b.id);
}

/** @param {number} id */
export function dismiss(id) {
  localStorage.setItem(dismissal(id), "yes");
}
