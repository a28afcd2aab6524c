//! The rows, statements and tables that the cluster spends most on, for the cluster page.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_host::Instant;
use serde_json::{Value, json};

use crate::node::State;

const SHOWN: usize = 5;
/// Tables are ranked by their use within about this time.
const RECENT: Duration = Duration::from_secs(6);
const USES: [&str; 5] = ["seq_tup_read", "idx_tup_fetch", "n_tup_ins", "n_tup_upd", "n_tup_del"];

#[derive(Default)]
pub(crate) struct Busiest {
    /// How many rows of each table had been read and written, by its OID. The oldest count is first.
    earlier: parking_lot::Mutex<VecDeque<(Instant, BTreeMap<u64, u64>)>>,
}

impl Busiest {
    /// Each is null if it can't be read now. They need locks and blocks, so the page asks for them apart.
    pub async fn describe(&self, state: &State) -> Value {
        let leading = async |view, rank: &dyn Fn(&mut [Value])| {
            let mut rows = baton_sql::rows_as_json(&state.engine, view).await.ok()?;
            rank(&mut rows);
            rows.truncate(SHOWN);
            Some(rows)
        };
        let by = |column: &'static str| {
            let time = move |row: &Value| row[column].as_f64().unwrap_or(0.0);
            move |rows: &mut [Value]| rows.sort_by(|a, b| time(b).total_cmp(&time(a)))
        };
        json!({
            "rows": leading("baton_hot_rows", &|_| {}).await,
            "statements": leading("pg_stat_statements", &by("total_exec_time")).await,
            "slowest": leading("pg_stat_statements", &by("max_exec_time")).await,
            "waits": leading("baton_lock_waits", &by("waited_ms")).await,
            "unforwarded": leading("baton_unforwarded", &|_| {}).await,
            "tables": leading("pg_stat_user_tables", &|rows| self.rank_tables(rows)).await,
        })
    }

    fn rank_tables(&self, tables: &mut [Value]) {
        let usage = |table: &Value| {
            let number = |name: &str| table[name].as_u64().unwrap_or(0);
            (number("relid"), USES.into_iter().map(number).sum::<u64>())
        };
        let mut earlier = self.earlier.lock();
        earlier.retain(|(at, _)| at.elapsed() < RECENT);
        if earlier.back().is_none_or(|(at, _)| at.elapsed() > RECENT / 4) {
            earlier.push_back((baton_host::now(), tables.iter().map(usage).collect()));
        }
        tables.sort_by_cached_key(|table| {
            let (oid, total) = usage(table);
            Reverse((total.saturating_sub(*earlier[0].1.get(&oid).unwrap_or(&0)), total))
        });
    }
}
