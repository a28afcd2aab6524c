//! `baton generate`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use baton_bench::Size;
use baton_generator::{BLOCK_SIZE, Generator, Template};
use baton_storage::Seed;
use indicatif::HumanBytes;

use super::say;
use crate::folder::Folder;
use crate::progress::Bar;

#[derive(clap::Args)]
pub struct Options {
    /// An empty or missing folder for the new database, to give to `baton up` or `baton storage`
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    size: Size,
}

pub fn run(Options { dir, size }: &Options) -> Result<()> {
    let (started, folder) = (Instant::now(), Folder::at(dir));
    folder.create()?;
    let bytes = baton_host::run(1, async {
        // While one extent is on its way to the disk, its core can build another.
        let seed = Seed::create(dir.clone(), BLOCK_SIZE, 2 * baton_host::cores()).await?;
        let template = Template::create(*size, folder.new_password()?).await?;
        let bar = Bar::new("generating");
        Generator::new(template)?.write(seed, |done, total| bar.show(done, total)).await
    })?;
    let (seconds, Size { accounts, history }) = (started.elapsed().as_secs_f64(), size);
    say(format_args!("generated {} in {seconds:.1} s, in {}", HumanBytes(bytes), dir.display()))?;
    say(format_args!(
        "load it with: baton bench --url URL --accounts {accounts} --history {history}"
    ))
}
