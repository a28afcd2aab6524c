//! The rules of a write, on cells that are made by hand.

use baton_model::{BlockId, Timestamp};

use super::*;
use crate::commit::pipeline::Ticket;
use crate::database::system;
use crate::row::cell::Step;

const OWN: Xid = Xid(1);
const OPEN: Xid = Xid(2);
const UNTIMED: Xid = Xid(3);
const UNKNOWN: Xid = Xid(4);
const ABORTED: Xid = Xid(5);

fn standing(xid: Xid) -> Standing {
    match xid {
        OWN => Standing::Own,
        OPEN => Standing::Open,
        UNTIMED => Standing::Queued(Ticket::default(), None),
        UNKNOWN => Standing::Unknown,
        _ => Standing::Aborted,
    }
}

fn stamped(kind: Kind, at: u64) -> (Kind, Author) {
    (kind, Author::Stamp(Timestamp(at)))
}

fn intent(kind: Kind, xid: Xid) -> (Kind, Author) {
    (kind, Author::Intent(xid))
}

/// The newest version comes first.
fn cell<'c>(versions: &[(Kind, Author)]) -> Cell<'c> {
    let body = || Body::Whole(b"row"[..].into());
    let version = |&(kind, author)| Version { kind, author, step: Step(5), body: body() };
    Cell { versions: versions.iter().map(version).collect(), ..Cell::default() }
}

/// With a snapshot at 10.
fn request(expects: Expects, lock: RowLock) -> Request<'static> {
    Request { snapshot: Some(Timestamp(10)), ..Request::new(system::ROOT, b"k", expects, lock) }
}

fn find(request: Request<'_>, versions: &[(Kind, Author)]) -> Finding {
    Decision::new(&request, Isolation::ReadCommitted, standing).find(&cell(versions)).unwrap()
}

fn committed(index: usize, at: u64, changed: bool) -> Finding {
    Finding::Proceed(Some(Live { index, origin: Origin::Committed(Timestamp(at)), changed }))
}

#[test]
fn a_write_goes_on_the_newest_version_that_is_not_open() {
    let update = request(Expects::Row, RowLock::NoKeyUpdate);
    let versions =
        [intent(Kind::Delete, OPEN), stamped(Kind::Update, 12), stamped(Kind::Insert, 3)];
    assert_eq!(find(update, &versions), committed(1, 12, true));
    assert_eq!(find(update, &versions[2..]), committed(0, 3, false));
    assert_eq!(find(update, &[intent(Kind::Insert, OPEN)]), Finding::Absent);
    assert_eq!(find(update, &[stamped(Kind::Delete, 3)]), Finding::Absent);
}

#[test]
fn a_key_share_lock_notices_only_a_change_of_key() {
    let share = request(Expects::Row, RowLock::KeyShare);
    for (kind, changed) in [(Kind::Update, false), (Kind::Rekey, true)] {
        let versions = [stamped(kind, 12), stamped(Kind::Insert, 3)];
        assert_eq!(find(share, &versions), committed(0, 12, changed));
    }
}

#[test]
fn a_serialization_failure_depends_on_the_commit_that_caused_it() {
    let update = request(Expects::Row, RowLock::NoKeyUpdate);
    let mut decision = Decision::new(&update, Isolation::RepeatableRead, standing);
    let found = decision.find(&cell(&[stamped(Kind::Update, 12), stamped(Kind::Insert, 3)]));
    assert!(matches!(found, Err(Error::ConcurrentUpdate)));
    assert_eq!(decision.dependency.at, Timestamp(12));
}

#[test]
fn a_spilled_change_of_key_is_left_to_be_read() {
    let share = request(Expects::Row, RowLock::KeyShare);
    let (block, last_break) = (BlockId(1), Timestamp(3));
    let spill = Some(Spill {
        block,
        generation: 1,
        offset: 0,
        last_break,
        rekeyed: true,
        has_slips: false,
    });
    let mut decision = Decision::new(&share, Isolation::RepeatableRead, standing);
    let found = decision.find(&Cell { spill, ..cell(&[stamped(Kind::Update, 12)]) });
    assert_eq!((found.unwrap(), decision.unread_rekeys), (committed(0, 12, false), spill));
}

