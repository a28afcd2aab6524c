//! Reading a block from the root's mirrors, or from a team.
//!
//! A read takes at least the lowest version that a majority has not passed, so it misses no confirmed
//! write. It calls a version durable only once a majority has reached it (rule 3). It can make it so by
//! writing the page to a second mirror, but then waits behind all the writes that are queued there.
//!
//! In a team, a version is durable only once the awaited servers have it too. In return, a complete server
//! may be read alone.

use std::time::Duration;

use baton_host::{planted, rare};
use baton_model::{BlockId, Page, Version};

use super::round::{Fan, Round};
use crate::Error;
use crate::protocol::{Answer, Request};
use crate::seats::MAX_MIRRORS;
use crate::ticks::Reading;

const FULL_DISK_PAUSE: Duration = Duration::from_millis(100);
/// How long a user waits for block servers whose disks hang.
pub const PATIENCE: Duration = Duration::from_secs(4);

/// A block as a read found it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    /// At least as new as any that storage had confirmed when the read began.
    pub page: Page,
    /// Storage durably holds this version or a later one. It may be lower than the page's.
    pub durable: Version,
}

/// Never waits for a write.
pub async fn newest(fan: &Fan, id: BlockId, block_size: usize) -> Result<Found, Error> {
    let mut round = if fan.team().is_some() { begin_sparingly(fan, id) } else { begin(fan, id) };
    round.patience = PATIENCE;
    let found = round.until_read(|round| find(round, id, block_size)).await?.0;
    note_delays(&round, id);
    Ok(found)
}

/// A page that is at least as new as any whose write this process has heard of.
pub async fn current(fan: &Fan, id: BlockId, block_size: usize) -> Result<Page, Error> {
    let seats = fan.in_turn_for(id);
    let is_enough = |seat: usize| fan.team().is_some_and(|it| it.are_complete[seat]);
    if !seats.first().is_some_and(|&first| is_enough(first)) {
        return Ok(newest(fan, id, block_size).await?.page);
    }
    let mut round = fan.round();
    round.patience = PATIENCE;
    for (turn, seat) in (0..).zip(seats) {
        round.ask_after(fan.hedging().patience() * turn, seat, Request::ReadBlock(id));
    }
    let decide = |round: &mut Round| {
        let alone = round.exchanges().find(|&(seat, it, _)| is_read(it) && is_enough(seat));
        let page = alone.map(|(.., answer)| match answer {
            Answer::Block(page) if page.id == id => page.clone(),
            Answer::Blank => Page::blank(id, block_size),
            other => other.mismatched(),
        });
        page.inspect(|_| rare!("storage-reads-one-server"))
            .or_else(|| Some(find(round, id, block_size)?.0.page))
    };
    let page = round.until_read(decide).await?;
    note_delays(&round, id);
    Ok(page)
}

fn note_delays(round: &Round, id: BlockId) {
    let fan = round.fan();
    let is_crowded = fan.team().is_some() && fan.link().chart.is_crowded();
    let mut reads = round.sent().filter(|(_, request)| is_read(request));
    if let Some((seat, _)) = reads.next() {
        // A node that keeps to one zone would otherwise feed only one of the estimates.
        let estimate = if is_crowded { id.0 as usize % MAX_MIRRORS } else { seat };
        fan.hedging().note_read(estimate, reads.next().is_some(), is_crowded);
    }
    if let Some(team) = fan.team() {
        let late = round.sent().filter(|(seat, _)| round.answers().all(|(by, _)| by != *seat));
        late.for_each(|(seat, _)| team.voters[seat].set_late(true));
    }
}

/// Returns a page of the root only once it is durable, so that no later read goes back.
pub async fn durable(fan: &Fan, id: BlockId, block_size: usize) -> Result<Page, Error> {
    loop {
        match begin(fan, id).until_read(|round| settle(round, id, block_size)).await {
            // Only one mirror has the newest version, and the others have no room for it yet.
            Err(Error::DiskFull) => rare!("storage-read-waits-for-room"),
            result => return result,
        }
        baton_host::sleep(FULL_DISK_PAUSE).await;
    }
}

/// Asks the fastest mirror for the page, and the others only for their versions.
fn begin(fan: &Fan, id: BlockId) -> Round {
    let mut round = fan.round();
    if let Some(&first) = fan.in_turn_for(id).first() {
        round.ask(first, Request::ReadBlock(id));
    }
    round.ask_the_rest(Request::StoredVersions(vec![id]));
    round
}

