//! What is encoded decodes to the same, PostgreSQL's own bytes decode, and no bytes cause a panic.

use baton_pgoutput::{Column, Datum, Frame, Identity, Lsn, Message, Old, Relation, Time, Tuple};
use bytes::Bytes;
use proptest::prelude::*;

/// What `pg_logical_slot_peek_binary_changes` gave on PostgreSQL 15, in hex, for the statements at its top.
const RECORDED: &str = include_str!("recorded.txt");

fn recorded() -> Vec<Bytes> {
    let byte = |pair: &[u8]| u8::from_str_radix(str::from_utf8(pair).unwrap(), 16).unwrap();
    let lines = RECORDED.lines().filter(|line| !line.starts_with('#'));
    lines.map(|line| line.as_bytes().chunks(2).map(byte).collect()).collect()
}

fn encoded(message: &Message) -> Bytes {
    let mut out = Vec::new();
    message.encode(&mut out);
    out.into()
}

#[test]
fn postgresqls_messages_are_read_and_written_as_it_does() {
    let messages = Vec::from_iter(recorded().into_iter().map(|it| Message::decode(it).unwrap()));
    assert_eq!(Vec::from_iter(messages.iter().map(encoded)), recorded());

    let [Message::Begin { commit: announced, .. }, .., Message::Commit { commit, end, .. }] =
        messages[..]
    else {
        panic!("it is no transaction")
    };
    assert!(announced == commit && commit < end);
    let Message::Type { oid: mood, ref name, .. } = messages[1] else { panic!("no type") };
    assert_eq!(name, "mood");
    let Message::Relation(Relation { oid: table, .. }) = messages[2] else { panic!("no table") };
    let column =
        |is_key, name: &str, ty, modifier| Column { is_key, name: name.into(), ty, modifier };
    let columns = vec![
        column(true, "id", 23, -1),
        column(false, "m", mood, -1),
        column(false, "body", 1043, 9004),
    ];
    let described = Relation {
        oid: table,
        schema: "public".into(),
        name: "t".into(),
        identity: Identity::Default,
        columns,
    };
    let row =
        |id: &'static str, body| Tuple::from_iter([Datum::Text(id.as_bytes()), Datum::Null, body]);
    for expected in [
        Message::Relation(described),
        Message::Update { table, old: None, new: row("1", Datum::Unchanged) },
        Message::Update {
            table,
            old: Some(Old::Key(row("1", Datum::Null))),
            new: row("2", Datum::Unchanged),
        },
        Message::Insert { table, new: row("3", Datum::Text("é".as_bytes())) },
        Message::Delete { table, old: Old::Key(row("2", Datum::Null)) },
        Message::Delete { table, old: Old::Row(row("3", Datum::Text("é".as_bytes()))) },
        Message::Truncate { tables: vec![table], cascades: false, restarts_identity: true },
    ] {
        assert!(messages.contains(&expected), "{expected:?}");
    }
}

#[test]
fn a_message_that_is_cut_or_padded_is_malformed() {
    for bytes in recorded() {
        (0..bytes.len()).for_each(|cut| assert!(Message::decode(bytes.slice(..cut)).is_err()));
        assert!(Message::decode([&bytes[..], b"N"].concat().into()).is_err());
    }
}

proptest! {
    #[test]
    fn damage_is_refused_or_read_as_some_message(which in any::<prop::sample::Index>(), at in any::<prop::sample::Index>(), byte: u8) {
        let mut bytes = which.get(&recorded()).to_vec();
        *at.get_mut(&mut bytes) = byte;
        if let Ok(message) = Message::decode(bytes.into()) {
            prop_assert_eq!(Message::decode(encoded(&message)), Ok(message));
        }
    }

    #[test]
    fn frames_and_positions_come_back(positions: [u64; 3], time: i64, wants_reply: bool, message: Vec<u8>) {
        let ([written, flushed, applied], time) = (positions.map(Lsn), Time(time));
        prop_assert_eq!(written.to_string().parse(), Ok(written));
        for frame in [
            Frame::Data { start: written, end: flushed, time, message: message.into() },
            Frame::Keepalive { end: written, time, wants_reply },
            Frame::Status { written, flushed, applied, time, wants_reply },
        ] {
            let mut out = Vec::new();
            frame.encode(&mut out);
            prop_assert_eq!(Frame::decode(out.into()), Ok(frame));
        }
    }
}
