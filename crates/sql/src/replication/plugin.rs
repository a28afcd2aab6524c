//! `pgoutput`: which of the stream's records one consumer gets, and in which frames. It does no I/O.

use std::collections::BTreeSet;

use baton_catalog::Actions;
use baton_model::HashMap;
use baton_pgoutput::{Lsn, Message, Options, Time};
use baton_query::{Description, Existence, Layout};
use baton_syntax::read_name_list;
use baton_transactions::feed::{Item, Position, Stamp};
use baton_values::{NoSession, Oid, Result, SqlError, Type, parse_text, sql_error};
use bytes::Bytes;

use super::no_publication;

/// A table as the stream last described it.
struct Known {
    record: Bytes,
    wanted: Actions,
    /// Whether it had row security when it was written, and whether it was found to have that since.
    was_secured: bool,
    is_secured: bool,
    /// What the consumer must hear before the next change.
    unsent: Vec<Bytes>,
}

pub(crate) struct Plugin {
    pub publications: BTreeSet<String>,
    wants_messages: bool,
    pub bypasses_policies: bool,
    tables: HashMap<Oid, Known>,
    /// Each with its record.
    layouts: HashMap<Oid, (Vec<u8>, Layout)>,
    /// Those of its publications that the open transaction has dropped, and not made again before it changed a row.
    /// Each with [its count of changes](Existence::changes) at the drop.
    dropped: BTreeSet<(String, u64)>,
    /// A transaction that has had nothing for this consumer so far.
    unannounced: Option<(Position, Stamp)>,
}

fn malformed() -> SqlError {
    sql_error!(DATA_CORRUPTED, "a record of the change feed is malformed")
}

fn encoded(message: &Message) -> Bytes {
    // That is enough for a transaction's beginning or end.
    let mut bytes = Vec::with_capacity(32);
    message.encode(&mut bytes);
    bytes.into()
}

