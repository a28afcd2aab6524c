//! The views of how much each table and index is used, on all nodes together.

use baton_catalog::{Relation, Table};
use baton_model::HashMap;
use baton_query::Usage;
use baton_values::{Oid, Result, Value, timestamp_from_unix_micros};

use super::samples::survey_of;
use super::table::{Output, row, set};
use super::{Fetched, Source};
use crate::engine::{Answer, Question};
use crate::environment::Environment;

/// By the OIDs of tables and indexes.
#[derive(Default)]
pub(super) struct Sums(HashMap<Oid, Usage>);

impl Sums {
    pub async fn fetch(env: &Environment) -> Result<Self> {
        let mut sums = HashMap::<Oid, Usage>::default();
        for (_, answer) in env.ask_all(Question::Usage(env.access.database())).await? {
            let Answer::Usage(counts) = answer else { continue };
            counts.into_iter().for_each(|(oid, usage)| sums.entry(oid).or_default().add(usage));
            env.pace().await?;
        }
        Ok(Self(sums))
    }

    fn of(&self, oid: Oid) -> Usage {
        self.0.get(&oid).copied().unwrap_or_default()
    }
}

impl Source<'_> {
    /// Starts a row for each user's table, which `fill` completes.
    pub(super) fn used_tables(&self, out: &mut Output, fill: impl Fn(&Table, &mut Output)) {
        for table in self.users_tables() {
            row!(out, relid = table.oid, relname = &table.name);
            set!(out, schemaname = self.names.directory.schema_name(table.schema));
            fill(table, out);
        }
    }

    pub(super) fn used_indexes(&self, out: &mut Output, fill: impl Fn(Oid, &mut Output)) {
        for table in self.users_tables() {
            for index in &table.indexes {
                row!(out, relid = table.oid, relname = &table.name);
                set!(out, schemaname = self.names.directory.schema_name(table.schema));
                set!(out, indexrelid = index.oid, indexrelname = &index.name);
                fill(index.oid, out);
            }
        }
    }

    fn users_tables(&self) -> impl Iterator<Item = &Table> {
        self.scope
            .iter()
            .filter_map(|it| if let Relation::Table(table) = it { Some(&**table) } else { None })
    }

    pub(super) fn table_usage(&self, Fetched { usage, surveys, .. }: &Fetched, out: &mut Output) {
        self.used_tables(out, |table, out| {
            let Usage { scans, read, inserted, updated, deleted } = usage.of(table.oid);
            set!(out, seq_scan = scans, seq_tup_read = read);
            set!(out, n_tup_ins = inserted, n_tup_upd = updated, n_tup_del = deleted);
            // No table is ever vacuumed.
            set!(out, n_ins_since_vacuum = inserted, n_live_tup = inserted.saturating_sub(deleted));
            if let Some(survey) = survey_of(surveys, table) {
                let taken = || Value::Timestamp(timestamp_from_unix_micros(survey.taken as i64));
                set!(out, n_live_tup = survey.rows.round() as u64);
                set!(out, last_analyze = taken(), last_autoanalyze = taken());
            }
            let mut indexed = Usage::default();
            for index in &table.indexes {
                indexed.add(usage.of(index.oid));
                set!(out, idx_scan = indexed.scans, idx_tup_fetch = indexed.read);
            }
        });
    }

    pub(super) fn index_usage(&self, Fetched { usage, .. }: &Fetched, out: &mut Output) {
        self.used_indexes(out, |index, out| {
            let Usage { scans, read, .. } = usage.of(index);
            set!(out, idx_scan = scans, idx_tup_read = read, idx_tup_fetch = read);
        });
    }
}
