//! An ordered, transactional key-value store over the shared cache.
//!
//! A [`Database`] belongs to one life of a node. Each client has a [`Connection`], which begins
//! [`Transaction`]s, and all reads and writes go through a transaction's [`Statement`]s.
//!
//! A write puts an *intent*, a row version marked with the transaction's ID, in the leaf at once.
//! The intent is the row lock, and travels with the block. A commit is one log record, and
//! recovery has no undo pass. `docs/internals/transactions.md` has the formats and the protocols.
//!
//! - `row`: a row's versions in its cell, and how they are read, written and pruned.
//! - `commit`: timestamps, commit records, and how anyone learns a transaction's outcome.
//! - `locks`: lock modes, queues, waits and deadlocks, for rows, tables and advisory locks.
//! - `errands`: transactions that run on another node, where their hot leaf is.
//! - `posts`: single changes that are made there, for a transaction that stays where it is.
//! - `notifications`: messages that listeners on any node get in the order of their commits.
//! - `feed`: one stream of what transactions have recorded, in the same order.

mod commit;
mod connection;
mod database;
mod early;
mod endings;
mod errands;
mod error;
pub mod feed;
mod foresight;
mod gather;
mod leaves;
mod locks;
mod marks;
mod mend;
mod nested;
mod notifications;
mod observe;
mod onlooker;
mod peers;
mod posts;
mod promises;
mod purge;
mod replies;
mod rivals;
mod roll;
mod room;
mod row;
mod scratch;
mod sequences;
mod session;
mod snapshots;
mod spans;
mod statement;
mod statistics;
mod sweeper;
mod terms;
mod transaction;
mod trees;
mod vacuum;
mod watched;
mod xid;

pub use baton_fields::Exact;
pub use baton_tree::{Direction, KeySpan, Need, Tree, TreeId};
pub use commit::status::Status;
pub use connection::{Connection, Timeouts};
pub use database::{Config, Database};
pub use early::Early;
pub use errands::Delivery;
pub use errands::cipher::ReceiptKey;
pub use errands::home::Errand;
pub use errands::hub_share::Load;
pub use errands::itinerary::{Itinerary, RouteMemory};
pub use errands::origin::OutcomeUnknown;
pub use errands::placement::{LeafUse, Usage};
pub use errands::routing::{Course, Route};
pub use errands::territories::{Access, Tenancy};
pub use error::{CommitError, Error, Result};
pub use locks::advisory::{AdvisoryKey, AdvisoryMode};
pub use locks::mode::{RowLock, TableLock};
pub use locks::tables::{BriefLocks, SchemaVersion};
pub use marks::RowMark;
pub use notifications::{Channel, Listener, Missed, Notification, Subscription};
pub use observe::{HotRow, Lock, LockWait, Lockable};
pub use posts::offer::{Added, Doubt, Ground, Offer};
pub use posts::outlook::{ByKey, NeedsLocks};
pub use promises::{Promises, Settlement};
pub use purge::Purge;
pub use replies::Seen;
pub use rivals::Rivals;
pub use roll::RollChange;
pub use room::NeedScope;
pub use row::addition::{Addition, Moment, Refusal, Side};
pub use row::bulk::LEAVES_AT_ONCE;
pub use row::fit::HUGE_VALUE;
pub use row::scan::{Entry, Scan};
pub use sequences::cached::ComingRange;
pub use sequences::{Sequence, SequenceState};
pub use session::ConnectionHandle;
pub use statement::{Statement, StatementId};
pub use statistics::Statistics;
pub use terms::*;
pub use transaction::{Savepoint, Transaction};
pub use trees::{Loader, encode_loaded_row};
pub use xid::Xid;
