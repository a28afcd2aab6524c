//! `baton restore`.

use std::path::PathBuf;

use anyhow::Result;
use baton_backup::{Backup, Location};
use indicatif::HumanBytes;

use super::say;
use crate::folder::Folder;
use crate::progress::Bar;

#[derive(clap::Args)]
pub struct Options {
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: Location,
    /// An empty or missing folder for the new database, to give to `baton up` or `baton storage`
    #[arg(long, required_unless_present = "verify_only")]
    dir: Option<PathBuf>,
    /// Read and check the whole backup, and write nothing
    #[arg(long, conflicts_with = "dir")]
    verify_only: bool,
}

pub fn run(Options { from, dir, verify_only }: &Options) -> Result<()> {
    let (blocks, manifest) = baton_host::run(1, async {
        let backup = Backup::open(from.open()?).await?;
        let bar = Bar::new(if *verify_only { "verifying" } else { "restoring" });
        let progress = |done, total| bar.show(done, total);
        let blocks = match dir {
            Some(dir) => {
                Folder::at(dir).create()?;
                backup.restore(dir, &progress).await?
            }
            None => backup.verify(&progress).await?,
        };
        anyhow::Ok((blocks, backup.manifest))
    })?;
    let size = HumanBytes(blocks * manifest.block_size as u64);
    let what = format!("the database as of {}, {size}", manifest.taken_at);
    match dir {
        Some(dir) => say(format_args!("restored to {}: {what}", dir.display())),
        None => say(format_args!("{from} is sound: {what}")),
    }
}
