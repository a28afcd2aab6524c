//! The bytes of cells, additions and shortcuts as level 1 stores them, and of sheets as level 4 does. They can change only with a new level.

use baton_fields::Exact;
use baton_model::{BlockId, Timestamp};
use baton_tree::OverflowId;

use super::addition::sheet::{Sheet, Sheets};
use super::addition::{Addition, Moment, Side};
use super::cell::{Author, Body, Cell, Kind, Locker, Spill, Step};
use super::shortcuts::{ChunkAddress, Shortcut};
use crate::{RowLock, Xid};

#[test]
fn a_cell_with_every_kind_of_item() {
    let locker = [0x81, 7, 0, 0, 0, 0, 0, 0, 0, 3];
    let additions = [0xC3, 9, 2, 0xAC, 2, 4, 3, 0x21, 25, 6, 0xC2, 2, 5, 1, 3, 0x10, 25, 5];
    let winner = [0xC6, 2, 50, 8];
    let whole = [0x08, 60, 0, 0, 0, 0, 0, 0, 0, 0, 3, b'n', b'e', b'w'];
    let delta = [0x1A, 30, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, b'o'];
    let slips = [0xC4, 60, 20, 3, 0x10, 25, 5, 0xC5, 8, 60, 10, 3, 0x21, 25, 6];
    let spill = [0xC9, 11, 0, 0, 0, 0, 0, 0, 0, 12, 0, 0, 0, 0, 0, 0, 0, 13, 14];
    let stored = [&locker[..], &additions, &winner, &whole, &delta, &slips, &spill].concat();

    let (cell, mut encoded) = (Cell::parse(&stored).unwrap(), Vec::new());
    assert_eq!(cell.lockers[..], [Locker::holder(Xid(7), Step(3), RowLock::Share.into())]);
    let pending =
        cell.additions.iter().map(|it| (it.xid.life().0, it.xid.serial(), it.step.0, it.turn));
    assert_eq!(Vec::from_iter(pending), [(2, 300, 4, 9), (2, 5, 1, 0)]);
    let slips = cell.slips.iter().map(|it| (it.at.0, it.until.0, it.turn));
    assert_eq!(Vec::from_iter(slips), [(40, 60, 0), (50, 60, 8)]);
    let oldest = (cell.versions[1].kind, cell.versions[1].author, cell.full_body(1));
    assert_eq!(oldest, (Kind::Insert, Author::Stamp(Timestamp(30)), Body::Whole(b"no".into())));
    let (block, last_break) = (BlockId(11), Timestamp(14));
    let spill =
        Spill { block, generation: 12, offset: 13, last_break, rekeyed: true, has_slips: true };
    assert_eq!(cell.spill, Some(spill));
    cell.encode(&mut encoded);
    assert_eq!(encoded, stored);
}

#[test]
fn a_cell_with_a_sheet() {
    let (id, whole) =
        ([0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 24], [0x08, 60, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    let addition = |serial| [0xC2, 2, serial, 1, 3, 0x10, 25, 5];
    let sheet = Sheet::new(OverflowId::from_bytes(id), [7, 6, 5].map(addition).concat()).unwrap();
    let stored = [&[0xD0, 15][..], &addition(8), &whole, &[0xD1], &id, &[1, 0b101]].concat();

    let (sheets, mut encoded) = (Sheets(vec![sheet.into()]), Vec::new());
    let cell = Cell::parse_with(&stored, &sheets).unwrap();
    assert_eq!(Vec::from_iter(cell.adders().map(Xid::serial)), [8, 7, 5]);
    for cell in [cell, Cell::parse_head(&stored).unwrap()] {
        cell.encode(&mut encoded);
        assert_eq!(encoded, stored);
    }
    assert!(Cell::parse(&stored).is_err());
}

#[test]
fn the_terms_of_an_addition() {
    let (mut addition, mut encoded) = (Addition::default(), Vec::new());
    addition.add(1, Exact { coefficient: -300, scale: Some(2) });
    addition.require(1, Moment::Before, Side::Above, 7.into());
    addition.require(1, Moment::After, Side::Below, 9.into());
    addition.require(1, Moment::Always, Side::AtLeast, 0.into());
    addition.set(8, &[25, 6]);
    baton_wire::encode(&addition, &mut encoded);
    let stored = [15, 0x10, 51, 2, 0xD4, 0xFE, 0x15, 25, 7, 0x1B, 25, 9, 0x81, 1, 25, 6];
    assert_eq!(encoded, [&stored[..], &[2, 0x1C, 24], &[0]].concat());
}

#[test]
fn a_shortcut() {
    let to = ChunkAddress { block: BlockId(300), generation: 2, offset: 3 };
    let mut encoded = Vec::new();
    Shortcut { to, earliest: Timestamp(4) }.encode(&mut encoded);
    assert_eq!(encoded, [0xCF, 0xAC, 2, 2, 3, 4]);
    assert!(Shortcut::take(&mut &encoded[..]).is_some_and(|it| it.to == to && it.earliest.0 == 4));
}
