// The rows, statements and tables that the cluster spends most on.

import { count, fillTable, millis } from "./draw.js";

/** @import { Busiest } from "./types.js" */

/**
 * @template T
 * @param {string} selector
 * @param {string[]} headings
 * @param {T[] | null | undefined} list
 * @param {(item: T) => string[]} cells
 */
function showList(selector, headings, list, cells) {
  const empty = [list ? "None" : "Not known just now", ...headings.slice(1).map(() => "")];
  fillTable(selector, headings, list?.length ? list.map(cells) : [empty]);
}

/** @param {Partial<Busiest>} busiest */
export function showBusiest({ rows, statements, slowest, waits, unforwarded, tables }) {
  showList("#hot-rows", ["Table", "Key", "Locks/s", "Waits/s"], rows, (it) => [
    it.table_name ?? "–",
    it.index_name ? `an entry of ${it.index_name}` : (it.key ?? "–"),
    ...[it.locks_per_s, it.waits_per_s].map(count),
  ]);
  const blocked = ["Table", "Key", "Waiter", "Blocker", "Its node", "Waited"];
  showList("#waits", blocked, waits, (it) => [
    it.table_name ?? it.locktype,
    ...[it.key, it.pid, it.blocking_pid, it.blocking_node_id].map((cell) => String(cell ?? "–")),
    millis(it.waited_ms),
  ]);
  for (const [id, list] of Object.entries({ statements, slowest }))
    showList(`#${id}`, ["Statement", "Calls", "In all", "Mean", "Longest"], list, (it) => [
      it.query,
      count(it.calls),
      ...[it.total_exec_time, it.mean_exec_time, it.max_exec_time].map(millis),
    ]);
  showList("#unforwarded", ["Statement", "Why", "Transactions"], unforwarded, (it) => [
    it.query,
    it.reason,
    count(it.transactions),
  ]);
  const uses = ["Table", "Whole scans", "Index scans", "Inserted", "Updated", "Deleted"];
  showList("#tables", uses, tables, (it) => [
    `${it.schemaname}.${it.relname}`,
    ...[it.seq_scan, it.idx_scan, it.n_tup_ins, it.n_tup_upd, it.n_tup_del].map(count),
  ]);
}
