//! Finding the database: at the addresses that the operator gave, and again after it has moved.

use std::time::Duration;

use baton_host::{now, planted, rare, timeout_at};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::Storage;
use super::link::{ConnectError, Link};
use crate::history::Run;
use crate::protocol::Report;
use crate::seats::MAX_MIRRORS;

/// Once one address has answered, the others get this long to contradict it.
const PATIENCE: Duration = Duration::from_secs(1);

/// The runs of the servers that a client has last met. A copy of the database has the same secret,
/// the same view and perhaps the same ID, but never a server in the same run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub(crate) [Option<Run>; MAX_MIRRORS]);

impl Fingerprint {
    pub(crate) fn has(&self, run: Run) -> bool {
        self.0.contains(&Some(run))
    }

    pub fn shares_a_server_with(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(ours, theirs)| ours.is_some() && ours == theirs)
    }
}

fn has_seat(report: &Report) -> bool {
    report.seat.is_some_and(|seat| seat < report.seats.len())
        && !report.is_displaced
        && !report.is_undecided
}

/// A copy of a lone server's folder has the same ID, but no two servers share its only seat.
fn is_same_database(one: &Report, other: &Report) -> bool {
    let has_only_seat = |report: &Report| report.seat == Some(0) && report.seats.len() == 1;
    let are_alone = one.is_alone || other.is_alone || has_only_seat(one) && has_only_seat(other);
    // Sets that grew from one server under 0.2.0 share their ID.
    let are_siblings =
        !one.may_be_forked && !other.may_be_forked && one.restarts.are_foreign_to(&other.restarts);
    one.database == other.database
        && !are_siblings
        && (!are_alone || one.witness.run == other.witness.run)
}

/// Whether the server at `address` has the place of a mirror in a set that does without it, and a
/// folder of another database. One from before a `--sole-survivor` does.
fn is_stray(address: &str, report: &Report, all: &[(&String, Report)]) -> bool {
    let claims_it = |other: &&Report| {
        other.database != report.database && other.seats.iter().any(|seat| seat.address == address)
    };
    let claimants = Vec::from_iter(all.iter().map(|(_, other)| other).filter(claims_it));
    let is_backed =
        |one: &Report| all.iter().any(|(_, it)| it.database == one.database && it.seat != one.seat);
    !report.votes && !is_backed(report) && claimants.iter().any(|it| it.votes || is_backed(it))
}

/// Whether nobody serves yet, and one of the servers is about to follow another to a new ID.
fn is_half_renamed(all: &[(&String, Report)]) -> bool {
    let follows = |one: &Report, first: &Report| {
        let has_been =
            |it| one.history.has_run(it) && one.history.contains(it, one.witness.progress);
        one.database != first.database && first.moved_together.iter().any(has_been)
    };
    all.iter().all(|(_, it)| !it.votes)
        && all.iter().any(|(_, one)| all.iter().any(|(_, first)| follows(one, first)))
}

/// Binds `link` to the one database that its addresses lead to.
pub async fn find_database(link: &Link) -> Result<(), ConnectError> {
    let mut reports = reports(link).await?;
    if is_half_renamed(&reports) {
        return Err(ConnectError::Empty);
    }
    let all = reports.clone();
    reports.retain(|(address, report)| !is_stray(address, report, &all));
    let (first_address, first) = &reports[0];
    if let Some((address, _)) = reports.iter().find(|(_, other)| !is_same_database(first, other)) {
        if !planted!("nodes-take-the-first-answer") {
            return Err(ConnectError::Mixture(first_address.to_string(), address.to_string()));
        }
        reports.truncate(1);
    }
    {
        let (known, report) = (&mut *link.known(), &reports[0].1);
        known.identify(report.database, report.origin.as_ref());
        known.block_size = report.block_size;
    }
    // The seats and the view of another history would supersede those of the mirrors that serve.
    if !planted!("clients-believe-a-forked-mirror") {
        if reports.iter().all(|(_, it)| it.may_be_forked) {
            link.learn_seats(&reports[0].1.seats.as_hearsay());
            reports
                .iter()
                .for_each(|(at, it)| it.seat.into_iter().for_each(|it| link.reached(it, at)));
        }
        reports.retain(|(_, report)| !report.may_be_forked);
    }
    // A mirror that has missed an epoch may show a view that the others went on without.
    let epochs = reports.iter().map(|(_, report)| report.epochs.len()).max();
    reports.retain(|(_, report)| Some(report.epochs.len()) == epochs);
    reports.iter().for_each(|(_, report)| link.learn_seats(&report.seats));
    for (address, report) in reports {
        let seat = report.seat.expect("only those with a seat are kept");
        if report.witness.incarnation >= link.incarnation(seat) {
            link.reached(seat, address);
        }
        link.known().restarts.take_over(&report.restarts);
        link.saw(seat, &report.witness);
        link.roster_pushed(seat, Some(report.decree), Vec::new());
    }
    Ok(())
}

