//! Encodes rows and their descriptions.

use std::collections::VecDeque;
use std::ops::Deref;

use baton_query::Column;
use baton_values::meter::metered;
use baton_values::{Context, Result, Type, Value, sql_error, write_binary, write_text};
use bytes::Bytes;

use crate::client::MAX_REPLY_BYTES;
use crate::environment::Environment;
use crate::runner::{MAX_KEPT_BYTES, too_much_kept};
use crate::{Client, Field, Format, Formats, Reply, huge};

/// A long result is sent in pieces of about this size.
pub(super) const FLUSH_BYTES: usize = 32 << 10;

pub(super) fn format_of(formats: &[Format], at: usize) -> Format {
    formats.get(at).or(formats.first()).copied().unwrap_or(Format::Text)
}

fn require_fit(row: &[u8]) -> Result<()> {
    match row.len() {
        ..=MAX_REPLY_BYTES => Ok(()),
        _ => Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "a row's text may have at most 2 GiB")),
    }
}

/// Appends a value after its length, as in a `DataRow` or a binary `COPY`.
pub(crate) fn write_value(
    cx: &dyn Context,
    ty: Type,
    value: &Value,
    format: Format,
    out: &mut Vec<u8>,
) {
    out.extend((-1i32).to_be_bytes());
    if !value.is_null() {
        let start = out.len();
        match format {
            Format::Text => write_text(cx, ty, value, out),
            Format::Binary => write_binary(cx, ty, value, out),
        }
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}

#[inline]
fn write_row(
    cx: &dyn Context,
    types: impl Iterator<Item = Type>,
    row: &[Value],
    formats: &[Format],
    out: &mut Vec<u8>,
) {
    out.extend((row.len() as u16).to_be_bytes());
    for (at, (ty, value)) in types.zip(row).enumerate() {
        write_value(cx, ty, value, format_of(formats, at), out);
    }
}

/// Where one `Execute`, or one statement of a simple query, sends its rows.
pub(super) struct Sink {
    pub formats: Formats,
    /// In a simple query, rows come after their description.
    pub describes: bool,
    /// How many more rows the client takes, if it has set a limit.
    pub room: Option<u64>,
    /// Whether the statement stops at that limit. If not, its further rows are kept.
    pub may_suspend: bool,
    pub overflow: VecDeque<Vec<u8>>,
    overflow_bytes: usize,
}

impl Sink {
    pub fn simple() -> Self {
        Self { describes: true, ..Self::portal(Formats::new(), 0) }
    }

    pub fn portal(formats: Formats, max_rows: u32) -> Self {
        let room = (max_rows != 0).then_some(max_rows.into());
        Self {
            formats,
            describes: false,
            room,
            may_suspend: true,
            overflow: VecDeque::new(),
            overflow_bytes: 0,
        }
    }

    /// Counts a row, unless the client has had all that it asked for.
    fn take_room(&mut self) -> bool {
        let has_room = self.room != Some(0);
        self.room = self.room.map(|room| room.saturating_sub(1));
        has_room
    }

    pub fn put(&mut self, client: &mut dyn Client, row: &[u8]) -> Result<()> {
        if !self.take_room() {
            return self.keep(row);
        }
        client.reply(Reply::DataRow(row));
        Ok(())
    }

    fn keep(&mut self, row: &[u8]) -> Result<()> {
        self.overflow_bytes += row.len() + size_of::<Vec<u8>>();
        if self.overflow_bytes > MAX_KEPT_BYTES {
            return Err(too_much_kept());
        }
        self.overflow.push_back(row.to_vec());
        Ok(())
    }

    pub fn put_huge(&mut self, client: &mut dyn Client, row: &Bytes) -> Result<()> {
        if !self.take_room() {
            return self.keep(row);
        }
        client.reply_from(row, Reply::DataRow(row));
        Ok(())
    }
}

/// Encodes the bodies of `DataRow` messages, in room that it keeps from one to the next.
#[derive(Default)]
pub(super) struct RowEncoder(Vec<u8>);

/// Dropping it frees the room of a large row, which an idle session must not keep.
pub(super) struct EncodedRow<'e>(&'e mut Vec<u8>);

impl RowEncoder {
    /// For a row that is not [huge](huge::is_huge).
    pub fn encode(
        &mut self,
        env: &Environment,
        columns: &[Column],
        row: &[Value],
        formats: &[Format],
    ) -> Result<EncodedRow<'_>> {
        let encoded = EncodedRow(&mut self.0);
        let written = metered(|| {
            write_row(env, columns.iter().map(|column| column.ty), row, formats, encoded.0);
            Ok(())
        });
        env.require_labels().and(written)?;
        require_fit(&encoded)?;
        Ok(encoded)
    }
}

impl Deref for EncodedRow<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0
    }
}

impl Drop for EncodedRow<'_> {
    fn drop(&mut self) {
        match self.0.capacity() {
            ..=4096 => self.0.clear(),
            _ => *self.0 = Vec::new(),
        }
    }
}

/// Encodes it on another thread.
pub(super) async fn encode_huge_row(
    env: &Environment,
    columns: &[Column],
    row: &[Value],
    formats: &[Format],
) -> Result<Bytes> {
    let fields = columns.iter().zip(row).enumerate();
    let fields = fields.map(|(at, (it, value))| (it.ty, value, format_of(formats, at)));
    let formats = formats.to_vec();
    let encoding = huge::encode_apart(env, fields, move |cx, types, row| {
        let mut out = Vec::new();
        write_row(cx, types.iter().copied(), row, &formats, &mut out);
        out
    });
    let encoded = encoding.await;
    let encoded = env.require_labels().and(encoded)?;
    require_fit(&encoded)?;
    Ok(encoded)
}

pub(super) fn describe_columns(
    client: &mut dyn Client,
    columns: Option<&[Column]>,
    formats: &[Format],
) {
    let Some(columns) = columns else { return client.reply(Reply::NoData) };
    client.reply(Reply::RowDescription(&fields_of(columns, formats)));
}

pub(super) type Fields<'c> = smallvec::SmallVec<[Field<'c>; 8]>;

pub(super) fn fields_of<'c>(columns: &'c [Column], formats: &[Format]) -> Fields<'c> {
    let fields = columns.iter().enumerate().map(|(at, column)| Field {
        name: &column.name,
        table_oid: column.origin.map_or(0, |(table, _)| table),
        column_number: column.origin.map_or(0, |(_, position)| position as i16 + 1),
        type_oid: column.ty.oid(),
        type_size: column.ty.length(),
        type_modifier: column.typmod,
        format: format_of(formats, at),
    });
    fields.collect()
}
