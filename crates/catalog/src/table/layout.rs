//! The bytes of rows and index entries.
//!
//! An entry's key is the index's parts. Where those may repeat (a plain index, or a NULL in a
//! unique one) the row's key follows, and otherwise it goes in the value. So a unique violation is
//! a duplicate key in a tree, and the tree's row lock makes rivals wait.
//!
//! An entry's value is the row key's length in two bytes, little-endian, whose top bit says that
//! the row key comes next. In an index with `INCLUDE`, the covered columns follow as a row.
//!
//! If the key is [long](super::long), the value starts with what the stored key lacks of it, after
//! the length of that in four bytes.

use baton_transactions::HUGE_VALUE;
use baton_values::{
    Result, SqlError, Value, check_key, decode_table_row, encode_key, encode_row, quote_ident,
    sql_error, to_text,
};

use super::{IndexExpressions, RowKey, Wanted, long};
use crate::{Index, Key, OrSqlError, Table};

const ROW_KEY_FOLLOWS: u16 = 1 << 15;
/// No such key can be stored, so its further parts are left out.
const FAR_TOO_LONG: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Entry {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

impl Entry {
    /// Fails if the key is too long for the entry to be added.
    pub fn check(&self) -> Result<()> {
        match long::is_long(&self.key) {
            true => long::check_length(restore_entry(&self.key, &self.value)?.0.len()),
            false => Ok(()),
        }
    }
}

/// The stored key for these leading values.
pub fn key_prefix<'v>(index: &Index, values: impl IntoIterator<Item = &'v Value>) -> Vec<u8> {
    long::shorten(whole_prefix(index, values))
}

pub(super) fn whole_prefix<'v>(
    index: &Index,
    values: impl IntoIterator<Item = &'v Value>,
) -> Vec<u8> {
    let mut key = Vec::with_capacity(32);
    for (part, value) in index.parts.iter().zip(values) {
        encode_key(value, part.order, &mut key);
    }
    key
}

/// The row's stored key, unless the table has hidden row IDs.
pub(super) fn row_key(table: &Table, row: &[Value]) -> Option<Vec<u8>> {
    whole_row_key(table, row).map(long::shorten)
}

pub(super) fn whole_row_key(table: &Table, row: &[Value]) -> Option<Vec<u8>> {
    let index = table.clustered()?;
    Some(whole_prefix(index, index.parts.iter().filter_map(|part| Some(&row[part.column()?]))))
}

pub(super) fn encode(table: &Table, row: &[Value]) -> Vec<u8> {
    assert_eq!(row.len(), table.columns.len(), "a row is as wide as its table");
    let mut bytes = Vec::with_capacity(128);
    encode_row(row, &mut bytes);
    bytes
}

pub(super) fn decode(table: &Table, bytes: &[u8], wanted: Wanted) -> Result<Vec<Value>> {
    let mut row = vec![Value::Null; table.columns.len()];
    decode_into(table, bytes, wanted, &mut row)?;
    Ok(row)
}

/// Sets the wanted columns of `row`, and leaves the others alone.
#[inline(always)]
pub(super) fn decode_into(
    table: &Table,
    bytes: &[u8],
    wanted: Wanted,
    row: &mut [Value],
) -> Result<()> {
    if wanted == Wanted::NONE {
        return Ok(());
    }
    let reach = wanted.reach(row.len());
    let (row, columns) = (&mut row[..reach], &table.columns[..reach]);
    decode_table_row(
        bytes,
        |at| wanted.has(at) && !columns[at].dropped,
        |at| &columns[at].missing,
        row,
    )
}

/// Whether a row should go through [`decode_apart`].
#[inline]
pub(super) fn is_huge(bytes: &[u8]) -> bool {
    bytes.len() >= HUGE_VALUE
}

/// [`decode_into`] on another thread. Copying a huge row into fresh memory can take seconds.
pub(super) async fn decode_apart(
    table: &Table,
    bytes: impl Into<std::sync::Arc<Vec<u8>>>,
    wanted: Wanted,
    row: &mut [Value],
) -> Result<()> {
    let (table, bytes, mut decoded) = (table.clone(), bytes.into(), row.to_vec());
    let decode = move || decode_into(&table, &bytes, wanted, &mut decoded).map(|()| decoded);
    row.swap_with_slice(&mut baton_host::blocking(decode).await?);
    Ok(())
}

/// Whether a row should go through [`encode_apart`].
#[inline]
pub(super) fn will_be_huge(row: &[Value]) -> bool {
    row.iter().map(Value::memory_size).sum::<usize>() >= HUGE_VALUE
}

