//! Scripted races. Every story runs under a few seeds, and ends as a random run does: the faults
//! heal, every node must commit, and all the checkers read the history.

mod block_servers;
mod blocked_paths;
mod copies;
mod damage;
mod disasters;
mod disk;
mod errands;
mod eviction;
mod feed;
mod feed_damage;
mod full_links;
mod holds;
mod mending;
mod mirrors;
mod outcomes;
mod placement;
mod recovery;
mod sessions;
mod shadows;
mod sickness;
mod snapshots;
mod stage;
mod storms;
mod system_area;
mod times;
mod transfers;
mod upgrades;
