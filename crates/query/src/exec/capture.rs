//! Records the changes of published tables for the feed.
//!
//! Each record is a message of `pgoutput`, as a consumer will get it, or a [`Description`]. A transaction describes
//! each table before its first change of it. So the stream needs no catalog, however late it is read.
//!
//! An addition doesn't know its row. A reader gets that from the feed as it is stored, and spells it by a [`Layout`].

use std::sync::Arc;

use baton_catalog::{Actions, Audience, Column, OrSqlError, ReplicaIdentity, Table, Viewpoint};
use baton_pgoutput::{self as pgoutput, Identity, Message, Old, Tuple};
use baton_values::meter::metered;
use baton_values::{
    Context, EnumType, NoSession, Oid, Result, RowType, TimeZone, Type, Value, decode_table_row,
    encode_row, write_text,
};
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::writer::{Writer, Written};
use crate::Environment;
use crate::plan::identical;

/// No message of `pgoutput` begins with these.
const DESCRIPTION: u8 = 0;
const LAYOUT: u8 = 1;
const EXISTENCE: u8 = 2;

/// A table as it was when it was changed.
pub struct Description {
    pub table: Oid,
    /// It has row security, or its parent has.
    pub is_secured: bool,
    pub audiences: Vec<Audience>,
    /// Those for its types, and then the one for itself.
    pub messages: Vec<Bytes>,
}

/// A publication has been made or dropped. Nothing is recorded for it in between, which its readers must not pass.
pub struct Existence<'r> {
    pub publication: &'r str,
    pub exists: bool,
    /// How many rows its session had changed by then, recorded or not.
    pub changes: u64,
}

impl<'r> Existence<'r> {
    pub fn decode(record: &'r [u8]) -> Option<Self> {
        let (&exists, rest) = record.strip_prefix(&[EXISTENCE])?.split_first()?;
        let (changes, name) = rest.split_first_chunk()?;
        let (exists, changes) = (exists != 0, u64::from_be_bytes(*changes));
        Some(Self { publication: str::from_utf8(name).ok()?, exists, changes })
    }

    pub async fn record(&self, env: &dyn Environment) -> Result<()> {
        let encode = |out: &mut Vec<u8>| {
            out.put_u8(EXISTENCE);
            out.put_u8(self.exists.into());
            out.put_u64(self.changes);
            out.put_slice(self.publication.as_bytes());
        };
        record(env, encode).await
    }
}

/// How a table's rows were stored when one was added to.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    /// For each stored column that is sent, its type and its value in the rows that are older than it.
    columns: Vec<Option<(Type, Value)>>,
    sends_old_row: bool,
}

impl Layout {
    fn of(table: &Table) -> Self {
        let mut columns = vec![None; table.columns.len()];
        sent_columns(table).for_each(|(at, it)| columns[at] = Some((it.ty, it.missing.clone())));
        Self { columns, sends_old_row: key_of(table).is_none() }
    }

    /// The table that a record is the layout of, if it is one.
    pub fn table_of(record: &[u8]) -> Option<Oid> {
        record.strip_prefix(&[LAYOUT])?.first_chunk().copied().map(Oid::from_be_bytes)
    }

    /// `None` if it is malformed.
    pub fn decode(record: &[u8]) -> Option<Self> {
        baton_wire::decode(record.get(1 + size_of::<Oid>()..)?).ok()
    }

    fn encode(&self, table: Oid, out: &mut Vec<u8>) {
        out.put_u8(LAYOUT);
        out.put_u32(table);
        baton_wire::encode(self, out);
    }

    /// The update that an addition has amounted to.
    pub fn update(&self, table: Oid, before: &[u8], after: &[u8]) -> Result<Message> {
        let old = self.sends_old_row.then(|| self.spell(before).map(Old::Row)).transpose()?;
        Ok(Message::Update { table, old, new: self.spell(after)? })
    }

    fn spell(&self, stored: &[u8]) -> Result<Tuple> {
        let (columns, mut row) = (&self.columns, vec![Value::Null; self.columns.len()]);
        let missing = |at: usize| columns[at].as_ref().map_or(&Value::Null, |it| &it.1);
        decode_table_row(stored, |at| columns[at].is_some(), missing, &mut row)?;
        let sent = columns.iter().zip(&row).filter_map(|(it, value)| Some((it.as_ref()?.0, value)));
        let data = sent.map(|it| Some(it).filter(|it| !it.1.is_null()));
        Ok(Tuple::of_texts(data, |(ty, value), out| write_text(&NoSession, ty, value, out)))
    }
}

impl Description {
    /// The table that a record describes, if it is a description.
    pub fn table_of(record: &[u8]) -> Option<Oid> {
        record.strip_prefix(&[DESCRIPTION])?.first_chunk().copied().map(Oid::from_be_bytes)
    }

