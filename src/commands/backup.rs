//! `baton backup`.

use anyhow::{Result, bail};
use baton_backup::{Error, Location, Sizes};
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
}

pub fn run(Options { target, to }: &Options) -> Result<()> {
    let take = async |storage: &Storage| {
        let (store, bar) = (to.create()?, Bar::new("copying"));
        let progress = |done, total| bar.show(done, total);
        match baton_backup::take(storage, &store, Sizes::default(), &progress).await {
            Err(Error::Storage(baton_storage::Error::DamagedBlock(damage))) => {
                bail!("{damage}; run `baton check`, which mends a block that nothing needs")
            }
            result => Ok(result?),
        }
    };
    let manifest = baton_host::run(1, target.with_storage(take))?;
    let (moment, size) = (&manifest.taken_at, HumanBytes(manifest.bytes()));
    say(format_args!("backed up to {to}: the database as of {moment}, in {size}"))
}