#[test]
fn a_row_that_has_gone_is_traced_once_its_end_has_a_timestamp() {
    let update = request(Expects::Row, RowLock::NoKeyUpdate);
    let versions = [intent(Kind::Insert, OPEN), stamped(Kind::Move, 12), stamped(Kind::Insert, 3)];
    let Finding::Gone(history) = find(update, &versions) else { panic!("it was not traced") };
    assert_eq!(Cell::parse(&history).unwrap(), cell(&versions[1..]));
    let untimed = [intent(Kind::Move, UNTIMED), stamped(Kind::Insert, 3)];
    assert_eq!(find(update, &untimed), Finding::Untimed(UNTIMED));
}

#[test]
fn a_statement_leaves_its_own_write_unless_that_is_another_row() {
    let update = Request { fresh_from: Some(Step(5)), ..request(Expects::Row, RowLock::Update) };
    let same = [intent(Kind::Update, OWN), stamped(Kind::Insert, 3)];
    assert!(matches!(find(update, &same), Finding::AlreadyWritten(_)));
    let other = [intent(Kind::Insert, OWN), stamped(Kind::Move, 12), stamped(Kind::Insert, 3)];
    assert!(matches!(find(update, &other), Finding::Gone(_)));
}

#[test]
fn an_insert_finds_its_key_free_or_taken() {
    let insert = request(Expects::NoRow, RowLock::Update);
    assert_eq!(find(insert, &[]), Finding::Proceed(None));
    assert_eq!(find(insert, &[stamped(Kind::Delete, 3)]), Finding::Proceed(None));
    assert_eq!(find(insert, &[stamped(Kind::Insert, 12)]), committed(0, 12, false));
    assert!(matches!(find(insert, &[stamped(Kind::Delete, 12)]), Finding::Gone(_)));
}

#[test]
fn only_others_that_may_be_open_are_holders() {
    let (share, mut cell) = (RowLock::KeyShare.into(), cell(&[intent(Kind::Update, OPEN)]));
    cell.lockers
        .extend([OWN, UNTIMED, UNKNOWN, ABORTED].map(|it| Locker::holder(it, Step(1), share)));
    cell.lockers.push(Locker { waiting: true, ..Locker::holder(OPEN, Step(1), share) });
    assert_eq!(cell.holders(standing)[..], [(OPEN, RowLock::NoKeyUpdate.into()), (UNKNOWN, share)]);
}

#[test]
fn a_lock_is_added_only_if_it_is_stronger() {
    let mut cell = cell(&[intent(Kind::Update, OWN)]);
    let locker = |lock: RowLock| Locker::holder(OWN, Step(6), lock.into());
    [RowLock::Share, RowLock::Update, RowLock::Update]
        .map(locker)
        .into_iter()
        .for_each(|it| cell.add_lock(it));
    assert_eq!(cell.lockers[..], [locker(RowLock::Update)]);
}

#[test]
fn a_cell_keeps_two_versions_of_one_transaction() {
    let (mut cell, mut boundaries) = (cell(&[stamped(Kind::Insert, 3)]), Boundaries::default());
    let mut write = || {
        let locker = Locker::holder(OWN, boundaries.open(), RowLock::NoKeyUpdate.into());
        let value = b"new"[..].into();
        let shelved = cell.add_version(
            locker,
            Kind::Update,
            Body::Whole(value),
            &boundaries,
            &mut Litter::default(),
        );
        shelved.map(|it| (it.version.step, it.until))
    };
    assert_eq!([write(), write(), write()], [None, None, Some((Step(1), Step(2)))]);
    assert_eq!(cell.writers().count(), 2);
}
