//! Counts what statements read and write, for the views of tables' and indexes' statistics.

use serde::{Deserialize, Serialize};

use super::Cx;
use super::writer::Written;
use crate::Environment;
use crate::plan::Scan;

/// Of a table, or of one of its indexes. As in PostgreSQL, work that is rolled back counts too.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub scans: u64,
    pub read: u64,
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
}

impl Usage {
    pub(super) fn of_write(written: Written) -> Self {
        match written {
            Written::Version(None, _) => Self { inserted: 1, ..Self::default() },
            Written::Version(_, None) => Self { deleted: 1, ..Self::default() },
            Written::Version(..) | Written::Addition(_) => Self { updated: 1, ..Self::default() },
        }
    }

    pub fn add(&mut self, other: Self) {
        self.scans += other.scans;
        self.read += other.read;
        self.inserted += other.inserted;
        self.updated += other.updated;
        self.deleted += other.deleted;
    }
}

/// One scan, which is counted when it is dropped, since few run to their end.
pub(super) struct Reading<'a> {
    env: &'a dyn Environment,
    scan: &'a Scan,
    rows: u64,
}

impl<'a> Reading<'a> {
    pub fn new(cx: Cx<'a>, scan: &'a Scan) -> Self {
        Self { env: cx.run.env, scan, rows: 0 }
    }

    pub fn count_row(&mut self) {
        self.rows += 1;
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        let table = &self.scan.row.table;
        let index = self.scan.path.as_ref().map(|path| table.indexes[path.index].oid);
        let usage = Usage { scans: 1, read: self.rows, ..Usage::default() };
        self.env.count_usage(index.unwrap_or(table.oid), usage);
    }
}
