//! The simulator: the shipped cluster, its clients and its faults, on one thread from one seed.
//! See `docs/internals/testing.md`.
//!
//! [`simulate`] runs a script on a [`Cluster`], then heals every fault, requires progress, and
//! gives the clients' [`history`] to the [`checks`]. The script is either [`random_run`] or a
//! story that a test tells.

mod ailment;
mod archive;
mod block_servers;
pub mod blocks;
pub mod checks;
mod cluster;
mod copies;
pub mod disasters;
mod faults;
pub mod history;
mod logs;
pub mod marks;
mod mirrors;
mod pace;
mod process;
mod proxies;
mod run;
mod scenario;
pub mod sql;
mod sweep;
mod upgrades;

pub use ailment::{Ailment, SMALLEST_BLOCK};
pub use cluster::Cluster;
pub use copies::Replica;
pub use logs::print_logs;
pub use process::secret;
pub use run::{Run, beside_clients, random_run, simulate, simulate_seed};
pub use scenario::{Scenario, Spreading, Stack, Weather, Workload};
pub use sweep::{Summary, Sweep};
