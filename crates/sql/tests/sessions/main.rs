//! Sessions on a simulated cluster, driven through the interface that the protocol uses.

mod across_nodes;
mod catalogs;
mod concurrent_ddl;
mod copy;
mod defaults;
mod erasing;
mod errands;
mod errands_agree;
mod fresh_definitions;
mod full_disk;
mod harness;
mod index_builds;
mod lives;
mod migrations;
mod observing;
mod old_snapshots;
mod parameters;
mod plans;
mod portals;
mod protocol;
mod query_limits;
mod rechecks;
mod roles;
mod scripts;
mod stored_queries;
mod timeouts;
