//! Schema objects, their cache on each node, and typed access to tables.
//!
//! Definitions live in the database's root tree and change through ordinary transactions, so DDL
//! commits, rolls back and recovers as rows do. A [`Catalog`] is one life's cache of them, and an
//! [`Access`] is one session's way in. [`Rows`] and [`Scan`] read and write a table's rows and keep
//! its indexes in step.

mod access;
mod actor;
mod cache;
mod change;
mod checked;
mod databases;
mod decoy;
mod due;
mod error;
mod former_names;
mod lists;
mod load;
mod outline;
mod pace;
mod past;
mod plans;
mod postponed;
mod publishing;
mod released;
mod revisions;
mod routines;
mod schema;
mod shelves;
mod snapshot;
mod statistics;
mod store;
mod table;
mod temporary;
mod types;
mod vetting;
mod watch;

pub use access::{Access, DIRECTORY_LOCK, Named, Viewpoint, denied};
pub use actor::Actor;
pub use cache::{Catalog, Edition};
pub use checked::Unchecked;
pub use due::{Due, UpgradeStep};
pub use error::{OrSqlError, to_sql_error};
pub use lists::{Listed, Originals};
pub use outline::Omitted;
pub use pace::Pace;
pub use past::FormerPartitions;
pub use plans::Dependencies;
pub use postponed::RoleChange;
pub use publishing::Capture;
pub use released::Facility;
pub use schema::*;
pub use shelves::{Relations, stored_sql};
pub use statistics::{ColumnStatistics, Survey, TableStatistics};
pub use table::{
    Backlog, Candidate, Conflict, Edit, EntryEncoder, IndexExpressions, KeyRange, LockedRow,
    Missed, Modified, Probe, Refused, RowKey, Rows, Scan, Sought, Tally, TreeBuilder, Wanted,
    key_prefix,
};
pub use temporary::{PG_TEMP, Temporary};
pub use watch::{Changes, Definition};
