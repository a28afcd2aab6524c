//! `COPY` from and to the client, in text, CSV and binary. It holds one record at a time.

mod decode;
mod encode;
mod options;

use std::borrow::Cow;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Events, OrSqlError, Privileges, Refused, Relation, Table};
use baton_query::{Expression, Loader, Purpose};
use baton_syntax::{Copy, CopySource, Name, Query};
use baton_transactions::TableLock;
use baton_values::meter::metered;
use baton_values::{
    CastContext, Context, Result, SqlError, SqlState, Type, Value, apply_typmod, check_utf8,
    parse_binary, parse_literal, quote_ident, sql_error,
};
use bytes::Bytes;

use decode::{BINARY_SIGNATURE, Decoder};
use encode::Encoder;
use options::{Header, Layout, Options};

use crate::client::MAX_REPLY_BYTES;
use crate::ddl::column_position;
use crate::environment::Environment;
use crate::huge;
use crate::runner::{Caller, Outcome, Plan, Stop};
use crate::session::Link;
use crate::{Format, Reply, Request};

/// Returns the number of rows copied.
pub(crate) async fn run(client: &mut Link<'_>, env: &Rc<Environment>, copy: &Copy) -> Outcome<u64> {
    let (name, columns) = match &copy.source {
        CopySource::Query(query) => return copy_out(client, env, copy, query).await,
        CopySource::Table { name, columns } => (name, columns),
    };
    let lock = if copy.from_client { TableLock::RowExclusive } else { TableLock::AccessShare };
    let relation = env.access.relation(name.qualifier(), &name.name, lock).await?;
    let table = &match &relation {
        Relation::Table(table) => table.clone(),
        Relation::View(view) if copy.from_client && view.has_trigger_instead_of(Events::INSERT) => {
            view.as_table().into()
        }
        other => {
            let error = sql_error!(WRONG_OBJECT_TYPE, "cannot copy {} \"{name}\"", other.kind());
            return Err(error.with_hint("Try the COPY (SELECT ...) TO variant.").into());
        }
    };
    let columns = copied_columns(table, columns)?;
    if !copy.from_client {
        if table.partitioning.is_some() {
            let error =
                sql_error!(WRONG_OBJECT_TYPE, "cannot copy from partitioned table \"{name}\"");
            return Err(error.with_hint("Try the COPY (SELECT ...) TO variant.").into());
        }
        return copy_out(client, env, copy, &select(name, table, &columns)?).await;
    }
    env.require_right_to_change(table, "COPY FROM")?;
    let _in_use = env.frames.using(table.oid);
    table.partitions().for_each(|partition| env.frames.note_relation(partition));
    env.access.require_on_columns(env.access.role(), Privileges::INSERT, &relation, &columns)?;
    if env.access.needs_policies(env.access.role(), table)? {
        let error =
            sql_error!(FEATURE_NOT_SUPPORTED, "COPY FROM not supported with row-level security");
        return Err(error.with_hint("Use INSERT statements instead.").into());
    }
    let names: Vec<_> = columns.iter().map(|&at| table.columns[at].name.as_str()).collect();
    let options = Options::new(&copy.options, &names, true)?;
    let condition = match &copy.condition {
        Some(condition) => {
            Some(Expression::bind(&**env, Some(table), condition, Purpose::Check, None).await?)
        }
        None => None,
    };
    let reads_default = |it: &Expression| it.columns().iter().any(|at| !columns.contains(at));
    if condition.as_ref().is_some_and(reads_default) {
        return Err(
            SqlError::unsupported("a COPY whose WHERE reads a column that is not copied").into()
        );
    }
    // It is computed apart from the statement, and so would see only some of the earlier rows.
    if condition.as_ref().is_some_and(Expression::may_read_tables) {
        return Err(SqlError::unsupported(
            "a user's stable or volatile function in the WHERE of a COPY",
        )
        .into());
    }
    // A composite may have a field of such a type.
    let needs_listing = |ty: Type| ty.names_listed_objects() || ty.relation().is_some();
    if columns.iter().any(|&at| needs_listing(table.columns[at].ty)) {
        env.listing().await?;
    }
    Import { env, table, columns: &columns, options: &options, condition }.run(client).await
}

