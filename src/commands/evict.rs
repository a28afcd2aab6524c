//! `baton evict`: the operator's override of rule 4.

use anyhow::Result;
use baton_membership::force_eviction;
use baton_model::NodeId;
use baton_storage::Storage;

use super::say;
use crate::options::Target;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// The nodes to evict. Any that is still running and can reach the rest will rejoin
    #[arg(long, value_name = "N,...", value_delimiter = ',', required = true)]
    nodes: Vec<u16>,
}

pub fn run(options: &Options) -> Result<()> {
    let nodes: Vec<_> = options.nodes.iter().copied().map(NodeId).collect();
    let evict = async |storage: &Storage| Ok(force_eviction(storage, &nodes).await?);
    let view = baton_host::run(1, options.target.with_storage(evict))?;
    let members: Vec<_> = view.members.iter().map(|member| member.node.to_string()).collect();
    say(format_args!("installed view {}, with nodes {}", view.number, members.join(", ")))
}
