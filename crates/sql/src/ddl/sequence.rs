//! `CREATE SEQUENCE` and `ALTER SEQUENCE`.

use baton_catalog::{ColumnDefault, Header, OrSqlError, Sequence};
use baton_query::resolve_type;
use baton_syntax::SequenceOption;
use baton_transactions::TableLock;
use baton_values::{Oid, Result, Type, sql_error};

use super::{Env, column_position, owned_table};

pub(super) async fn create(env: &Env, header: Header, options: &[SequenceOption]) -> Result<()> {
    if options.iter().any(|option| matches!(option, SequenceOption::Name(_))) {
        return Err(sql_error!(SYNTAX_ERROR, "invalid sequence option SEQUENCE NAME"));
    }
    env.access.create(define(env, blank(header, Type::Int8), options, true).await?).await
}

/// The sequence of a serial or an identity column.
pub(super) async fn create_owned(
    env: &Env,
    header: Header,
    column: (Oid, usize),
    ty: Type,
    options: &[SequenceOption],
) -> Result<()> {
    let sequence = Sequence { owned_by: Some(column), ..blank(header, ty) };
    env.access.create(define(env, sequence, options, true).await?).await
}

/// The counter is outside transactions, so a change that must be able to roll back takes a new
/// one, which goes on from where the old one stood.
pub(super) async fn alter(env: &Env, old: &Sequence, options: &[SequenceOption]) -> Result<()> {
    let mut new = define(env, old.clone(), options, false).await?;
    if let Some((table, column)) = old.owned_by.filter(|_| new.owned_by != old.owned_by) {
        let table = env.access.table(table, TableLock::AccessShare).await?;
        if let Some(ColumnDefault::Sequence { sequence, identity: Some(_) }) =
            table.columns[column].default
            && sequence == old.oid
        {
            return Err(baton_values::SqlError::unsupported(
                "changing the owner of an identity's sequence",
            ));
        }
    }
    let restarts = options.iter().any(|option| matches!(option, SequenceOption::Restart(_)));
    // As in PostgreSQL, even an option that changes nothing lets a later `setval` roll back.
    if options.iter().any(|option| !matches!(option, SequenceOption::OwnedBy(_))) {
        new.counter = env.access.new_counter(old).await?;
        if !restarts {
            let state = env.connection.sequence_state(&old.counter()).await.or_sql()?;
            new.first = require_within(&new, "RESTART", state.last_value)?;
            env.connection.set_value(&new.counter(), state).await.or_sql()?;
        }
        env.transaction().drop_sequence(old.counter).await.or_sql()?;
    }
    env.access.save(new).await
}

fn blank(header: Header, ty: Type) -> Sequence {
    Sequence {
        counter: header.oid.into(),
        header,
        ty,
        start: 1,
        first: 1,
        increment: 1,
        min: 1,
        max: i64::MAX,
        cycle: false,
        cache: None,
        owned_by: None,
    }
}

fn range(ty: Type) -> Result<(i64, i64)> {
    match ty {
        Type::Int2 => Ok((i16::MIN.into(), i16::MAX.into())),
        Type::Int4 => Ok((i32::MIN.into(), i32::MAX.into())),
        Type::Int8 => Ok((i64::MIN, i64::MAX)),
        _ => Err(invalid("sequence type must be smallint, integer, or bigint".into())),
    }
}

async fn define(
    env: &Env,
    mut it: Sequence,
    options: &[SequenceOption],
    is_new: bool,
) -> Result<Sequence> {
    if is_new && it.is_temporary() {
        it.counter = env.access.new_counter(&it).await?;
    }
    // A limit that was its type's own follows a change of type.
    let (least, most) = range(it.ty)?;
    let retyped = options.iter().any(|option| matches!(option, SequenceOption::Type(_)));
    let follows = |limit, of_type| !is_new && retyped && limit == of_type;
    let (min_follows, max_follows) = (follows(it.min, least), follows(it.max, most));
    let mut min = (!is_new && !min_follows).then_some(it.min);
    let mut max = (!is_new && !max_follows).then_some(it.max);
    let (mut start, mut restart) = ((!is_new).then_some(it.start), is_new.then_some(None));
    for option in options {
        match option {
            SequenceOption::Type(ty) => it.ty = resolve_type(&**env, ty).await?.ty,
            SequenceOption::Increment(0) => {
                return Err(invalid("INCREMENT must not be zero".into()));
            }
            SequenceOption::Increment(step) => it.increment = *step,
            SequenceOption::Min(limit) => min = *limit,
            SequenceOption::Max(limit) => max = *limit,
            SequenceOption::Start(value) => start = Some(*value),
            SequenceOption::Restart(value) => restart = Some(*value),
            SequenceOption::Cache(size @ ..1) => {
                return Err(invalid(format!("CACHE ({size}) must be greater than zero")));
            }
            SequenceOption::Cache(size) => it.cache = Some(*size),
            SequenceOption::Cycle(cycle) => it.cycle = *cycle,
            SequenceOption::OwnedBy(None) => it.owned_by = None,
            SequenceOption::OwnedBy(Some((table, column))) => {
                let table = owned_table(env, table, TableLock::AccessShare).await?;
                if (table.schema, table.owner) != (it.schema, it.owner) {
                    let message = "sequence must have the same schema and owner as its table";
                    return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}"));
                }
                it.owned_by = Some((table.oid, column_position(&table, column)?));
            }
            SequenceOption::Name(_) => {}
        }
    }
    let ((least, most), rises) = (range(it.ty)?, it.increment > 0);
    it.min = min.unwrap_or(if rises && !min_follows { 1 } else { least });
    it.max = max.unwrap_or(if rises || max_follows { most } else { -1 });
    if it.min < least || it.max > most {
        return Err(invalid(format!("a limit is out of range for sequence data type {}", it.ty)));
    }
    if it.min >= it.max {
        return Err(invalid(format!(
            "MINVALUE ({}) must be less than MAXVALUE ({})",
            it.min, it.max
        )));
    }
    it.start = require_within(&it, "START", start.unwrap_or(if rises { it.min } else { it.max }))?;
    if let Some(value) = restart {
        it.first = require_within(&it, "RESTART", value.unwrap_or(it.start))?;
    }
    Ok(it)
}

fn require_within(sequence: &Sequence, what: &str, value: i64) -> Result<i64> {
    let Sequence { min, max, .. } = *sequence;
    match (min..=max).contains(&value) {
        true => Ok(value),
        false => Err(invalid(format!("{what} value ({value}) must be between {min} and {max}"))),
    }
}

fn invalid(message: String) -> baton_values::SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "{message}")
}
