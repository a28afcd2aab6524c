//! Cells come back as they were stored.

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

#[test]
fn the_waiters_that_earlier_releases_stored_hold_no_lock() {
    for (tag, locks) in [(0x82, 1), (0x92, 0), (0xB2, 0), (0xA2, 0)] {
        let (stored, mut encoded) = ([tag, 7, 0, 0, 0, 0, 0, 0, 0, 1], Vec::new());
        let cell = Cell::parse(&stored).unwrap();
        assert_eq!((cell.locks().count(), cell.signs().count()), (locks, 1 - locks));
        cell.encode(&mut encoded);
        assert_eq!((encoded[0], &encoded[1..]), (tag.min(0x92), &stored[1..]));
    }
}

proptest! {
    #[test]
    fn versions_keep_their_values_through_pushes_and_removals(
        edits in vec((vec(0..2u8, 0..24), any::<Option<usize>>()), 1..20),
    ) {
        let (mut stored, mut model) = (Vec::new(), Vec::new());
        for (value, removal) in edits {
            let old = stored.clone();
            let mut cell = Cell::parse(&old).unwrap();
            let (author, body) = (Author::Intent(Xid(7)), Body::Whole(value.clone().into()));
            cell.push(Version { kind: Kind::Update, author, step: Step(300), body });
            model.insert(0, value);
            if let Some(index) = removal.map(|index| index % model.len()) {
                prop_assert_eq!(cell.remove(index).body, Body::Whole(model.remove(index).into()));
            }
            cell.encode(&mut stored);
            prop_assert_eq!(&Cell::parse(&stored).unwrap(), &cell);
            for (index, value) in model.iter().enumerate() {
                prop_assert_eq!(cell.full_body(index), Body::Whole(value.into()));
            }
        }
    }

    #[test]
    fn any_bytes_parse_or_are_refused(bytes in vec(any::<u8>(), 0..60)) {
        if let (Some(settled), Ok(cell)) = (Settled::of(&bytes), Cell::parse(&bytes)) {
            prop_assert_eq!(cell.full_body(0), Body::Whole(bytes[settled.value].into()));
        }
    }
}
