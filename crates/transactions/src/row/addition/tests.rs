//! Additions in one cell, against a plain list of the commits.

use baton_fields::{Exact, VERSION};
use baton_tree::OverflowId;
use proptest::collection::vec;
use proptest::prelude::*;

use super::sheet::{Sheet, Sheets};
use super::*;

const START: i64 = 500;

fn cents(coefficient: i64) -> Exact {
    Exact { coefficient, scale: Some(2) }
}

fn cell_of<'c>(columns: &[Exact]) -> Cell<'c> {
    let (mut row, mut cell) = (vec![VERSION], Cell::default());
    columns.iter().for_each(|column| column.write(&mut row));
    let (author, body) = (Author::Stamp(Timestamp(1)), Body::Whole(row.into()));
    cell.push(Version { kind: Kind::Insert, author, step: Step(0), body });
    cell
}

fn is_admitted(balance: Exact, amount: Exact, bound: Option<(Side, Exact)>) -> bool {
    let mut addition = Addition::default();
    addition.add(0, amount);
    bound.inspect(|&(side, bound)| addition.require(0, Moment::After, side, bound));
    let (by, none) = ((Xid(1), Step(1)), Digest::default());
    cell_of(&[balance]).admit(by, &addition, &none, |_| Standing::Open).is_ok()
}

#[test]
fn bounds_are_exact_whatever_their_places() {
    let tight = Exact { coefficient: 1495, scale: Some(3) };
    for (side, bound, holds) in [
        (Side::AtLeast, cents(150), true),
        (Side::Above, cents(150), false),
        (Side::Above, tight, true),
        (Side::AtMost, tight, false),
        (Side::AtMost, cents(150), true),
        (Side::Below, cents(150), false),
        (Side::Below, 2.into(), true),
    ] {
        assert_eq!(
            is_admitted(cents(50), 1.into(), Some((side, bound))),
            holds,
            "{side:?} {bound:?}"
        );
    }
}

#[test]
fn a_sum_that_would_be_rounded_or_outgrow_its_field_is_refused() {
    assert!(!is_admitted(7.into(), cents(50), None));
    assert!(is_admitted((i64::MAX - 1).into(), 1.into(), None));
    assert!(!is_admitted(i64::MAX.into(), 1.into(), None));
    assert!(!is_admitted(cents(i64::MIN + 99), (-1).into(), None));
}

#[test]
fn a_sum_must_fit_its_field_without_an_earlier_commit_that_is_not_folded() {
    let [mut debit, mut credit] = [Addition::default(), Addition::default()];
    debit.add(0, (-10).into());
    credit.add(0, 10.into());
    let (mut cell, committed) =
        (cell_of(&[i64::MAX.into()]), |_| Standing::Committed(Timestamp(2)));
    let none = Digest::default();
    assert_eq!(cell.admit((Xid(1), Step(1)), &debit, &none, committed), Ok(()));
    assert_eq!(cell.admit((Xid(2), Step(1)), &credit, &none, committed), Err(Refusal::Unfit));
}