/// [`encode`] on another thread.
pub(super) async fn encode_apart(table: &Table, row: &[Value]) -> Vec<u8> {
    let (table, row) = (table.clone(), row.to_vec());
    baton_host::blocking(move || encode(&table, &row)).await
}

/// [`encode`], on another thread if the row is huge.
#[inline]
pub(super) async fn encode_any(table: &Table, row: &[Value]) -> Vec<u8> {
    if will_be_huge(row) { Box::pin(encode_apart(table, row)).await } else { encode(table, row) }
}

/// [`decode`], on another thread if the row is huge.
#[inline]
pub(super) async fn decode_any(
    table: &Table,
    bytes: Vec<u8>,
    wanted: Wanted,
) -> Result<Vec<Value>> {
    if !is_huge(&bytes) {
        return decode(table, &bytes, wanted);
    }
    let mut row = vec![Value::Null; table.columns.len()];
    Box::pin(decode_apart(table, bytes, wanted, &mut row)).await?;
    Ok(row)
}

/// The next row of a scan of the table, with its key.
pub(super) async fn next_row(
    table: &Table,
    scan: &mut baton_transactions::Scan,
    wanted: Wanted,
) -> Result<Option<(RowKey, Vec<Value>)>> {
    let Some(stored) = scan.next().await.or_sql()? else { return Ok(None) };
    let key = RowKey::from(stored.key);
    let row = match is_huge(stored.value) {
        true => decode_any(table, scan.take_big_value(), wanted).await?,
        false => decode(table, stored.value, wanted)?,
    };
    Ok(Some((key, row)))
}

/// The entry of a row in `table.indexes[at]`, unless the index is partial and leaves it out.
pub(super) fn entry(
    table: &Table,
    at: usize,
    row_key: &[u8],
    row: &[Value],
    expressions: &dyn IndexExpressions,
) -> Result<Option<Entry>> {
    match table.indexes[at].state {
        crate::IndexState::Announced | crate::IndexState::Abandoned => Ok(None),
        _ => {
            let entry = computed_entry(table, at, row_key, row, expressions)?;
            entry.as_ref().map_or(Ok(()), Entry::check).map(|()| entry)
        }
    }
}

/// The entry that any writer may have given the row, whatever state it saw the index in.
pub(super) fn possible_entry(
    table: &Table,
    at: usize,
    row_key: &[u8],
    row: &[Value],
    expressions: &dyn IndexExpressions,
) -> Result<Option<Entry>> {
    unless_unindexed(&table.indexes[at], computed_entry(table, at, row_key, row, expressions))
}

/// Passes over a row that is older than the index, and holds a value that no build of it gets past.
pub(super) fn unless_unindexed<T>(index: &Index, computed: Result<Option<T>>) -> Result<Option<T>> {
    match computed {
        Err(error)
            if index.state != crate::IndexState::Ready && error.state.code().starts_with("22") =>
        {
            Ok(None)
        }
        entry => entry,
    }
}

fn computed_entry(
    table: &Table,
    at: usize,
    row_key: &[u8],
    row: &[Value],
    expressions: &dyn IndexExpressions,
) -> Result<Option<Entry>> {
    let mut entry = Entry { key: Vec::with_capacity(48), value: Vec::with_capacity(32) };
    Ok(make_entry(table, at, row_key, row, expressions, &mut entry)?.then_some(entry))
}

/// [`computed_entry`] in the room of an earlier one. False if there is none. The row must have the
/// columns of the index and of the table's key.
pub(super) fn make_entry(
    table: &Table,
    at: usize,
    row_key: &[u8],
    row: &[Value],
    expressions: &dyn IndexExpressions,
    entry: &mut Entry,
) -> Result<bool> {
    let (index, Entry { key, value }) = (&table.indexes[at], &mut *entry);
    assert!(!index.is_inverted(), "a row has any number of entries there");
    if index.predicate.is_some() && !expressions.predicate(at, row)? {
        return Ok(false);
    }
    key.clear();
    value.clear();
    let mut may_repeat = !index.is_unique();
    for (number, part) in index.parts.iter().enumerate() {
        let computed;
        let value = match part.key {
            Key::Column(column) => &row[column],
            Key::Expression { .. } => {
                computed = expressions.part(at, number, row)?;
                &computed
            }
        };
        may_repeat |= value.is_null() && index.nulls_distinct;
        if key.len() < FAR_TOO_LONG {
            check_key([value])?;
            encode_key(value, part.order, key);
        }
    }
    finish_entry(table, index, (row_key, row), may_repeat, entry).map(|()| true)
}

