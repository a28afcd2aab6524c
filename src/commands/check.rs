//! `baton check`. Storage verifies its checksums, and one node checks what the blocks mean.

use anyhow::{Result, bail, ensure};
use baton_node::Findings;
use baton_storage::Storage;
use baton_wire::Secret;

use super::say;
use crate::machine::unless;
use crate::options::Target;

pub fn run(target: &Target) -> Result<()> {
    let check = async |storage: &Storage| check(storage, &target.source.secret()?).await;
    baton_host::run(1, target.with_storage(check))
}

async fn check(storage: &Storage, secret: &Secret) -> Result<()> {
    let stored = storage.verify().await?;
    say(format_args!("checksums: {} stored blocks, and the logs", stored.blocks))?;
    for address in &stored.unreachable {
        say(format_args!("the mirror at {address} is unreachable, and was not checked"))?;
    }
    stored.problems.iter().try_for_each(say)?;

    let Findings { tree_blocks, free_blocks, entries, problems } = ask(storage, secret).await?;
    say(format_args!("trees: {entries} entries in {tree_blocks} blocks, {free_blocks} free"))?;
    problems.iter().try_for_each(say)?;

    let count = stored.problems.len() + problems.len();
    ensure!(count == 0, "the check found problems: {count}");
    say("sound")
}

/// Tries each member in turn, until one finishes.
async fn ask(storage: &Storage, secret: &Secret) -> Result<Findings> {
    let mut failures = vec!["no node could run the check".to_owned()];
    for member in &storage.view().await.members {
        let eviction = async {
            let mut roster = storage.roster();
            while roster.view.has(member.life) {
                roster = storage.watch(&roster).await;
            }
        };
        match unless(eviction, baton_node::check(&member.peer, secret)).await {
            Some(Ok(findings)) => return Ok(findings),
            Some(Err(error)) => failures.push(format!("node {}: {error}", member.node)),
            None => failures.push(format!("node {} was evicted", member.node)),
        }
    }
    bail!(failures.join("; "))
}
