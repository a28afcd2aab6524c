//! `baton status`.

use std::time::Duration;

use anyhow::Result;
use baton_model::{Level, Member, View};
use baton_storage::map::SliceId;
use baton_storage::{Mirror, MirrorState, NEARLY_FULL, Room, Roster, Spread};
use indicatif::HumanBytes;
use serde_json::json;

use super::say;
use crate::options::Target;

/// How long to wait for a majority of the mirrors to confirm the view.
const PATIENCE: Duration = Duration::from_secs(1);
/// `--json` lists them all.
const SLICES_NAMED: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(options: &Options) -> Result<()> {
    let (roster, storage) = baton_host::run(1, async {
        let storage = options.target.connect().await?;
        let confirmed = baton_host::timeout(PATIENCE, storage.view());
        let (confirmed, mirrors, spread) =
            futures::join!(confirmed, storage.mirrors_with_room(), storage.spread());
        anyhow::Ok((storage.roster(), Storage { mirrors, spread, is_serving: confirmed.is_ok() }))
    })?;
    let mut members: Vec<_> = roster.view.members.iter().collect();
    members.sort_by_key(|member| member.node);
    let describe = if options.json { as_json } else { as_table };
    say(describe(&storage, &roster, &members))
}

struct Storage {
    mirrors: Vec<Mirror>,
    spread: Option<Spread>,
    /// Whether a majority of them answers.
    is_serving: bool,
}

fn buckets(view: &View, member: &Member) -> usize {
    view.buckets.iter().filter(|bucket| bucket.master == member.life).count()
}

fn as_json(storage: &Storage, Roster { view, joiners }: &Roster, members: &[&Member]) -> String {
    let nodes = members.iter().map(|member| {
        json!({
            "id": member.node, "sql": member.sql, "peer": member.peer, "life": member.life,
            "buckets": buckets(view, member), "levels": member.levels,
        })
    });
    let joining = joiners.iter().map(|joiner| json!({ "id": joiner.node, "peer": joiner.peer }));
    let mirrors = storage.mirrors.iter().map(|Mirror { address, state, disk_use, room, levels, .. }| {
        json!({
            "addr": address, "state": state.to_string(), "percent": state.percent(), "levels": levels,
            "block_bytes": room.map(|it| it.block_bytes),
            "used_bytes": room.map(|it| it.used_bytes),
            "free_bytes": room.map(|it| it.free_bytes),
            "percent_full": room.map(Room::percent_full),
            "log_bytes": disk_use.map(|used| used.log_bytes),
        })
    });
    let status = json!({
        "view": view.number,
        "level": view.level,
        "nodes": nodes.collect::<Vec<_>>(),
        "joining": joining.collect::<Vec<_>>(),
        "unretired": view.unretired,
        "storage": mirrors.collect::<Vec<_>>(),
        "storage_serves": storage.is_serving,
        "blocks": storage.spread.as_ref().map(baton_node::describe_spread),
    });
    status.to_string()
}

fn as_table(storage: &Storage, Roster { view, joiners }: &Roster, members: &[&Member]) -> String {
    let mut lines =
        vec![format!("view {}", view.number), format!("node  life  buckets  {:21}  peer", "sql")];
    lines.extend(members.iter().map(|member| {
        let Member { node, life, sql, peer, .. } = member;
        format!("{node:>4}  {life:>4}  {:>7}  {sql:21}  {peer}", buckets(view, member))
    }));
    lines.extend(
        joiners.iter().map(|j| format!("node {} at {} is waiting to join", j.node, j.peer)),
    );
    lines.extend(view.unretired.iter().map(|life| format!("life {life} is being recovered")));
    lines.extend(storage.mirrors.iter().map(|Mirror { address, state, room, .. }| {
        let progress = state.percent().map(|percent| format!(", {percent}%")).unwrap_or_default();
        let room = room.map(|it| {
            let (used, free) = (HumanBytes(it.used_bytes), HumanBytes(it.free_bytes));
            format!(", {used}, {free} free, {}% full", it.percent_full())
        });
        format!("storage at {address}: {state}{progress}{}", room.unwrap_or_default())
    }));
    let mirrors = storage.mirrors.iter().map(|it| (&it.address, it.room.map(Room::percent_full)));
    let servers = storage.spread.iter().flat_map(|it| &it.servers);
    let disks = mirrors.chain(servers.map(|it| (&it.address, it.percent_full())));
    lines.extend(disks.filter(|(_, percent)| *percent >= Some(NEARLY_FULL)).map(|(address, _)| {
        format!("{address} is short of room: enlarge its disk, since writes fail once that is full")
    }));
    let is_in = |state| storage.mirrors.iter().filter(move |mirror| mirror.state == state);
    if is_in(MirrorState::Unproven).next().is_some() {
        let absent = is_in(MirrorState::Unreachable).chain(is_in(MirrorState::Forked));
        lines.extend(absent.map(|Mirror { address, .. }| {
            format!(
                "{address} may have commits that the others lack: start it, replace it, or run \
                 `baton abandon --mirror {address}`"
            )
        }));
    }
    lines.extend(is_in(MirrorState::Forked).map(|Mirror { address, .. }| {
        format!("{address} holds writes that the others went on without: give it an empty folder")
    }));
    lines.extend(storage.spread.iter().filter(|_| storage.is_serving).flat_map(describe_spread));
    let all =
        members.iter().map(|it| it.levels).chain(storage.mirrors.iter().filter_map(|it| it.levels));
    if view.level != Level::UNSET && all.map(|levels| levels.newest).max() > Some(view.level) {
        lines.push(format!(
            "the cluster is at level {}: run `baton finalize` once every process runs the new release",
            view.level
        ));
    }
    if !storage.is_serving {
        lines.push("too few mirrors answer, so nothing commits and this view may be old".into());
    }
    lines.join("\n")
}

fn describe_spread(spread: &Spread) -> Vec<String> {
    let mut lines = Vec::from_iter(spread.servers.iter().map(|server| {
        let number = server.id.0 + 1;
        if server.address.is_empty() {
            return format!("block server {number} has not been started yet");
        }
        let zone =
            if server.zone.is_empty() { String::new() } else { format!(" in {}", server.zone) };
        let used = server.condition.zip(server.percent_full());
        let used =
            used.map(|(it, percent)| format!(", {}, {percent}% full", HumanBytes(it.block_bytes)));
        let (address, state, slices) = (&server.address, server.state, server.slices);
        format!(
            "block server {number} at {address}{zone}: {state}, {slices} slices{}",
            used.unwrap_or_default()
        )
    }));
    lines.extend(spread.awaited.map(|count| {
        let zones = if spread.copies > 1 { ", in three zones or more" } else { "" };
        format!("no node can join until {count} block servers have started{zones}")
    }));
    lines.extend((spread.moving > 0).then(|| format!("{} slices are moving", spread.moving)));
    lines.extend(name_slices(&spread.short, "are short of copies"));
    lines.extend(name_slices(&spread.unavailable, "can't be read until more of their servers run"));
    lines
}

fn name_slices(slices: &[SliceId], trouble: &str) -> Option<String> {
    let named = Vec::from_iter(slices.iter().take(SLICES_NAMED).map(|slice| slice.0.to_string()));
    let more = if slices.len() > SLICES_NAMED { ", ..." } else { "" };
    (!slices.is_empty())
        .then(|| format!("{} slices {trouble}: {}{more}", slices.len(), named.join(", ")))
}
