//! `baton restore`.

use anyhow::{Result, ensure};
use baton_backup::{Backup, Location, Manifest, Time};
use indicatif::HumanBytes;

use super::say;
use crate::progress::Bar;
use crate::seeding::Destination;

#[derive(clap::Args)]
#[command(mut_arg("dir", |dir| dir.required_unless_present_any(["plan", "verify_only"])))]
pub struct Options {
    /// The backup or archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: Location,
    /// The moment of an archive to go back to, like 2027-01-05T16:42:27Z [default: its last]
    #[arg(long, value_name = "TIMESTAMP")]
    time: Option<Time>,
    #[command(flatten)]
    to: Destination,
    /// Read and check the whole backup, and write nothing
    #[arg(long, conflicts_with_all = ["dir", "plan", "block_servers", "copies"])]
    verify_only: bool,
}

pub fn run(Options { from, time, to, verify_only }: &Options) -> Result<()> {
    baton_host::run(1, async {
        let backup = match *time {
            Some(time) => Backup::open_at(from.open()?, time).await?,
            None => Backup::open(from.open()?).await?,
        };
        let Manifest { id, taken_at, block_size, .. } = &backup.manifest;
        let describe =
            |blocks| format!("as of {taken_at}, {}", HumanBytes(blocks * *block_size as u64));
        if *verify_only {
            let bar = Bar::new("verifying");
            let blocks = backup.verify(&|done, total| bar.show(done, total)).await?;
            drop(bar);
            return say(format_args!("{from} is sound: the database {}", describe(blocks)));
        }
        let id = format!("{id} as of {taken_at}");
        let prepared = to.prepare(async || Ok(id.clone())).await?;
        let Some(((seeding, planned), dir)) = prepared.zip(to.dir.as_ref()) else { return Ok(()) };
        ensure!(planned == id, "the plan was written for another backup: {planned}");
        let bar = Bar::new("restoring");
        let blocks = backup.restore_to(&seeding, &|done, total| bar.show(done, total)).await?;
        drop(bar);
        let what = to.whole().map_or("a part of the database", |_| "the database");
        say(format_args!("restored to {}: {what} {}", dir.display(), describe(blocks)))
    })
}