impl Plugin {
    pub fn new(options: &Options) -> Result<Self> {
        let (mut publications, mut wants_messages, mut version) = (Vec::new(), false, 0);
        for (name, value) in options {
            let text = value.as_deref().unwrap_or("true");
            let is_on = || parse_text(&NoSession, Type::Bool, text).map(|it| it.is_true());
            let invalid = || sql_error!(INVALID_PARAMETER_VALUE, "invalid {name}: \"{text}\"");
            match &**name {
                "proto_version" => version = text.parse::<u32>().map_err(|_| invalid())?,
                "publication_names" => {
                    publications = read_name_list(text, ',').ok_or_else(invalid)?
                }
                "messages" => wants_messages = is_on()?,
                "binary" if is_on()? => return Err(SqlError::unsupported("a stream in binary")),
                // They only allow what Baton never sends: transactions that are open, or prepared.
                "binary" | "streaming" | "two_phase" => drop(is_on()?),
                _ => {
                    return Err(sql_error!(
                        INVALID_PARAMETER_VALUE,
                        "unrecognized pgoutput option: {name}"
                    ));
                }
            }
        }
        if !(1..=3).contains(&version) {
            return Err(SqlError::unsupported(format_args!("proto_version {version}"))
                .with_hint("Ask for 1, 2 or 3."));
        } else if publications.is_empty() {
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "publication_names parameter missing"));
        }
        let (tables, layouts, dropped, bypasses_policies, unannounced) = Default::default();
        Ok(Self {
            publications: BTreeSet::from_iter(publications),
            wants_messages,
            bypasses_policies,
            tables,
            layouts,
            dropped,
            unannounced,
        })
    }

    /// Says whether a table that [`Self::take`] has named has row security now.
    pub fn set_secured(&mut self, table: Oid, is_secured: bool) {
        self.tables.entry(table).and_modify(|known| known.is_secured = is_secured);
    }

    /// Gives `send` the messages that an item leads to, each with the position for its frame. It names a
    /// table whose changes may follow, if row security could hide those from this consumer.
    pub fn take(
        &mut self,
        item: Item,
        send: &mut impl FnMut(Position, Bytes),
    ) -> Result<Option<Oid>> {
        match item {
            Item::Begin(at, stamp) => self.unannounced = Some((at, stamp)),
            Item::Commit(stamp) if let Some((name, _)) = self.dropped.first() => {
                let at = Lsn(stamp.end());
                return Err(no_publication(name)
                    .with_detail(format!(
                        "It was dropped at {at}, so the stream may lack changes from there on."
                    ))
                    .with_hint(
                        "Copy the tables again, or start at that position to go on without them.",
                    ));
            }
            Item::Commit(_) if self.unannounced.take().is_some() => {}
            Item::Commit(stamp) => {
                let (commit, time) = (Lsn(stamp.commit), Time::from_unix_micros(stamp.time));
                send(
                    stamp.end(),
                    encoded(&Message::Commit { commit, end: Lsn(stamp.end()), time }),
                );
            }
            Item::Record(_, record) if let Some(table) = Description::table_of(&record) => {
                self.learn(table, &record)?;
                let may_hide = !self.bypasses_policies && !self.tables[&table].wanted.is_empty();
                return Ok(may_hide.then_some(table));
            }
            Item::Record(_, record) if let Some(table) = Layout::table_of(&record) => {
                if self.layouts.get(&table).is_none_or(|known| known.0 != record) {
                    let layout = Layout::decode(&record).ok_or_else(malformed)?;
                    self.layouts.insert(table, (record.to_vec(), layout));
                }
            }
            Item::Record(_, ref record) if let Some(change) = Existence::decode(record) => {
                let drop = (change.publication.to_owned(), change.changes);
                if change.exists {
                    self.dropped.remove(&drop);
                } else if self.publications.contains(&drop.0) {
                    self.dropped.insert(drop);
                }
            }
            Item::Addition { at, subject: table, before, after } => {
                if self.prepare_for(table, Actions::UPDATE, send)? {
                    let (_, layout) = self.layouts.get(&table).ok_or_else(malformed)?;
                    send(at, encoded(&layout.update(table, &before, &after)?));
                }
            }
            Item::Record(at, record) => {
                let action = match record[0] {
                    b'I' => Actions::INSERT,
                    b'U' => Actions::UPDATE,
                    b'D' => Actions::DELETE,
                    _ => return self.take_other(at, record, send).map(|()| None),
                };
                let table = Oid::from_be_bytes(*record[1..].first_chunk().ok_or_else(malformed)?);
                if self.prepare_for(table, action, send)? {
                    send(at, record);
                }
            }
        }
        Ok(None)
    }

    fn take_other(
        &mut self,
        at: Position,
        record: Bytes,
        send: &mut impl FnMut(Position, Bytes),
    ) -> Result<()> {
        let mut message = Message::decode(record).map_err(|_| malformed())?;
        let mut position = at;
        match &mut message {
            Message::Truncate { tables, .. } => {
                for table in std::mem::take(tables) {
                    tables
                        .extend(self.prepare_for(table, Actions::TRUNCATE, send)?.then_some(table));
                }
                if tables.is_empty() {
                    return Ok(());
                }
            }
            Message::Emitted { .. } if !self.wants_messages => return Ok(()),
            Message::Emitted { is_transactional, at, .. } => {
                match (*is_transactional, self.unannounced) {
                    // It is alone in its transaction, and whoever confirms it must not get it again.
                    (false, Some((_, stamp))) => position = stamp.end(),
                    _ => self.announce(send),
                }
                *at = Lsn(position);
            }
            _ => return Err(malformed()),
        }
        send(position, encoded(&message));
        Ok(())
    }

    fn learn(&mut self, table: Oid, record: &[u8]) -> Result<()> {
        if self.tables.get(&table).is_none_or(|known| known.record != record) {
            // A share of the record would keep all of its chunk.
            let record = Bytes::copy_from_slice(record);
            let Description { is_secured, audiences, messages, .. } =
                Description::decode(record.clone()).ok_or_else(malformed)?;
            let own = audiences.iter().filter(|it| self.publications.contains(&it.publication));
            let wanted = own.map(|it| it.actions).collect();
            let known =
                Known { record, wanted, was_secured: is_secured, is_secured, unsent: messages };
            self.tables.insert(table, known);
        }
        Ok(())
    }

    fn announce(&mut self, send: &mut impl FnMut(Position, Bytes)) {
        if let Some((at, Stamp { commit, number, time, .. })) = self.unannounced.take() {
            let time = Time::from_unix_micros(time);
            send(at, encoded(&Message::Begin { commit: Lsn(commit), time, xid: number }));
        }
    }

    /// Says whether the consumer wants such a change, and if so sends all that must come before it.
    fn prepare_for(
        &mut self,
        table: Oid,
        action: Actions,
        send: &mut impl FnMut(Position, Bytes),
    ) -> Result<bool> {
        let known = self.tables.get_mut(&table).ok_or_else(malformed)?;
        if !known.wanted.contains(action) {
            return Ok(false);
        } else if (known.was_secured || known.is_secured) && !self.bypasses_policies {
            let message = format!("permission denied to stream the table with OID {table}");
            return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}")
                .with_detail("It has row security, so the role needs BYPASSRLS."));
        }
        let unsent = std::mem::take(&mut known.unsent);
        self.announce(send);
        // As in PostgreSQL, these have no position.
        unsent.into_iter().for_each(|message| send(0, message));
        Ok(true)
    }
}
