//! The server and the client together, mostly on simulated machines.

mod crashes;
mod damage;
mod epochs;
mod false_forks;
mod file_systems;
mod folders;
mod growth;
mod histories;
mod lagging_mirrors;
mod load;
mod lost_writes;
mod mirror_crashes;
mod mirrors;
mod names;
mod operations;
mod overrides;
mod paths;
mod real_disk;
mod renames;
mod rig;
mod rollbacks;
mod siblings;
mod slices;
mod stuck_mirrors;
mod views;
mod vouched_folders;