fn copied_columns(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    if names.is_empty() {
        return Ok(table
            .live_columns()
            .filter(|(_, it)| !it.is_generated())
            .map(|(at, _)| at)
            .collect());
    }
    let mut columns = Vec::new();
    for name in names {
        let at = column_position(table, name)?;
        if columns.contains(&at) {
            return Err(sql_error!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once"));
        }
        if table.columns[at].is_generated() {
            return Err(sql_error!(
                INVALID_COLUMN_REFERENCE,
                "column \"{name}\" is a generated column"
            ));
        }
        columns.push(at);
    }
    Ok(columns)
}

fn select(name: &Name, table: &Table, columns: &[usize]) -> Result<Query> {
    let list: Vec<_> = columns.iter().map(|&at| quote_ident(&table.columns[at].name)).collect();
    baton_syntax::query(&format!("SELECT {} FROM {}", list.join(", "), name.quoted()))
        .map(Query::from)
}

fn format(options: &Options) -> Format {
    if options.layout == Layout::Binary { Format::Binary } else { Format::Text }
}

async fn copy_out(
    client: &mut Link<'_>,
    env: &Rc<Environment>,
    copy: &Copy,
    query: &Query,
) -> Outcome<u64> {
    env.expect_query().await?;
    let plan = Plan::without_parameters(env, query).await?;
    let columns = plan.prepared.columns();
    let columns = columns
        .ok_or_else(|| SqlError::unsupported("COPY of a query without a RETURNING clause"))?;
    let (names, types): (Vec<_>, Vec<_>) =
        columns.iter().map(|it| (it.name.as_str(), it.ty)).unzip();
    let options = Options::new(&copy.options, &names, false)?;
    let mut rows = plan.start(env, Vec::new(), env.statement()).await?;
    let (mut encoder, mut count) = (Encoder::new(&options), 0);
    client.reply(Reply::CopyOut { format: format(&options), columns: columns.len() });
    // Clients expect the binary header to share a message with what follows it.
    let mut opening = Vec::new();
    if options.layout == Layout::Binary {
        opening = [BINARY_SIGNATURE, &[0; 8]].concat();
    } else if options.header == Header::Present {
        client.reply(Reply::CopyData(encoder.header(&**env, &names)));
    }
    while let Some(row) = rows.next().await? {
        let opening = std::mem::take(&mut opening);
        if huge::is_huge(row)? {
            let record = Box::pin(encode_huge(env, &options, &types, opening, row)).await?;
            for piece in record.chunks(MAX_REPLY_BYTES / 2) {
                client.reply_from(&record, Reply::CopyData(piece));
            }
        } else {
            let record = metered(|| Result::<_>::Ok(encoder.row(&**env, &types, row)))?;
            for piece in after(opening, record).chunks(MAX_REPLY_BYTES / 2) {
                client.reply(Reply::CopyData(piece));
            }
        }
        count += 1;
        client.flush_if_full().await?;
    }
    if options.layout == Layout::Binary {
        client.reply(Reply::CopyData(&after(opening, &(-1i16).to_be_bytes())));
    }
    client.reply(Reply::CopyDone);
    Ok(count)
}

fn after<'r>(opening: Vec<u8>, record: impl Into<Cow<'r, [u8]>>) -> Cow<'r, [u8]> {
    let record = record.into();
    if opening.is_empty() { record } else { [&opening[..], &record].concat().into() }
}

async fn encode_huge(
    env: &Environment,
    options: &Options,
    types: &[Type],
    opening: Vec<u8>,
    row: &[Value],
) -> Result<Bytes> {
    let fields = types.iter().zip(row).map(|(ty, value)| (*ty, value, format(options)));
    let options = options.clone();
    let encoding = huge::encode_apart(env, fields, move |cx, types, row| {
        let mut encoder = Encoder::new(&options);
        encoder.row(cx, types, row);
        after(opening, encoder.into_record()).into_owned()
    });
    encoding.await
}

struct Import<'a> {
    env: &'a Environment,
    table: &'a Arc<Table>,
    columns: &'a [usize],
    options: &'a Options,
    condition: Option<Expression>,
}

