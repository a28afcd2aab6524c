//! `baton archive`.

use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use baton_backup::{Health, Location, Sizes};
use baton_http::Response;

use crate::options::{self, Target};
use crate::{machine, probes};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// A folder or s3://BUCKET/PREFIX that is empty, or holds this database's archive
    #[arg(long, value_name = "PLACE")]
    to: Location,
    /// How long after one copy of the blocks the next begins. A restore replays the log since the last
    #[arg(long, value_name = "N", default_value_t = 1440)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=525_600))]
    base_minutes: u32,
    /// Where to serve /health and /live
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    http: Option<String>,
}

pub fn run(Options { target, to, base_minutes, http }: &Options) -> Result<()> {
    machine::become_server()?;
    let archive = async {
        let health = Rc::new(Health::default());
        let (monitor, watched) = (probes::serve(http.as_deref(), respond).await?, health.clone());
        monitor.get_or_init(|| Box::new(move || watched.check()));
        let (storage, store) = (target.connect().await?, to.create()?);
        let period = Duration::from_mins((*base_minutes).into());
        Err(baton_backup::archive(&storage, &store, Sizes::default(), period, &health).await.into())
    };
    baton_host::run(1, async { machine::unless(machine::stop_signal(), archive).await })
        .unwrap_or(Ok(()))
}

fn respond(path: &str, health: Option<Result<(), String>>) -> Response {
    match (path, health.unwrap_or_else(|| Err("the archive is starting".into()))) {
        ("/health", Ok(())) => Response::text("200 OK", "ok"),
        ("/health", Err(trouble)) => Response::text("503 Service Unavailable", &trouble),
        _ => Response::text("404 Not Found", "try /health"),
    }
}
