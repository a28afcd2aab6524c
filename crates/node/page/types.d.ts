// What `/cluster.json` holds, as far as the page uses it. `src/cluster.rs` makes it.

export interface Cluster {
  /** By the clock of the node that answers. */
  now_us: number;
  /** The percentage from which a disk needs attention. */
  nearly_full: number;
  view: number;
  /** The dead lives whose logs are still needed. */
  unretired: number[];
  /** In order of admission. */
  nodes: Member[];
  storage: StorageServer[];
  /** Null unless the database has block servers. */
  blocks: Spread | null;
  /** The running nodes that call themselves sick, members or not. */
  sick: { id: number; why: string }[];
  /** The replication slots, with how far each is behind and may be. */
  slots: { name: string; is_lost: boolean; bytes: number; most_bytes: number | null }[];
  /** In order of view. */
  recoveries: Recovery[];
}

export interface Member {
  id: number;
  life: number;
  sql: string;
  buckets: number;
  /** Null if it did not answer. */
  report: Report | null;
  /** Also null if its release sends none. */
  supplement: Supplement | null;
}

export interface Supplement {
  absences: Absence[];
  /** The sum of the times that each element of the report's `latency` counts. */
  latency_micros: number[];
  /** Whether storage refuses it new blocks. */
  lacks_room: boolean;
}

/** A life that its node gave up by itself. */
export interface Absence {
  /** The last view before it. */
  view: number;
  began_us: number;
  why: string;
}

export interface StorageServer {
  address: string;
  state: string;
  /** How much it has copied, while it is copying. */
  percent: number | null;
  log_bytes: number | null;
  room: { block_bytes: number; used_bytes: number; free_bytes: number } | null;
  percent_full: number | null;
  uptime_s: number | null;
}

export interface Spread {
  /** False if the replicas did not say whom they hear. */
  is_known: boolean;
  servers: BlockServer[];
  short_slices: number[];
  unavailable_slices: number[];
}

export interface BlockServer {
  addr: string;
  zone: string;
  state: string;
  slices: number;
  block_bytes: number | null;
  percent_full: number | null;
}

/** What `/busiest.json` holds. A list is null if it could not be read. */
export interface Busiest {
  rows: HotRow[] | null;
  statements: StatementCost[] | null;
  slowest: StatementCost[] | null;
  waits: LockWait[] | null;
  unforwarded: Unforwarded[] | null;
  tables: TableUse[] | null;
}

export interface LockWait {
  pid: number;
  locktype: string;
  table_name: string | null;
  key: string | null;
  waited_ms: number;
  blocking_pid: number | null;
  blocking_node_id: number | null;
}

export interface Unforwarded {
  query: string;
  reason: string;
  transactions: number;
}

export interface StatementCost {
  query: string;
  calls: number;
  total_exec_time: number;
  mean_exec_time: number;
  max_exec_time: number;
}

export interface TableUse {
  schemaname: string;
  relname: string;
  seq_scan: number;
  idx_scan: number | null;
  n_tup_ins: number;
  n_tup_upd: number;
  n_tup_del: number;
}

export interface HotRow {
  table_name: string | null;
  index_name: string | null;
  key: string | null;
  locks_per_s: number;
  waits_per_s: number;
}

export interface Departure {
  life: number;
  sql: string;
}

export interface Report {
  /** When the figures were taken, by that node's clock. */
  uptime_ms: number;
  can_commit: boolean;
  /** Its transactions that have waited 3 s for a lock. */
  long_waits: number;
  life: number | null;
  sql: { sessions: number; commits: number; latency: number[] };
  cache: {
    locks_mastered: number;
    dirty_blocks: number;
    past_images: number;
    blocks_sent: number;
    blocks_sent_to: [node: number, blocks: number][];
    blocks_received: number;
  };
  changes: Change[];
  /** By node ID. */
  departures: Record<string, Departure>;
}

/** A row of `baton_recoveries`. A phase that has not ended is null. */
export interface Recovery {
  reporting: number;
  are_locks_counted: boolean;
  view: number;
  started_us: number;
  locks_total: number;
  locks_touched: number;
  blocks_replayed: number;
  blocks_from_past_image: number;
  remaster_ms: number | null;
  scan_ms: number | null;
  replay_ms: number | null;
}

export interface Change {
  view: number;
  members: number;
  joined: number[];
  gone: number[];
  silence_ms: number | null;
}
