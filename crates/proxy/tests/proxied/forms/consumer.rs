//! Follows the races' tables in the change feed.

use std::collections::BTreeMap;

use baton_pgoutput::{Datum, Frame, Lsn, Message, Tuple};

use crate::PASSWORD;
use crate::raw::{Raw, opening, query};
use crate::stage::Stage;

pub struct Consumer(Raw);

/// An account's ID, and its spelling in an ending.
fn account(tuple: &Tuple) -> (u32, String) {
    let text = |at| match tuple.values().nth(at) {
        Some(Datum::Text(text)) => str::from_utf8(text).unwrap(),
        _ => "",
    };
    (text(0).parse().unwrap(), [0, 2, 3].map(text).concat())
}

impl Consumer {
    pub async fn start(stage: &Stage) -> Self {
        let mut raw = stage.call().await;
        let parameters = b"user\0baton\0database\0baton\0replication\0database\0\0";
        raw.send(&opening(3 << 16, parameters)).await;
        raw.prove(PASSWORD, None).await;
        raw.must("SET wal_sender_timeout = 0").await;
        raw.must("CREATE PUBLICATION p").await;
        raw.must("CREATE_REPLICATION_SLOT s LOGICAL pgoutput (SNAPSHOT 'nothing')").await;
        let options = "(proto_version '1', publication_names 'p')";
        raw.send(&query(&format!("START_REPLICATION SLOT s LOGICAL 0/0 {options}"))).await;
        Self(raw)
    }

    /// What the changes since the last call make of the accounts that each race begins with.
    pub async fn accounts_at(&mut self, end: &str) -> String {
        let first = [(1, "1ann100"), (2, "2bob100"), (3, "3di100")];
        let mut rows = BTreeMap::from(first.map(|(id, row)| (id, row.to_owned())));
        let goal: Lsn = end.parse().unwrap();
        loop {
            let (kind, body) = self.0.receive().await.expect("the stream goes on");
            let message = match (kind, Frame::decode(body.into())) {
                (b'W', _) => continue,
                (b'd', Ok(Frame::Keepalive { end, .. })) if end >= goal => break,
                (b'd', Ok(Frame::Keepalive { .. })) => continue,
                (b'd', Ok(Frame::Data { message, .. })) => Message::decode(message).unwrap(),
                other => panic!("{other:?}"),
            };
            let (old, new) = match &message {
                Message::Insert { new, .. } => (None, Some(new)),
                Message::Update { old, new, .. } => {
                    (Some(old.as_ref().map_or(new, |old| old.tuple())), Some(new))
                }
                Message::Delete { old, .. } => (Some(old.tuple()), None),
                _ => continue,
            };
            assert!(old.is_none_or(|old| rows.remove(&account(old).0).is_some()), "{message:?}");
            rows.extend(new.map(account));
        }
        Vec::from_iter(rows.into_values()).join(" ")
    }
}
