//! `baton check`. Storage verifies its checksums, and the nodes check what the blocks mean.

use anyhow::{Result, ensure};
use baton_node::{Findings, Progress};
use baton_storage::Storage;
use baton_wire::Secret;

use super::{ask_any_node, say};
use crate::options::Target;
use crate::progress::Bar;

pub fn run(target: &Target) -> Result<()> {
    let check = async |storage: &Storage| check(storage, &target.source.secret()?).await;
    baton_host::run(1, target.with_storage(check))
}

async fn check(storage: &Storage, secret: &Secret) -> Result<()> {
    let bar = Bar::in_percent();
    let stored = storage.verify_telling(|percent| bar.show_percent("reading storage", percent));
    let stored = stored.await?;
    drop(bar);
    say(format_args!("checksums: {} stored blocks, and the logs", stored.blocks))?;
    for address in &stored.unreachable {
        say(format_args!("the server at {address} is unreachable, and was not checked"))?;
    }
    stored.problems.iter().try_for_each(say)?;

    // A server that is away may have a sound copy.
    if !stored.damaged.is_empty() && stored.unreachable.is_empty() {
        let mend =
            async |peer: &str| baton_node::mend(storage, peer, secret, &stored.damaged).await;
        match ask_any_node(storage, "mend the blocks", mend).await {
            Ok(mended) => mended.iter().try_for_each(|block| {
                say(format_args!("block {block} has been written again, and no rows were lost"))
            })?,
            Err(error) => say(error)?,
        }
    }

    let check = async |peer: &str| {
        let bar = Bar::in_percent();
        let show =
            |news: Progress| bar.show_percent(&format!("checking {}", news.subject), news.percent);
        baton_node::check(storage, peer, secret, show).await
    };
    let findings = ask_any_node(storage, "run the check", check).await?;
    let Findings { tree_blocks, free_blocks, entries, problems } = findings;
    say(format_args!("trees: {entries} entries in {tree_blocks} blocks, {free_blocks} free"))?;
    problems.iter().try_for_each(say)?;

    let count = stored.problems.len() + problems.len();
    ensure!(count == 0, "the check found problems: {count}");
    let unchecked = stored.unreachable.join(" and ");
    ensure!(unchecked.is_empty(), "the rest is sound, but {unchecked} could not be checked");
    say("sound")
}