    /// `None` if it is malformed.
    pub fn decode(mut record: Bytes) -> Option<Self> {
        fn counted(rest: &mut Bytes) -> Option<Bytes> {
            let length = rest.try_get_u32().ok()? as usize;
            (length <= rest.len()).then(|| rest.split_to(length))
        }
        let (table, rest) = (Self::table_of(&record)?, &mut record);
        rest.advance(1 + size_of::<Oid>());
        let (is_secured, count) = (rest.try_get_u8().ok()? != 0, rest.try_get_u32().ok()?);
        let audience = |_| {
            let actions = Actions::from_bits(rest.try_get_u8().ok()?)?;
            Some(Audience { actions, publication: String::from_utf8(counted(rest)?.into()).ok()? })
        };
        let (audiences, mut messages) =
            ((0..count).map(audience).collect::<Option<_>>()?, Vec::new());
        while !rest.is_empty() {
            messages.push(counted(rest)?);
        }
        Some(Self { table, is_secured, audiences, messages })
    }

    fn encode(table: &Table, is_secured: bool, messages: &[Message], out: &mut Vec<u8>) {
        let counted = |out: &mut Vec<u8>, write: &dyn Fn(&mut Vec<u8>)| {
            out.put_u32(0);
            let start = out.len();
            write(out);
            let length = (out.len() - start) as u32;
            out[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
        };
        out.put_u8(DESCRIPTION);
        out.put_u32(table.oid);
        out.put_u8(is_secured.into());
        out.put_u32(table.publishing.audiences.len() as u32);
        for Audience { publication, actions } in &table.publishing.audiences {
            out.put_u8(actions.bits());
            counted(out, &|out| out.put_slice(publication.as_bytes()));
        }
        messages.iter().for_each(|message| counted(out, &|out| message.encode(out)));
    }
}

/// Spells values alike for every writer, whatever its settings.
struct Canonical<'e>(&'e dyn Environment);

impl Context for Canonical<'_> {
    fn time_zone(&self) -> TimeZone {
        TimeZone::UTC
    }

    fn transaction_time(&self) -> i64 {
        self.0.transaction_time()
    }

    fn statement_time(&self) -> i64 {
        self.0.statement_time()
    }

    fn clock_time(&self) -> i64 {
        self.0.clock_time()
    }

    fn random_u64(&self) -> u64 {
        self.0.random_u64()
    }

    fn enum_type(&self, oid: Oid) -> Option<Arc<EnumType>> {
        self.0.enum_type(oid)
    }

    fn row_type(&self, relation: Oid) -> Option<Arc<RowType>> {
        self.0.row_type(relation)
    }

    fn note_missing_label(&self, oid: Oid) {
        self.0.note_missing_label(oid);
    }

    fn object_name(&self, alias: Type, oid: Oid) -> Option<String> {
        let (access, own) = (self.0.access(), self.0.access().viewpoint());
        access.set_viewpoint(Arc::new(Viewpoint { search_path: Vec::new(), ..*own }));
        scopeguard::defer!(access.set_viewpoint(own));
        self.0.object_name(alias, oid)
    }
}

/// As in PostgreSQL 15, generated columns are left out.
fn sent_columns(table: &Table) -> impl Iterator<Item = (usize, &Column)> {
    table.live_columns().filter(|(_, column)| !column.is_generated())
}

/// The columns by which a consumer finds a row. With `None` it gets all of the old one, so no write is refused.
fn key_of(table: &Table) -> Option<Vec<usize>> {
    let key = table.indexes[table.identity_index()?].key_columns()?;
    key.iter().all(|&at| !table.columns[at].is_generated()).then_some(key)
}

fn is_wanted(table: &Table, action: Actions) -> bool {
    table.publishing.audiences.iter().any(|it| it.actions.contains(action))
}

pub(crate) fn records_updates(table: &Table) -> bool {
    is_wanted(table, Actions::UPDATE)
}

async fn record(env: &dyn Environment, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
    env.access().transaction().record(env.access().database(), write).await.or_sql()
}

/// Names a type that is not built in.
async fn name_type(env: &dyn Environment, ty: Type) -> Result<Option<Message>> {
    let (directory, element) = (env.access().directory(), ty.element());
    let named = match element.unwrap_or(ty) {
        Type::Enum(oid) => {
            directory.enum_type(oid).map(|it| (it.schema, it.definition.name.to_string()))
        }
        Type::Composite(oid) => {
            env.access().peek_at(oid).await?.map(|it| (it.schema, it.name.clone()))
        }
        _ => None,
    };
    Ok(named.map(|(schema, name)| Message::Type {
        oid: ty.oid(),
        schema: directory.schema_name(schema).to_owned(),
        name: if element.is_some() { format!("_{name}") } else { name },
    }))
}

/// Whether the note has yet to get this kind of record for the table as it is now.
fn introduces(env: &dyn Environment, kind: u8, table: &Table) -> bool {
    let subject = u64::from(kind) << Oid::BITS | u64::from(table.oid);
    env.access().transaction().introduces((subject, env.access().generation().unwrap_or(u64::MAX)))
}