impl Import<'_> {
    async fn run(&self, client: &mut Link<'_>) -> Outcome<u64> {
        let env = self.env;
        let statement = env.statement();
        env.note_query(&statement).await?;
        let mut loader = Loader::new(env, self.table, self.columns, statement).await?;
        client.ask_for_data(format(self.options), self.columns.len()).await?;
        let (mut decoder, mut header, mut count) =
            (Decoder::new(self.options), self.options.header, 0);
        loop {
            let last = match client.next_data().await? {
                Request::CopyData(data) => decoder.feed(&data).map(|()| false),
                Request::CopyDone => Ok(true),
                Request::CopyFail(why) => {
                    let message = format!("COPY from stdin failed: {}", why.escape_ascii());
                    Err(SqlError::raised(SqlState::QUERY_CANCELED, message))
                }
                Request::CopyLost => return Err(crate::session::lost().into()),
                Request::Invalid(error) | Request::InvalidQuery(error) => {
                    return Err(Stop::Fatal(error));
                }
                _ => {
                    return Err(Stop::Fatal(sql_error!(
                        PROTOCOL_VIOLATION,
                        "unexpected message during COPY from stdin"
                    )));
                }
            };
            let loaded = async {
                let at_line =
                    |decoder: &Decoder<'_>, error| Refused { row: decoder.line as usize, error };
                let last = last.map_err(|error| at_line(&decoder, error))?;
                loop {
                    match self.next_row(&mut decoder, &mut header, last).await {
                        Ok(Some(values)) => loader.insert(decoder.line as usize, values).await?,
                        Ok(None) if last => return loader.flush().await.map(|()| true),
                        Ok(None) => return Ok(false),
                        Err(error) => {
                            return loader.flush().await.and(Err(at_line(&decoder, error)));
                        }
                    }
                    count += 1;
                }
            };
            if loaded.await.map_err(|refused| self.locate(refused))? {
                return Ok(count - loader.finish().await?);
            }
        }
    }

    /// The values of the next record that is to be loaded, if all of it has arrived.
    async fn next_row(
        &self,
        decoder: &mut Decoder<'_>,
        header: &mut Header,
        last: bool,
    ) -> Result<Option<Vec<Value>>> {
        while decoder.advance(last)? {
            self.env.connection.pace().await.or_sql()?;
            match std::mem::replace(header, Header::Absent) {
                Header::Absent if decoder.may_be_marker => self.require_no_row(decoder).await?,
                Header::Absent => match self.values(decoder).await? {
                    None => {}
                    values => {
                        decoder.forget_record();
                        return Ok(values);
                    }
                },
                Header::Match => self.match_header(decoder)?,
                Header::Present => {}
            }
        }
        if last && matches!(header, Header::Match) {
            return Err(sql_error!(BAD_COPY_FILE_FORMAT, "the header line is missing"));
        }
        Ok(None)
    }

    /// Passes a last line of `\.` that can only be an end marker. No client says which it means.
    async fn require_no_row(&self, record: &Decoder<'_>) -> Result<()> {
        match self.values(record).await {
            Ok(None) => Ok(()),
            Err(error) if error.state.code().starts_with("22") => Ok(()),
            Err(error) => Err(error),
            Ok(Some(_)) => Err(sql_error!(
                BAD_COPY_FILE_FORMAT,
                "the last line, \\., could be a row or the end of the data"
            )
            .with_hint(
                "If it is a row, quote it. If it ends a script's data, use psql 18 or the text \
                 format, or add WHERE column <> '\\.' to the COPY.",
            )),
        }
    }

    /// Puts the line in front of what the error says of the column.
    fn locate(&self, Refused { row: line, mut error }: Refused) -> SqlError {
        let place = format!("COPY {}, line {line}", self.table.name);
        let context = match error.context.take() {
            None => place,
            Some(column) if column.starts_with("column ") => format!("{place}, {column}"),
            Some(calls) => format!("{calls}\n{place}"),
        };
        error.with_context(context)
    }

    /// `None` if the `WHERE` leaves the record out.
    async fn values(&self, record: &Decoder<'_>) -> Result<Option<Vec<Value>>> {
        // In a text file, a bad value comes before the lack of a later one.
        if self.options.layout == Layout::Binary || record.fields().len() > self.columns.len() {
            self.require_width(record)?;
        }
        let mut values = Vec::with_capacity(self.table.columns.len());
        for (field, &at) in record.fields().zip(self.columns) {
            values.push(match field {
                None => Value::Null,
                Some(field) if field.len() < 1 << 20 => self.parse(at, field)?,
                Some(field) => Box::pin(self.parse_long(at, field)).await?,
            });
        }
        self.require_width(record)?;
        if let Some(condition) = &self.condition {
            let mut row = vec![Value::Null; self.table.columns.len()];
            self.columns.iter().zip(&values).for_each(|(&at, value)| row[at] = value.clone());
            if !condition.eval(self.env, &row).await?.is_true() {
                return Ok(None);
            }
        }
        Ok(Some(values))
    }

    /// What reads a field of a column.
    fn reader(&self, at: usize) -> impl Fn(&dyn Context, &[u8]) -> Result<Value> + Send + use<> {
        let (column, binary) = (&self.table.columns[at], self.options.layout == Layout::Binary);
        let (ty, typmod, context) = (column.ty, column.typmod, CastContext::Assignment);
        move |cx, field| match binary {
            true => apply_typmod(parse_binary(cx, ty, field)?, ty, typmod, context),
            false => parse_literal(cx, ty, typmod, check_utf8(field)?, context),
        }
    }

    fn parse(&self, at: usize, field: &[u8]) -> Result<Value> {
        baton_values::check_room(field.len())?;
        let value = metered(|| self.reader(at)(self.env, field));
        value.map_err(|error| self.at_column(at, field, error))
    }

    async fn parse_long(&self, at: usize, field: &[u8]) -> Result<Value> {
        self.env.pace().await?;
        let ty = self.table.columns[at].ty;
        // A string is only copied, and another copy for the thread would cost as much.
        let is_string = matches!(ty, Type::Text | Type::Varchar | Type::Bytea);
        if is_string || !huge::is_long_input(ty, field) {
            return self.parse(at, field);
        }
        baton_values::check_room(2 * field.len())?;
        let (read, copy) = (self.reader(at), field.to_vec());
        let value = huge::apart(self.env, field.len(), move |cx| read(cx, &copy)).await;
        value.map_err(|error| self.at_column(at, field, error))
    }

    fn at_column(&self, at: usize, field: &[u8], error: SqlError) -> SqlError {
        let binary = self.options.layout == Layout::Binary;
        // As in PostgreSQL, bad encoding is a fault of the line.
        if !binary && check_utf8(field).is_err() {
            return error;
        }
        let shown = String::from_utf8_lossy(&field[..field.len().min(100)]);
        let shown = if binary { String::new() } else { format!(": \"{shown}\"") };
        error.with_context(format!("column {}{shown}", self.table.columns[at].name))
    }

    fn require_width(&self, record: &Decoder<'_>) -> Result<()> {
        let width = record.fields().len();
        let is_blank =
            width == 1 && record.fields().all(|field| field.is_none_or(<[u8]>::is_empty));
        match self.columns.get(width) {
            Some(&at) => Err(sql_error!(
                BAD_COPY_FILE_FORMAT,
                "missing data for column \"{}\"",
                self.table.columns[at].name
            )),
            None if width == self.columns.len() || is_blank => Ok(()),
            None => Err(sql_error!(BAD_COPY_FILE_FORMAT, "extra data after last expected column")),
        }
    }

    fn match_header(&self, record: &Decoder<'_>) -> Result<()> {
        self.require_width(record)?;
        for (number, (field, &at)) in record.fields().zip(self.columns).enumerate() {
            let (found, name) = (field.unwrap_or_default(), &self.table.columns[at].name);
            if found != name.as_bytes() {
                return Err(sql_error!(
                    BAD_COPY_FILE_FORMAT,
                    "column name mismatch in header line field {}: got \"{}\", expected \"{name}\"",
                    number + 1,
                    found.escape_ascii()
                ));
            }
        }
        Ok(())
    }
}