/// The reports of the servers that have a seat. If none has, the failure that says most.
async fn reports(link: &Link) -> Result<Vec<(&String, Report)>, ConnectError> {
    let survey = async |address| (address, link.survey(String::as_str(address)).await);
    let mut surveys: FuturesUnordered<_> = link.seeds.iter().map(survey).collect();
    let (mut reports, mut failures, mut deadline) = (Vec::new(), Vec::new(), None);
    while let Some((address, result)) = match deadline {
        Some(deadline) => timeout_at(deadline, surveys.next()).await.unwrap_or(None),
        None => surveys.next().await,
    } {
        match result {
            Ok(report) if has_seat(&report) && !link.levels.are_past(report.decree.view.level) => {
                deadline.get_or_insert(now() + PATIENCE);
                reports.push((address, report));
            }
            Ok(_) => failures.push(ConnectError::Empty),
            Err(error) => failures.push(error),
        }
    }
    if !reports.is_empty() {
        return Ok(reports);
    }
    let weight =
        |error: &ConnectError| (error.is_permanent(), matches!(error, ConnectError::Empty));
    Err(failures.into_iter().max_by_key(weight).expect("there is an address"))
}

impl Storage {
    /// Whether too few mirrors are connected to make a majority.
    pub fn is_out_of_reach(&self) -> bool {
        self.fan.is_out_of_reach()
    }

    /// Where the mirrors are, for a process that has lost track of them. A server on its own is not
    /// named, because it could not be told from a copy of its folder.
    pub fn whereabouts(&self) -> Vec<String> {
        let seats = self.link.known().seats.clone();
        seats.iter().filter(|_| seats.len() > 1).map(|seat| seat.address.clone()).collect()
    }

    /// Learns where the mirrors are from any of `addresses` that holds this database.
    pub async fn look_at(&self, addresses: &[String]) {
        let look = async |address: &String| {
            let report = self.link.survey(address).await.ok()?;
            let database =
                report.database.filter(|_| has_seat(&report) && !report.may_be_forked)?;
            self.is_ours(&report).then(|| {
                rare!("storage-is-found-through-a-peer");
                self.link.known().database = database;
                self.link.learn_seats(&report.seats);
            })
        };
        join_all(addresses.iter().map(look)).await;
    }

    /// A client that knows only one server can't go by the ID, since that server may be a copy.
    fn is_ours(&self, report: &Report) -> bool {
        let known = self.link.known();
        let has_our_id = report.database == Some(known.database);
        match (&report.origin, &known.mirrors[0].witness) {
            _ if known.seats.len() > 1 => {
                let is_sibling = known.restarts.are_foreign_to(&report.restarts);
                has_our_id && (report.origin.is_some() || !is_sibling)
            }
            (Some(origin), Some(seen)) if has_our_id => origin.history.has_run(seen),
            (Some(origin), Some(seen)) => origin.covers(seen),
            _ => false,
        }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.link.fingerprint()
    }
}

impl Link {
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint(self.known().mirrors.each_ref().map(|it| {
            let seen =
                if planted!("slices-show-runs-they-never-met") { it.witness } else { it.met };
            seen.map(|seen| seen.run)
        }))
    }
}
