//! `baton abandon`: has two waiting mirrors go on without the third.

use anyhow::Result;

use super::say;
use crate::options::{self, Target};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// The mirror that the others wait for. If one of their disks was rolled back, commits are lost
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    mirror: String,
    /// Go on even if the other two can't prove their state, as neither of their disks was rolled back
    #[arg(long)]
    trust_folders: bool,
}

pub fn run(Options { target, mirror, trust_folders }: &Options) -> Result<()> {
    baton_host::run(1, async {
        anyhow::Ok(target.connect().await?.abandon(mirror, *trust_folders).await?)
    })?;
    say(format_args!(
        "going on without {mirror}: start a mirror in its place, and run `baton check`"
    ))
}
