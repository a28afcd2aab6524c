//! Whether a folder may show the root its witnesses, or [dispute](crate::server::disputes) it.
//!
//! A mirror that lacks what a witness saw takes itself for an older copy, and stops. But the folder of
//! another copy of the database is in this root's map too, and it too has seen what this root lacks. So a
//! folder that disagrees with the root may accuse it only if it is the very one that the root has
//! recorded, and last served a root at these very addresses. Any other only refuses to start. But its own
//! address may have changed in the lost run. And if its root has kept its addresses since a save that this one
//! has on record, it is this root that has moved. A dispute then stops it all the same.

use std::time::Duration;

use baton_host::{planted, rare, sleep, timeout};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use super::NotAdmitted;
use super::folder::Folder;
use super::liaison::{Liaison, Root};
use super::permits::Permit;
use super::record::Record;
use crate::MirrorState;
use crate::check_in::Dispute;
use crate::client::Link;
use crate::history::Witnesses;
use crate::map::ServerId;
use crate::seats::quorum;
use crate::server::ServerError;

const RETRY: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(10);

/// How many of the mirrors were found in each state.
#[derive(Default)]
struct Poll {
    voting: usize,
    /// They hold all that the folder saw of their seats.
    agreeing: usize,
    /// They can't vote without the third.
    unproven: usize,
    /// Where they all have answered.
    addresses: Vec<String>,
}

/// False if too few mirrors answer to tell. This process is reached at `address`.
pub async fn check(
    root: &Root,
    id: ServerId,
    folder: &Folder,
    address: &str,
) -> Result<bool, ServerError> {
    let recorded = folder.record.lock().recorded();
    let Record { basis, served_at, root_addresses, .. } = folder.record.lock().clone();
    let judge = async {
        loop {
            let link = &root.liaison.link;
            let (poll, quorum) = (poll(link, &basis.witnesses).await, quorum(link.mirrors()));
            if poll.agreeing >= quorum || planted!("slices-accuse-any-root") {
                return Ok(true);
            }
            let listed_at = root.liaison.map().server(id).address.clone();
            let is_from_there = has_served(&root_addresses, &poll.addresses)
                && served_at.as_deref().unwrap_or(address) == listed_at;
            if poll.voting >= quorum {
                let record = root.record_of(id).await?;
                if !is_from_there || !folder.reaches(&record) {
                    rare!("slices-folder-is-of-another-history");
                    return Err(NotAdmitted::OtherHistory.into());
                }
                // The witnesses could have two mirrors doubted, which would wait for each other and not stop.
                let permit = Permit { frontier: basis.frontier.clone(), seen: basis.witnesses };
                let is_unrecorded = folder.health.progress().blocks > record.progress().blocks;
                let is_older = link.mirrors() > 1
                    && !planted!("slices-trust-an-older-root")
                    && (record.is_short_of(recorded)
                        || is_unrecorded && root.liaison.finds_lost(&permit).await);
                return if is_older { Err(NotAdmitted::OlderRoot.into()) } else { Ok(true) };
            } else if is_from_there && poll.voting + poll.unproven >= quorum {
                // These mirrors show no record until they vote, and for that they may need the witnesses.
                return Ok(true);
            }
            sleep(RETRY).await;
        }
    };
    timeout(PATIENCE, judge).await.unwrap_or(Ok(false))
}

/// Passes an outcome on. If it is that the root is older, the mirrors are told first, since the other
/// servers may have seen nothing.
pub async fn or_dispute<T>(
    outcome: Result<T, ServerError>,
    liaison: &Liaison,
    folder: &Folder,
) -> Result<T, ServerError> {
    let (link, record) = match &outcome {
        Err(ServerError::NotAdmitted(NotAdmitted::OlderRoot | NotAdmitted::OtherHistory)) => {
            (&liaison.link, folder.record.lock().clone())
        }
        _ => return outcome,
    };
    // A folder that may be of another history has not shown the root its witnesses.
    let seen = match outcome {
        Err(ServerError::NotAdmitted(NotAdmitted::OlderRoot)) => link.witnesses(),
        _ => record.basis.witnesses,
    };
    let mirrors = Vec::from_iter(
        (0..link.mirrors()).filter_map(|seat| link.addresses(seat).into_iter().next()),
    );
    let database = link.known().database;
    let dispute = Dispute {
        database,
        history: folder.history.clone(),
        progress: folder.health.progress(),
        has_served_here: has_served(&record.root_addresses, &mirrors),
        with_its_root_since: record.with_its_root_since,
        recorded: liaison.ever_recorded().furthest(record.recorded()),
        has_lost_a_permit: liaison.has_lost_a_permit(),
        seen,
        seen_of_others: record.cursors.values().filter_map(|it| it.through).collect(),
        last_life: liaison.last_life().max(record.last_life),
    };
    // One that is away is told when this server next starts.
    join_all(mirrors.iter().map(|address| link.dispute(address, dispute.clone()))).await;
    outcome
}

/// For a folder that has been admitted. Whichever root it reaches from now on is the one that it serves.
pub fn note_root(liaison: &Liaison, folder: &Folder) {
    let (reached_at, record) = (liaison.root_addresses(), &mut *folder.record.lock());
    if !has_served(&std::mem::take(&mut record.root_addresses), &reached_at) {
        record.with_its_root_since = None;
    }
    record.with_its_root_since.get_or_insert(record.saves + 1);
}

fn has_served(last_reached_at: &[String], mirrors: &[String]) -> bool {
    last_reached_at.is_empty()
        || last_reached_at.iter().any(|it| mirrors.contains(it))
        || planted!("slices-accuse-a-root-elsewhere")
}

/// Compares the witnesses with the mirrors' reports, which casts no doubt. It ends once a majority agrees,
/// or is known to be without the third.
async fn poll(link: &Link, witnesses: &Witnesses) -> Poll {
    let database = Some(link.known().database);
    let report_of =
        async |seat| {
            let address = link.addresses(seat).into_iter().next()?;
            let report = link.survey(&address).await.ok()?;
            (report.database == database && report.seat == Some(seat) && report.is_whole)
                .then_some((witnesses[seat], address, report))
        };
    let mut reports = FuturesUnordered::from_iter((0..link.mirrors()).map(report_of));
    let mut poll = Poll::default();
    while poll.agreeing.max(poll.unproven) < quorum(link.mirrors())
        && let Some(answer) = reports.next().await
    {
        let Some((seen, address, report)) = answer else { continue };
        poll.addresses.push(address);
        let agrees = seen.is_none_or(|seen| {
            seen.incarnation < report.rebuilt_in
                || report.history.contains(&seen, report.witness.progress)
        });
        poll.voting += usize::from(report.votes);
        poll.agreeing += usize::from(agrees);
        poll.unproven += usize::from(report.state == MirrorState::Unproven);
    }
    poll
}
