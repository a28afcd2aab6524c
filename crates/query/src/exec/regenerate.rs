//! Computes a table's generated columns anew, for an upgrade that has changed what they mean, and for
//! `baton check`.

use std::sync::Arc;

use baton_catalog::{Edit, Scan, Table, Wanted};
use baton_transactions::{Direction, RowLock, Sight, Statement};
use baton_values::{Category, Result, Type, Value, Volatility};

use super::Run;
use super::writer::Writer;
use crate::Environment;
use crate::bind::{self, Binder, Lookups};
use crate::plan::{Expr, Kind, Op, Rules};

/// Updates the rows that store another generated value than they would get now, under the table's
/// constraints, and says how many there were. The `kept` columns stay as they are.
///
/// It fails if a row refers to an old value. The key's action could take that row's value away, which
/// only its owner may decide.
pub async fn regenerate(
    env: &dyn Environment,
    table: &Arc<Table>,
    statement: Statement,
    kept: &[usize],
    may_update: impl Fn(usize) -> Result<()>,
) -> Result<u64> {
    let (mut rules, mut rows) = rules_and_rows(env, table, &statement).await?;
    rules.generated.retain(|(column, _)| !kept.contains(column));
    if rules.generated.is_empty() {
        return Ok(0);
    }
    let run = Run { statement: Some(statement), changes_old_rows: true, ..Run::bare(env) };
    let (cx, mut count) = (run.context(), 0);
    let writer = Writer::new(cx, &rules);
    while let Some(row) = rows.next().await? {
        cx.step().await?;
        let mut is_stale = false;
        for (column, value) in &rules.generated {
            if cx.eval_on(value, &row).await? != row[*column] {
                may_update(*column)?;
                is_stale = true;
            }
        }
        if is_stale {
            let keep = |old: &[Value], _| Ok(Edit::Update(old.to_vec()));
            writer.modify(rows.key(), Sight::Snapshot, RowLock::Update, keep).await?;
            count += 1;
        }
    }
    cx.settle_without_actions().await.map(|()| count)
}

/// Reports each generated column of each row that stores another value than it would get now, or
/// that would get none.
pub async fn find_stale(
    env: &dyn Environment,
    table: &Arc<Table>,
    statement: Statement,
    mut report: impl FnMut(usize, &[Value]),
) -> Result<()> {
    let (rules, mut rows) = rules_and_rows(env, table, &statement).await?;
    let run = Run { statement: Some(statement), ..Run::bare(env) };
    while let Some(row) = rows.next().await? {
        run.context().step().await?;
        for (column, value) in &rules.generated {
            match env.access().maintaining(table.owner, run.context().eval_on(value, &row)).await {
                Ok(value) if value == row[*column] => {}
                Err(error) if error.state.is_trouble_of_cluster() => return Err(error),
                _ => report(*column, &row),
            }
        }
    }
    Ok(())
}

/// Whether the cast into the column's type went by a setting or a label, so that nobody can repeat it.
fn depends_on_its_writer(value: &Expr) -> bool {
    match &value.kind {
        Kind::Apply(Op::Cast(cast), _) if cast.volatility() != Volatility::Immutable => {
            // Their text is the same in every session, since there is one `DateStyle`.
            !matches!(cast.from, Type::Date | Type::Timestamp)
                || cast.to.category() != Category::String
        }
        Kind::Apply(Op::Cast(_) | Op::Fit(..) | Op::Constrain(_), args) => {
            depends_on_its_writer(&args[0])
        }
        _ => false,
    }
}

async fn rules_and_rows(
    env: &dyn Environment,
    table: &Arc<Table>,
    statement: &Statement,
) -> Result<(Rules, Scan)> {
    let mut rules =
        bind::run(Lookups::new(env), |binder: &mut Binder| binder.own_rules(table)).await?;
    rules.generated.retain(|(_, value)| !depends_on_its_writer(value));
    if rules.names_relations() {
        env.load_relation_names().await?;
    }
    Ok((rules, Scan::new(table, statement, None, Direction::Forward, Sight::Snapshot, Wanted::ALL)))
}
