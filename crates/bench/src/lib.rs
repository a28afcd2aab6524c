//! `baton bench`: the Ferrowing workload, for any server that speaks the PostgreSQL protocol.
//!
//! A run loads the tables if it must, offers transactions, and then checks the books against what
//! its clients were told. `baton bench failover` does the same on a cluster of its own, while it
//! injects faults. `docs/internals/benchmark.md` says what each figure means.
//!
//! This is a client, so it runs on the operating system and not behind `baton-host`.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod books;
mod client;
mod cluster;
mod failover;
mod load;
mod options;
mod parts;
pub mod postgres;
pub mod rows;
mod schedule;
mod schema;
mod team;
mod workload;

use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use cluster::{LocalCluster, Process};
pub use options::{Options, Size};
pub use schema::definitions;

use load::Load;
use options::Mode;
use postgres::Servers;

/// Fails if the run cannot finish, or if the books are wrong.
pub fn run(options: Options) -> Result<()> {
    allow_many_connections();
    let threads = options.workload().threads.unwrap_or(baton_host::cores().div_ceil(4).min(8));
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads.max(1)).enable_all().build()?.block_on(async {
        match options.mode {
            Some(Mode::Watch(watch)) if !watch.workload.share.leads() => {
                let mut workload = watch.workload;
                workload.timeout_ms.get_or_insert(failover::SILENT_TIMEOUT_MS);
                load::follow(&watch.url, &workload).await
            }
            Some(Mode::Failover(options)) => failover::run(options).await,
            Some(Mode::Watch(options)) => failover::watch(options).await,
            None => {
                let url = options.url.context("--url is required")?;
                if !options.workload.share.leads() {
                    return load::follow(&url, &options.workload).await;
                }
                let load = Load::start(Servers::parse(&url)?, &options.workload, false).await?;
                load.run_for(Duration::from_secs_f64(options.duration)).await?;
                let (summary, _) = load.finish().await?;
                options.workload.save_json(&summary)
            }
        }
    })
}

/// Raises this process's limit on open files as far as it may.
pub fn allow_many_connections() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this fails, the connection that passes the limit says so.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

fn millis(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