/// The count, the balance and two set columns, as the cell has them for a snapshot.
fn read(cell: &Cell<'_>, fates: &[(i64, Standing)], snapshot: Timestamp) -> [i64; 4] {
    let index = cell.versions.iter().position(|it| it.stamp() <= Some(snapshot)).unwrap();
    let Body::Whole(mut row) = cell.full_body(index) else { panic!("it is whole") };
    let mut arrears = Arrears::default();
    arrears.collect(cell, snapshot);
    arrears.add_to(row.to_mut()).unwrap();
    for addition in cell.additions.iter().rev() {
        if matches!(fates[addition.xid.0 as usize].1, Standing::Committed(at) if at <= snapshot) {
            cell.apply(addition, snapshot, row.to_mut()).unwrap();
        }
    }
    [0, 1, 2, 3].map(|column| Exact::find(&row, column).unwrap().0.coefficient)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]
    #[test]
    fn every_snapshot_has_the_sum_of_its_commits_whenever_they_are_folded_and_wherever_they_lie(
        // The first six events make no sheet.
        events in prop_oneof![Just(6u8), Just(11)]
            .prop_flat_map(|kinds| vec((0..kinds, -400..400i64, any::<usize>()), 1..60)),
    ) {
        let (mut stored, mut fates, mut clock) = (Vec::new(), Vec::<(i64, Standing)>::new(), 1);
        cell_of(&[0.into(), cents(START), 0.into(), 0.into()]).encode(&mut stored);
        let (mut sheets, mut draft) = (Sheets::default(), None);
        for (event, amount, choice) in events {
            let (old, mut offer) = (stored.clone(), Addition::default());
            offer.add(0, 1.into());
            offer.add(1, cents(amount));
            offer.require(1, Moment::Always, Side::AtLeast, 0.into());
            for column in [2, 3].into_iter().filter(|&column| amount % column as i64 == 0) {
                let mut field = Vec::new();
                Exact::from(amount).write(&mut field);
                offer.set(column, &field);
            }
            // The cell goes on changing while a sheet is being stored.
            if let Some(listed) = draft.take_if(|_| event >= 9) {
                let id = OverflowId::from_bytes([sheets.0.len() as u8; _]);
                sheets.0.push(Sheet::new(id, listed).unwrap().into());
            }
            let mut cell = Cell::parse_with(&old, &sheets).unwrap();
            let count = fates.len();
            let standing = |xid: Xid| if xid.0 as usize == count { Standing::Open } else { fates[xid.0 as usize].1 };
            let mut litter = cell.tidy(standing, Timestamp(0));
            match event {
                0 | 1 | 6 | 7 => {
                    let (by, mut head) = ((Xid(count as u64), Step(1)), Cell::parse_head(&old).unwrap());
                    let is_in = cell.admit(by, &offer, &Digest::default(), standing).is_ok();
                    let digest = head.digest(&sheets).unwrap();
                    if head.admit(by, &offer, &digest, standing).is_ok() && !head.unread.is_empty() {
                        prop_assert!(is_in && head.additions[0].turn >= cell.additions[0].turn);
                    }
                    fates.push((amount, if is_in { Standing::Open } else { Standing::Aborted }));
                }
                2 => {
                    let is_told = |xid: Xid| amount > 0 || choice >> xid.0 & 1 == 1;
                    let told = |xid| if is_told(xid) { standing(xid) } else { Standing::Unknown };
                    cell.fold(told, (choice % 300, choice % 47), &mut litter).unwrap();
                }
                8 => draft = cell.draft_sheet(choice % 12),
                9 | 10 => {
                    let mut changed = cell.clone();
                    if sheets.0.last().is_some_and(|sheet| changed.adopt(sheet)) {
                        cell = changed;
                    }
                }
                _ => {
                    let mut open = fates.iter_mut().filter(|fate| fate.1 == Standing::Open);
                    clock += 1;
                    let end = if event == 3 { Standing::Aborted } else { Standing::Committed(Timestamp(clock)) };
                    open.nth(choice % 3).into_iter().for_each(|fate| fate.1 = end);
                }
            }
            cell.encode(&mut stored);
            prop_assert_eq!(&Cell::parse_with(&stored, &sheets).unwrap(), &cell);
            for snapshot in (1..=clock).map(Timestamp) {
                let is_seen = |it: &&(i64, Standing)| matches!(it.1, Standing::Committed(at) if at <= snapshot);
                let seen = fates.iter().filter(is_seen);
                let expected = seen.fold([0, START, 0, 0], |[count, sum, a, b], &(amount, _)| {
                    let set = |column, old| if amount % column == 0 { amount } else { old };
                    [count + 1, sum + amount, set(2, a), set(3, b)]
                });
                prop_assert_eq!(read(&cell, &fates, snapshot), expected);
                prop_assert!(expected[1] >= 0);
            }
        }
    }
}
