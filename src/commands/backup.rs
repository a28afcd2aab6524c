//! `baton backup`.

use anyhow::{Result, bail};
use baton_backup::{Error, Location, Sizes, add_base, copy_share, take_in_shares};
use baton_storage::Storage;
use indicatif::HumanBytes;

use super::say;
use crate::options::Target;
use crate::progress::Bar;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// An empty or missing folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    to: Location,
    /// Add the backup to an archive, or begin one, and store only what has changed since its last
    #[arg(long, conflicts_with_all = ["parts", "part"])]
    incremental: bool,
    /// For many machines: leave the blocks to N commands with --part, and copy only the logs
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    parts: Option<u16>,
    /// Copy one part, from 1 to N, for the command that has --parts
    #[arg(long, value_name = "N", conflicts_with = "parts")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1024))]
    part: Option<u16>,
}

pub fn run(options: &Options) -> Result<()> {
    let take = async |storage: &Storage| match take(options, storage).await {
        Err(Error::Storage(baton_storage::Error::DamagedBlock(damage))) => {
            bail!("{damage}; run `baton check`, which mends a block that nothing needs")
        }
        result => Ok(result?),
    };
    let what = baton_host::run(1, options.target.with_storage(take))?;
    say(format_args!("backed up to {}: {what}", options.to))
}

/// Says what it has backed up.
async fn take(options: &Options, storage: &Storage) -> Result<String, Error> {
    let (store, bar, sizes) = (options.to.create()?, Bar::new("copying"), Sizes::default());
    let progress = |done, total| bar.show(done, total);
    if let Some(part) = options.part {
        let bytes = copy_share(storage, &store, usize::from(part) - 1, &progress).await?;
        return Ok(format!("part {part}, in {}", HumanBytes(bytes)));
    }
    let (moment, bytes) = if options.incremental {
        let (time, bytes) = add_base(storage, &store, sizes, &progress).await?;
        (time.to_string(), bytes)
    } else {
        let shares = options.parts.unwrap_or(0).into();
        let manifest = take_in_shares(storage, &store, sizes, shares, &progress).await?;
        (manifest.taken_at.clone(), manifest.bytes())
    };
    Ok(format!("the database as of {moment}, in {}", HumanBytes(bytes)))
}