/// Completes an entry that so far has only the index's parts in its key.
#[inline]
pub(super) fn finish_entry(
    table: &Table,
    index: &Index,
    (row_key, row): (&[u8], &[Value]),
    may_repeat: bool,
    Entry { key, value }: &mut Entry,
) -> Result<()> {
    // Entries with equal parts go in the order of their rows' whole keys.
    let whole = (may_repeat && long::is_long(row_key)).then(|| whole_row_key(table, row)).flatten();
    let row_key = whole.as_deref().unwrap_or(row_key);
    let length = u16::try_from(row_key.len()).ok().filter(|length| *length < ROW_KEY_FOLLOWS);
    let length = length.ok_or_else(|| sql_error!(PROGRAM_LIMIT_EXCEEDED, "key is too long"))?;
    if may_repeat {
        key.extend_from_slice(row_key);
        value.extend(length.to_le_bytes());
    } else {
        value.extend((length | ROW_KEY_FOLLOWS).to_le_bytes());
        value.extend_from_slice(row_key);
    }
    if !index.include.is_empty() {
        encode_row(covered_columns(table, index).map(|column| &row[column]), value);
    }
    if long::is_long(key) {
        let tail = &key[long::HEAD..];
        *value = [&(tail.len() as u32).to_le_bytes(), tail, value].concat();
        *key = long::shorten(std::mem::take(key));
    }
    Ok(())
}

/// The columns that the entries of an index with `INCLUDE` hold, in their order there.
pub(super) fn covered_columns(table: &Table, index: &Index) -> impl Iterator<Item = usize> {
    let key = table.clustered().into_iter().flat_map(|key| &key.parts);
    index.columns_used.iter().copied().chain(key.filter_map(|part| part.column()))
}

/// Splits an entry into its row's stored key and its covered columns.
pub(super) fn read_entry<'e>(key: &[u8], value: &'e [u8]) -> Result<(RowKey, &'e [u8])> {
    let restored = long::is_long(key).then(|| restore_entry(key, value)).transpose()?;
    let (key, value) = restored.as_ref().map_or((key, value), |(key, value)| (key, value));
    let split = || {
        let (length, rest) = value.split_first_chunk()?;
        let length = u16::from_le_bytes(*length);
        if length & ROW_KEY_FOLLOWS != 0 {
            let (row_key, rest) = rest.split_at_checked(usize::from(length & !ROW_KEY_FOLLOWS))?;
            return Some((RowKey::from_slice(row_key), rest));
        }
        let row_key = &key[key.len().checked_sub(length.into())?..];
        Some((long::stored_row_key(row_key), rest))
    };
    split().ok_or_else(malformed_entry)
}

/// The whole key of an entry with a long key, and the rest of its value.
pub(super) fn restore_entry<'e>(key: &[u8], value: &'e [u8]) -> Result<(Vec<u8>, &'e [u8])> {
    let (length, rest) = value.split_first_chunk().ok_or_else(malformed_entry)?;
    let (tail, rest) =
        rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or_else(malformed_entry)?;
    Ok(([&key[..long::HEAD], tail].concat(), rest))
}

#[cold]
fn malformed_entry() -> SqlError {
    sql_error!(DATA_CORRUPTED, "an index entry is malformed")
}

/// Spells a row's key in `table.indexes[at]` as error details do: `Key (a, b)=(1, 2)`.
pub(super) fn describe_key(
    table: &Table,
    at: usize,
    row: &[Value],
    expressions: &dyn IndexExpressions,
) -> Result<String, SqlError> {
    let (mut names, mut values) = (Vec::new(), Vec::new());
    for (number, part) in table.indexes[at].parts.iter().enumerate() {
        let (name, ty, value) = match &part.key {
            &Key::Column(column) => {
                let definition = &table.columns[column];
                (quote_ident(&definition.name), definition.ty, row[column].clone())
            }
            Key::Expression { sql, ty } => {
                let name = sql.spelling_over(expressions.context(), table).whole();
                (name, *ty, expressions.part(at, number, row)?)
            }
        };
        names.push(name);
        values.push(match value {
            Value::Null => "null".to_owned(),
            value => to_text(expressions.context(), ty, &value),
        });
    }
    Ok(format!("Key ({})=({})", names.join(", "), values.join(", ")))
}
