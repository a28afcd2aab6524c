//! `baton generate`.

use std::time::Instant;

use anyhow::{Context, Result};
use baton_bench::Size;
use baton_generator::{BLOCK_SIZE, Generator, Template};
use baton_storage::Seeds;
use indicatif::HumanBytes;

use super::say;
use crate::folder::{PASSWORD_BYTES, random_text};
use crate::progress::Bar;
use crate::seeding::Destination;

#[derive(clap::Args)]
#[command(mut_arg("dir", |dir| dir.required_unless_present("plan")))]
#[command(mut_arg("part", |part| part.conflicts_with_all(["accounts", "history"])))]
pub struct Options {
    #[command(flatten)]
    to: Destination,
    #[command(flatten)]
    size: Size,
}

pub fn run(Options { to, size }: &Options) -> Result<()> {
    let (started, given) = (Instant::now(), baton_secrets::Name::Password.get()?);
    let made_up =
        to.whole().filter(|_| given.is_none()).map(|it| (it, random_text(PASSWORD_BYTES)));
    let template = async || {
        crate::machine::require_loopback()?;
        let password = given.or_else(|| made_up.as_ref().map(|(_, password)| password.clone()));
        Template::create(*size, password.context("set BATON_PASSWORD for the plan")?).await
    };
    baton_host::run(1, async {
        let Some(((seeding, template), dir)) = to.prepare(template).await?.zip(to.dir.as_ref())
        else {
            return Ok(());
        };
        // While one extent is on its way to the disk, its core can build another.
        let seeds = Seeds::create(seeding, BLOCK_SIZE, 2 * baton_host::cores()).await?;
        made_up.iter().try_for_each(|(folder, password)| folder.keep_password(password))?;
        let (Size { accounts, history }, bar) = (template.size, Bar::new("generating"));
        let bytes =
            Generator::new(template)?.write(seeds, |done, total| bar.show(done, total)).await?;
        drop(bar);
        let (bytes, seconds) = (HumanBytes(bytes), started.elapsed().as_secs_f64());
        say(format_args!("generated {bytes} in {seconds:.1} s, in {}", dir.display()))?;
        say(format_args!(
            "load it with: baton bench --url URL --accounts {accounts} --history {history}"
        ))
    })
}
