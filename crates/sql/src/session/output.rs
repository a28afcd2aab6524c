//! Encodes rows and other replies.

use std::collections::VecDeque;
use std::rc::Rc;

use baton_query::Column;
use baton_values::meter::metered;
use baton_values::{Context, Result, SqlError, Type, Value, sql_error, write_binary, write_text};
use bytes::Bytes;

use super::Conversation;
use crate::client::MAX_REPLY_BYTES;
use crate::environment::Environment;
use crate::settings::KNOWN;
use crate::{Client, Field, Format, Formats, Reply, huge};

/// A long result is sent in pieces of about this size.
pub(crate) const FLUSH_BYTES: usize = 32 << 10;
/// The most that a portal or a cursor keeps of rows that the client has yet to ask for.
pub(super) const MAX_KEPT_BYTES: usize = 64 << 20;

pub(super) fn format_of(formats: &[Format], at: usize) -> Format {
    formats.get(at).or(formats.first()).copied().unwrap_or(Format::Text)
}

pub(super) fn too_much_kept() -> SqlError {
    let megabytes = MAX_KEPT_BYTES >> 20;
    sql_error!(
        PROGRAM_LIMIT_EXCEEDED,
        "a cursor or portal may keep at most {megabytes} MiB of rows"
    )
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
    /// The simple query has other statements, with which this one shares a transaction.
    pub among_several: bool,
    /// How many more rows the client takes.
    pub room: u64,
    pub overflow: VecDeque<Vec<u8>>,
    overflow_bytes: usize,
}

impl Sink {
    pub fn simple(among_several: bool) -> Self {
        Self { describes: true, among_several, ..Self::portal(&[], 0) }
    }

    pub fn portal(formats: &[Format], max_rows: u32) -> Self {
        Self {
            formats: Formats::from_slice(formats),
            describes: false,
            among_several: false,
            room: if max_rows == 0 { u64::MAX } else { max_rows.into() },
            overflow: VecDeque::new(),
            overflow_bytes: 0,
        }
    }

    pub fn put(&mut self, client: &mut dyn Client, row: &[u8]) -> Result<()> {
        if self.room > 0 {
            self.room -= 1;
            client.reply(Reply::DataRow(row));
            return Ok(());
        }
        self.overflow_bytes += row.len() + size_of::<Vec<u8>>();
        if self.overflow_bytes > MAX_KEPT_BYTES {
            return Err(too_much_kept());
        }
        self.overflow.push_back(row.to_vec());
        Ok(())
    }

    fn put_huge(&mut self, client: &mut dyn Client, row: &Bytes) -> Result<()> {
        if self.room == 0 {
            return self.put(client, row);
        }
        self.room -= 1;
        client.reply_from(row, Reply::DataRow(row));
        Ok(())
    }
}

impl Conversation<'_> {
    pub(crate) fn reply(&mut self, reply: Reply<'_>) {
        self.client.reply(reply);
    }

    pub(crate) fn reply_from(&mut self, owner: &Bytes, reply: Reply<'_>) {
        self.client.reply_from(owner, reply);
    }

    pub(super) fn begin_rows(&mut self, columns: &[Column], sink: &Sink) {
        if sink.describes {
            self.describe_columns(Some(columns), &sink.formats);
        }
    }

    pub(super) async fn send_row(
        &mut self,
        env: &Environment,
        columns: &[Column],
        row: &[Value],
        sink: &mut Sink,
    ) -> Result<()> {
        let (is_huge, types) = (huge::is_huge(row)?, columns.iter().map(|column| column.ty));
        self.send_notices();
        if is_huge {
            return Box::pin(self.send_huge_row(env, columns, row, sink)).await;
        }
        self.scratch.clear();
        let written = metered(|| {
            write_row(env, types, row, &sink.formats, &mut self.scratch);
            Ok(())
        });
        let sent = (env.require_labels().and(written))
            .and_then(|()| require_fit(&self.scratch))
            .and_then(|()| sink.put(self.client, &self.scratch));
        // An idle session must not keep the room of its largest row.
        if self.scratch.capacity() > 4096 {
            self.scratch = Vec::new();
        }
        sent
    }

    async fn send_huge_row(
        &mut self,
        env: &Environment,
        columns: &[Column],
        row: &[Value],
        sink: &mut Sink,
    ) -> Result<()> {
        // A guest would copy it, only to find its answer too long.
        if !self.state.handle.is_listed() {
            return Err(SqlError::unsupported("a huge row in an errand"));
        }
        let formats = sink.formats.clone();
        let fields = columns.iter().zip(row).enumerate();
        let fields = fields.map(|(at, (it, value))| (it.ty, value, format_of(&sink.formats, at)));
        let encoding = huge::encode_apart(env, fields, move |cx, types, row| {
            let mut out = Vec::new();
            write_row(cx, types.iter().copied(), row, &formats, &mut out);
            out
        });
        let encoded = encoding.await;
        let encoded = env.require_labels().and(encoded)?;
        require_fit(&encoded)?;
        sink.put_huge(self.client, &encoded)
    }

    pub(super) fn describe_columns(&mut self, columns: Option<&[Column]>, formats: &[Format]) {
        let Some(columns) = columns else { return self.client.reply(Reply::NoData) };
        let fields = columns.iter().enumerate().map(|(at, column)| Field {
            name: &column.name,
            table_oid: column.origin.map_or(0, |(table, _)| table),
            column_number: column.origin.map_or(0, |(_, position)| position as i16 + 1),
            type_oid: column.ty.oid(),
            type_size: column.ty.length(),
            type_modifier: column.typmod,
            format: format_of(formats, at),
        });
        self.client.reply(Reply::RowDescription(&fields.collect::<smallvec::SmallVec<[_; 8]>>()));
    }

    /// A guest keeps them, and its errand is declined.
    pub(super) fn send_notices(&mut self) {
        if !self.state.handle.is_listed() {
            return;
        }
        for (severity, notice) in self.state.notices.borrow_mut().drain(..) {
            self.client.reply(Reply::Notice { severity, notice: &notice });
        }
    }

    /// Tells the client of the reported settings that have changed.
    pub(super) fn report_settings(&mut self) {
        let current = &self.state.settings.borrow().current;
        if self.reported.as_ref().is_some_and(|reported| Rc::ptr_eq(reported, current)) {
            return;
        }
        let before = self.reported.replace(current.clone());
        let application = current.get("application_name").unwrap_or_default();
        application.clone_into(&mut self.state.handle.activity.lock().application);
        for name in KNOWN.iter().filter(|known| known.reported).map(|known| known.name) {
            if let Some(value) = current.get(name)
                && before.as_ref().is_none_or(|before| before.get(name) != Some(value))
            {
                self.client.reply(Reply::ParameterStatus { name, value });
            }
        }
    }
}
