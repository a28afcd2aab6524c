//! Acts on the map: follows the servers that share slices with this one, takes this server's moves through
//! their steps (rules 5 and 6), and frees the slices that have left.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, planted, rare, spawn_task, timeout};
use futures::future::select;

use super::cursors::Pass;
use super::follower::Follower;
use super::service::Service;
use crate::map::{Amendment, Map, MoveName, SliceSet, Standing, Team};

/// A seated newcomer leaves its team short of a vote. If its last pass takes this long, the others undo that.
const LONGEST_PASS: Duration = Duration::from_secs(3);
const REVIEW: Duration = Duration::from_millis(500);

pub async fn follow_sources(service: Arc<Service>) {
    let (mut followers, mut map) = (BTreeMap::new(), service.map());
    loop {
        let sources = map.sources_of(service.id);
        // A follower would wait for ever at an address that its source has left.
        followers.retain(|(id, at), _| sources.contains(id) && map.server(*id).address == *at);
        service.cursors.lock().keep_sources(&sources);
        for source in sources {
            followers
                .entry((source, map.server(source).address.clone()))
                .or_insert_with(|| spawn_task(Follower::run(service.clone(), source)));
        }
        map = service.root.liaison.map_from(map.number + 1).await;
    }
}

pub async fn free_departed_slices(service: Arc<Service>) {
    let mut is_gone = false;
    loop {
        let map = service.map();
        let kept = service.slices_to_keep(&map);
        service.store.keep_only(kept).await;
        // A cursor must not outlast the blocks that it stands for, since the slice may return.
        service.cursors.lock().keep_slices(kept);
        let departed = service.store.blocks.extents_outside(&kept);
        if !departed.is_empty() {
            service.save().await;
        }
        // A newer map may bring slices, whose copying waits for this task.
        for some in departed.iter().take_while(|_| service.map().number == map.number) {
            while service.store.blocks.free(some).await.is_err() {
                baton_host::sleep(REVIEW).await;
            }
        }
        if map.server(service.id).standing == Standing::Gone
            && !std::mem::replace(&mut is_gone, true)
        {
            tracing::info!(
                "this server has been drained: it can be stopped, and its folder deleted"
            );
        }
        service.root.liaison.map_from(map.number + 1).await;
    }
}

pub async fn advance_moves(service: Arc<Service>) {
    let mut seated_since = Vec::new();
    loop {
        let map = service.map();
        let amendment = next_amendment(&service, &map, &mut seated_since);
        // Rule 3: a copy of the folder from before the last pass would otherwise pass for whole.
        if matches!(amendment, Some(Amendment::Record(_)))
            && !planted!("slices-vote-before-the-record")
        {
            service.store.until_all_is_recorded().await;
        }
        if let Some(amendment) = amendment
            && let Err(error) = service.root.amend(amendment).await
        {
            tracing::warn!(%error, "the map could not be changed");
            baton_host::sleep(REVIEW).await;
        }
        let next_map = pin!(service.root.liaison.map_from(map.number + 1));
        let _ = timeout(REVIEW, select(next_map, pin!(service.passed.notified()))).await;
    }
}

/// `seated_since` says when this server first saw each of the others' moves seated.
fn next_amendment(
    service: &Service,
    map: &Map,
    seated_since: &mut Vec<(MoveName, Instant)>,
) -> Option<Amendment> {
    let (mut to_seat, mut to_record, mut to_undo) = (Vec::new(), Vec::new(), Vec::new());
    let (earlier, cursors) = (std::mem::take(seated_since), service.cursors.lock());
    for (index, team) in map.teams.iter().enumerate().filter(|(_, it)| it.involves(service.id)) {
        let &Team { generation, moving: Some(moving), .. } = team else { continue };
        let slices = SliceSet::from_iter(map.slices_of(index));
        let name = MoveName { slice: slices.iter().next()?, generation, newcomer: moving.newcomer };
        let needed = if planted!("slices-copy-from-one-holder") { 1 } else { team.quorum() };
        let has_majority = |counts: &dyn Fn(&Pass) -> bool| {
            cursors.passes(team.holders(), slices, counts) >= needed
        };
        let is_last = |pass: &Pass| pass.map >= generation || planted!("slices-skip-the-last-pass");
        match (moving.newcomer == service.id, moving.is_seated) {
            (true, false) if has_majority(&Pass::is_fresh) => to_seat.push(name),
            (true, true) if has_majority(&is_last) => to_record.push(name),
            (false, true) => {
                let seen = earlier.iter().find(|(seen, _)| *seen == name);
                let since = seen.map_or_else(baton_host::now, |&(_, since)| since);
                seated_since.push((name, since));
                to_undo.extend((since.elapsed() >= LONGEST_PASS).then_some(name));
            }
            _ => {}
        }
    }
    if !to_record.is_empty() {
        rare!("slices-record-a-pass");
        Some(Amendment::Record(to_record))
    } else if !to_undo.is_empty() {
        rare!("slices-undo-a-seating");
        Some(Amendment::Undo(to_undo))
    } else if !to_seat.is_empty() {
        rare!("slices-take-a-seat");
        Some(Amendment::Seat(to_seat))
    } else {
        None
    }
}