async fn describe(env: &dyn Environment, table: &Table) -> Result<()> {
    let access = env.access();
    if !introduces(env, DESCRIPTION, table) {
        return Ok(());
    }
    let (key, mut messages) = (key_of(table), Vec::new());
    for (_, column) in
        sent_columns(table).filter(|it| it.1.ty.oid() >= baton_values::FIRST_USER_OID)
    {
        messages.extend(name_type(env, column.ty).await?);
    }
    let column = |(at, it): (usize, &Column)| pgoutput::Column {
        is_key: key.as_ref().is_none_or(|key| key.contains(&at)),
        name: it.name.clone(),
        ty: it.ty.oid(),
        modifier: it.typmod,
    };
    messages.push(Message::Relation(pgoutput::Relation {
        oid: table.oid,
        schema: access.directory().schema_name(table.schema).to_owned(),
        name: table.name.clone(),
        identity: match (&key, table.publishing.identity) {
            (None, _) => Identity::Full,
            (_, ReplicaIdentity::Index) => Identity::Index,
            _ => Identity::Default,
        },
        columns: sent_columns(table).map(column).collect(),
    }));
    let is_secured = access.is_secured(table).await?;
    record(env, |out| Description::encode(table, is_secured, &messages, out)).await
}

impl Writer<'_> {
    /// An updated row as it is stored, unless it is long or has left its key.
    fn as_successor(&self, key: &[u8], new: &[Value]) -> Option<Vec<u8>> {
        let is_short = new.iter().map(Value::memory_size).sum::<usize>() <= 2 << 10;
        (is_short && self.rows.key_of(new)? == key).then(|| {
            let mut stored = Vec::with_capacity(128);
            encode_row(new, &mut stored);
            stored
        })
    }

    pub(super) async fn capture(&self, key: &[u8], written: Written<'_>) -> Result<()> {
        let (env, table) = (self.cx.run.env, self.table);
        let (transaction, database) = (env.access().transaction(), env.access().database());
        match written {
            Written::Version(old, new) => {
                // The write may have followed the row to another key than it was given.
                let old_key = old.filter(|_| records_updates(table)).map(|it| self.rows.key_of(it));
                if let Some(Some(key)) = old_key {
                    let (subject, row) = ((database, table.publishing.era), (table.tree, &*key));
                    let successor = || self.as_successor(&key, new?);
                    transaction.record_replacement(subject, row, successor).await.or_sql()?;
                }
                capture_row(env, table, old, new).await
            }
            Written::Addition(addition) if records_updates(table) => {
                describe(env, table).await?;
                if introduces(env, LAYOUT, table) {
                    record(env, |out| Layout::of(table).encode(table.oid, out)).await?;
                }
                let (subject, row) = ((table.oid, table.publishing.era), (table.tree, key));
                transaction.record_addition(database, subject, row, addition).await.or_sql()
            }
            Written::Addition(_) => Ok(()),
        }
    }
}

/// An insert has no old row, and a delete no new one.
async fn capture_row(
    env: &dyn Environment,
    table: &Table,
    old: Option<&[Value]>,
    new: Option<&[Value]>,
) -> Result<()> {
    let action = match (old, new) {
        (None, _) => Actions::INSERT,
        (_, None) => Actions::DELETE,
        _ => Actions::UPDATE,
    };
    if !is_wanted(table, action) {
        return Ok(());
    }
    let size = old.into_iter().chain(new).flatten().map(Value::memory_size).sum::<usize>();
    // Its text may be twice as long, and is copied once.
    baton_values::check_room(4 * size)?;
    if table.columns.iter().any(|column| column.ty.names_listed_objects()) {
        env.load_relation_names().await?;
    }
    describe(env, table).await?;
    let tuple = |row: &[Value], only: Option<&[usize]>| {
        let is_sent = |at: &usize| !row[*at].is_null() && only.is_none_or(|only| only.contains(at));
        let columns = sent_columns(table).map(|(at, _)| Some(at).filter(is_sent));
        Tuple::of_texts(columns, |at, out| {
            write_text(&Canonical(env), table.columns[at].ty, &row[at], out)
        })
    };
    let find = |old: &[Value]| match (key_of(table), new) {
        (None, _) => Some(Old::Row(tuple(old, None))),
        (Some(key), Some(new)) if key.iter().all(|&at| identical(&old[at], &new[at])) => None,
        (Some(key), _) => Some(Old::Key(tuple(old, Some(&key)))),
    };
    let message = metered::<_, baton_values::SqlError>(|| {
        let (table, found) = (table.oid, old.and_then(find));
        Ok(match (action, new.map(|new| tuple(new, None))) {
            (Actions::INSERT, Some(new)) => Message::Insert { table, new },
            (_, Some(new)) => Message::Update { table, old: found, new },
            (_, None) => Message::Delete { table, old: found.expect("a deleted row is named") },
        })
    })?;
    record(env, |out| message.encode(out)).await
}

pub async fn capture_truncation(
    env: &dyn Environment,
    tables: &[Arc<Table>],
    cascades: bool,
    restarts_identity: bool,
) -> Result<()> {
    env.access().count_change();
    let mut wanted = Vec::new();
    for table in tables.iter().filter(|table| is_wanted(table, Actions::TRUNCATE)) {
        describe(env, table).await?;
        wanted.push(table.oid);
    }
    if wanted.is_empty() {
        return Ok(());
    }
    record(env, |out| Message::Truncate { tables: wanted, cascades, restarts_identity }.encode(out))
        .await
}
