//! `baton status`.

use anyhow::Result;
use baton_model::{Member, View};
use baton_storage::Roster;
use serde_json::json;

use super::say;
use crate::options::Target;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(options: &Options) -> Result<()> {
    let roster = baton_host::run(1, async { options.target.connect().await.map(|s| s.roster()) })?;
    let mut members: Vec<_> = roster.view.members.iter().collect();
    members.sort_by_key(|member| member.node);
    let describe = if options.json { as_json } else { as_table };
    say(describe(&options.target.address()?, &roster, &members))
}

fn buckets(view: &View, member: &Member) -> usize {
    view.buckets.iter().filter(|bucket| bucket.master == member.life).count()
}

fn as_json(storage: &str, Roster { view, joiners }: &Roster, members: &[&Member]) -> String {
    let nodes = members.iter().map(|member| {
        json!({
            "id": member.node, "sql": member.sql, "peer": member.peer, "life": member.life,
            "buckets": buckets(view, member),
        })
    });
    let joining = joiners.iter().map(|joiner| json!({ "id": joiner.node, "peer": joiner.peer }));
    let status = json!({
        "view": view.number,
        "nodes": nodes.collect::<Vec<_>>(),
        "joining": joining.collect::<Vec<_>>(),
        "unretired": view.unretired,
        "storage": [{ "addr": storage, "state": "in sync" }],
    });
    status.to_string()
}

fn as_table(storage: &str, Roster { view, joiners }: &Roster, members: &[&Member]) -> String {
    let mut lines = vec![
        format!("view {}, storage at {storage}", view.number),
        format!("node  life  buckets  {:21}  peer", "sql"),
    ];
    lines.extend(members.iter().map(|member| {
        let Member { node, life, sql, peer, .. } = member;
        format!("{node:>4}  {life:>4}  {:>7}  {sql:21}  {peer}", buckets(view, member))
    }));
    lines.extend(
        joiners.iter().map(|j| format!("node {} at {} is waiting to join", j.node, j.peer)),
    );
    lines.extend(view.unretired.iter().map(|life| format!("life {life} is being recovered")));
    lines.join("\n")
}