/// With hundreds of servers no two requests share a packet, so the third is asked only if another is late.
fn begin_sparingly(fan: &Fan, id: BlockId) -> Round {
    let mut round = fan.round();
    for (turn, seat) in fan.in_turn_for(id).into_iter().enumerate() {
        match turn {
            0 => round.ask(seat, Request::ReadBlock(id)),
            1 => round.ask(seat, Request::StoredVersions(vec![id])),
            _ => round.ask_after(fan.hedging().patience(), seat, Request::ReadBlock(id)),
        }
    }
    round
}

/// The version that each mirror is known to hold.
type Held = [Option<Version>; MAX_MIRRORS];

fn find(round: &mut Round, id: BlockId, block_size: usize) -> Option<(Found, Held)> {
    let (mut found, mut held) = ([None; MAX_MIRRORS], [None; MAX_MIRRORS]);
    for (seat, request, answer) in round.exchanges() {
        let version = match (request, answer) {
            (Request::WriteBlocks(pages, _), Answer::Done) => pages[0].version,
            (_, Answer::Block(page)) if page.id == id => page.version,
            (_, Answer::Blank) => Version(0),
            (_, Answer::Versions(versions)) => versions[0],
            (_, other) => other.mismatched(),
        };
        held[seat] = held[seat].max(Some(version));
        if !matches!(answer, Answer::Done) {
            found[seat].get_or_insert(Reading { value: version.0, seat });
        }
    }
    let is_hasty = round.fan().team().is_some() && planted!("teams-are-read-from-one-copy");
    let needed = if is_hasty { 1 } else { round.quorum() };
    let Some(least) = Reading::choose(found.into_iter().flatten(), needed) else {
        if round.has_failure() {
            // With a mirror away, only a second failure can end the wait for a damaged block.
            fetch(round, id, held.map(|version| version.is_some()));
            // A server that can't read the block still knows its version.
            for seat in Vec::from_iter(round.failed_seats()) {
                let is_asked = |(of, it): (usize, &Request)| of == seat && !is_read(it);
                if !round.requests().any(is_asked) {
                    round.ask(seat, Request::StoredVersions(vec![id]));
                }
            }
        }
        return None;
    };
    let least = Version(least.value);
    let pages = round.answers().filter_map(|(_, answer)| match answer {
        Answer::Block(page) if page.version >= least => Some(page),
        _ => None,
    });
    let page = match pages.min_by_key(|page| page.version) {
        Some(page) => page.clone(),
        None if least == Version(0) => Page::blank(id, block_size),
        None => {
            fetch(round, id, held.map(|version| version >= Some(least)));
            return None;
        }
    };
    let mut ranked = held;
    ranked.sort_unstable();
    let majority = ranked[MAX_MIRRORS - round.quorum()].unwrap_or_default();
    let awaited = round.fan().team().into_iter().flat_map(|team| team.awaited.iter().zip(held));
    let awaited = awaited.filter(|(it, _)| it.is_some() && !planted!("a-majority-is-durable"));
    let reached = awaited.map(|(_, has)| has.unwrap_or_default()).fold(majority, Version::min);
    let is_durable = reached >= page.version || planted!("mirrors-read-from-a-minority");
    let durable = if is_durable { page.version } else { reached };
    Some((Found { page, durable }, held))
}

fn settle(round: &mut Round, id: BlockId, block_size: usize) -> Option<Page> {
    let (Found { page, durable }, held) = find(round, id, block_size)?;
    if durable == page.version {
        return Some(page);
    }
    for seat in (0..MAX_MIRRORS).filter(|&seat| held[seat].is_some_and(|has| has < page.version)) {
        let writes = |(asked, request): (usize, &Request)| {
            asked == seat
                && matches!(request, Request::WriteBlocks(sent, _) if sent[0].version >= page.version)
        };
        if !round.requests().any(writes) {
            rare!("storage-read-writes-back");
            let frontier = round.fan().link().vector_clock.frontier();
            round.ask(seat, Request::WriteBlocks(vec![page.clone()], frontier));
        }
    }
    None
}

/// Asks for the page where it is known to be, giving each mirror that was asked before some time.
fn fetch(round: &mut Round, id: BlockId, holds: [bool; MAX_MIRRORS]) {
    for seat in (0..MAX_MIRRORS).filter(|&seat| holds[seat]) {
        let reads = |(_, request): &(usize, &Request)| is_read(request);
        let asked = match round.fan().team() {
            Some(_) => round.sent().filter(reads).count(),
            None => round.requests().filter(reads).count(),
        };
        let answered = round.exchanges().filter(|(_, request, _)| is_read(request)).count();
        if !round.requests().any(|(of, request)| of == seat && is_read(request)) {
            let wait = round.fan().hedging().patience() * (asked - answered) as u32;
            round.ask_after(wait, seat, Request::ReadBlock(id));
        }
    }
}

fn is_read(request: &Request) -> bool {
    matches!(request, Request::ReadBlock(_))
}
