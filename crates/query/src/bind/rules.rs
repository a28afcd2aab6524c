//! What the schema keeps as SQL: defaults, constraints, index keys and views' queries.

use std::sync::Arc;

use baton_catalog::{ColumnDefault, Declared, Key, StoredSql, Table, Timing};
use baton_syntax::ast;
use baton_transactions::TableLock;
use baton_values::{Result, SqlState, Type, Volatility, sql_error};

use super::from::table_item;
use super::{Binder, Bound, Place};
use crate::plan::{Expr, IndexExprs, Kind, Op, Rules, Slot, TableSlots};
use crate::{Purpose, QueryResults};

/// Makes an expression over `row`'s slots take the row alone as its frame.
fn rebase(expr: &mut Expr, row: &TableSlots) {
    expr.substitute(&|slot| Some(Expr::slot(Slot(row.position(slot)?), Type::Any)));
}

impl Binder<'_, '_> {
    /// An expression whose frame is a row of `table`.
    pub(crate) fn stand_alone(
        &mut self,
        table: Option<&Arc<Table>>,
        expr: &ast::Expr,
        purpose: Purpose,
        target: Option<Declared>,
    ) -> Result<Expr> {
        let row = table.map(|table| self.table_slots(table));
        let bound = self.schema_expr(row.as_ref(), expr, purpose).map_err(|error| {
            match (purpose, error.state) {
                (Purpose::Default, SqlState::UNDEFINED_COLUMN | SqlState::UNDEFINED_TABLE) => {
                    sql_error!(
                        FEATURE_NOT_SUPPORTED,
                        "cannot use column reference in DEFAULT expression"
                    )
                }
                _ => error,
            }
        })?;
        // As in PostgreSQL, the cast into a generated column's type may depend on the writer's session.
        let volatility = bound.volatility();
        let mut bound = match target {
            Some(target) => self.assign(bound, target, "?")?,
            None => self.known(bound)?,
        };
        let is_fixed =
            matches!(purpose, Purpose::Generated | Purpose::IndexKey | Purpose::IndexPredicate);
        let needs_session = bound.any(&mut |it| matches!(it.kind, Kind::Apply(Op::Session(_), _)));
        if is_fixed && (volatility != Volatility::Immutable || needs_session) {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "functions in {} must be marked IMMUTABLE",
                place(purpose).name()
            ));
        }
        row.iter().for_each(|row| rebase(&mut bound, row));
        Ok(bound)
    }

    pub(super) fn schema_expr(
        &mut self,
        row: Option<&TableSlots>,
        expr: &ast::Expr,
        purpose: Purpose,
    ) -> Result<Expr> {
        // The row's slots may belong to a level outside, and for now they are this text's own.
        let depth = row.map_or(0, |row| self.slots[row.first.0].depth);
        let set_depth = |binder: &mut Self, depth| {
            row.into_iter()
                .flat_map(TableSlots::all)
                .for_each(|it| binder.slots[it.0].depth = depth)
        };
        set_depth(self, self.levels.len() + 1);
        let bound = self.in_stored_text(|binder| {
            if let Some(row) = row.filter(|_| purpose != Purpose::Default) {
                let item = binder.own_item(table_item(row, None));
                binder.add_item(item)?;
            }
            binder.level().place = place(purpose);
            let bound = match purpose {
                Purpose::Check => binder.boolean(expr, "CHECK"),
                Purpose::IndexPredicate => binder.boolean(expr, "WHERE"),
                _ => binder.expr(expr),
            }?;
            // The schema's reading of a column needs no privilege.
            bound.each_slot(|slot| binder.slots[slot.0].named = false);
            Ok(bound)
        });
        set_depth(self, depth);
        bound
    }

    pub(super) fn stored_expr(
        &mut self,
        row: Option<&TableSlots>,
        sql: &StoredSql,
        purpose: Purpose,
    ) -> Result<Expr> {
        self.replaying(sql, |binder| {
            binder.schema_expr(row, &baton_syntax::expression(&sql.text)?, purpose)
        })
    }

    /// Like [`Binder::stand_alone`].
    pub(crate) fn stored_alone(
        &mut self,
        table: Option<&Arc<Table>>,
        sql: &StoredSql,
        purpose: Purpose,
        target: Option<Declared>,
    ) -> Result<Expr> {
        self.replaying(sql, |binder| {
            binder.stand_alone(table, &baton_syntax::expression(&sql.text)?, purpose, target)
        })
    }

    pub(super) fn stored_query(&mut self, sql: &StoredSql) -> Result<Bound> {
        self.replaying(sql, |binder| binder.view_query(&baton_syntax::query(&sql.text)?))
    }

    pub(super) fn view_query(&mut self, query: &ast::Query) -> Result<Bound> {
        let mut bound = self.in_stored_text(|binder| binder.query(query))?;
        self.resolve_unknowns(&mut bound).map(|()| bound)
    }

    /// Binds a view's query for the first time.
    pub(crate) fn define_query(&mut self, text: &str, query: &ast::Query) -> Result<StoredSql> {
        self.recording(text, |binder| {
            Ok(binder.view_query(query)?.columns.iter().map(|it| it.name.to_string()).collect())
        })
    }

    pub(crate) fn stored_results(&mut self, sql: &StoredSql) -> Result<QueryResults> {
        self.replaying(sql, |binder| {
            let columns = binder.view_query(&baton_syntax::query(&sql.text)?)?.columns;
            let expanded = binder.stored.iter().flat_map(|stored| &stored.expanded_records);
            Ok(QueryResults {
                columns: columns.into_iter().map(|it| (it.name, it.expr.ty)).collect(),
                expanded_records: expanded.cloned().collect(),
            })
        })
    }

    /// What a column gets when it is given nothing, or DEFAULT. A generated one is computed later.
    pub(crate) fn default_value(&mut self, table: &Table, at: usize) -> Result<Expr> {
        let column = &table.columns[at];
        let value = match &column.default {
            _ if column.dropped => return Ok(Expr::null(column.ty)),
            None if column.domain.is_some() => self.default_of_type(column.declared())?,
            None | Some(ColumnDefault::Generated(_)) => return Ok(Expr::null(column.ty)),
            Some(ColumnDefault::Sequence { sequence, identity }) => {
                Expr::apply(Op::NextValue(*sequence, *identity), Vec::new(), Type::Int8)
            }
            Some(ColumnDefault::Expression(sql)) => {
                self.stored_expr(None, sql, Purpose::Default)?
            }
        };
        self.assign(value, column.declared(), &column.name)
    }

    /// The indexes that have an expression or a predicate, over `row`'s slots.
    pub(super) fn computed_indexes(&mut self, row: &TableSlots) -> Result<Vec<IndexExprs>> {
        let mut computed = Vec::new();
        for (at, index) in row.table.indexes.iter().enumerate() {
            if index.predicate.is_none() && !index.has_expression() {
                continue;
            }
            let mut exprs = IndexExprs {
                index: at,
                parts: Vec::new(),
                predicate: Vec::new(),
                runs_code: false,
                computed_as: None,
            };
            for part in &index.parts {
                exprs.parts.push(match &part.key {
                    Key::Column(column) => row.expr(*column),
                    Key::Expression { sql, ty } => {
                        let part = self.stored_expr(Some(row), sql, Purpose::IndexKey)?;
                        self.coerce(part, *ty)?
                    }
                });
            }
            if let Some(sql) = &index.predicate {
                exprs.predicate =
                    self.stored_expr(Some(row), sql, Purpose::IndexPredicate)?.into_conditions();
            }
            let runs_code = exprs.exprs().any(|expr| expr.runs_code());
            computed.push(IndexExprs { runs_code, ..exprs });
        }
        Ok(computed)
    }

    pub(crate) fn rules(&mut self, table: &Arc<Table>) -> Result<Rules> {
        let mut rules = self.own_rules(table)?;
        for partition in self.partitions_of(table, TableLock::RowExclusive)? {
            rules.partitions.push(self.own_rules(&partition)?);
        }
        rules.run_ahead |= rules.partitions.iter().any(|it| it.run_ahead);
        Ok(rules)
    }

    /// Finding a row's entry in an index needs no right to that index's functions. `assigned` is the
    /// `SET` list of an update, whose triggers have been added.
    pub(super) fn lend_rights_to_old_keys(
        &self,
        rules: &mut Rules,
        assigned: Option<&[(usize, Expr)]>,
    ) {
        let may_change_any =
            assigned.is_some() && rules.row_triggers(Timing::Before).next().is_some();
        let changed = assigned.into_iter().flatten().chain(rules.computed(true));
        let changed = Vec::from_iter(changed.map(|(column, _)| Slot(*column)));
        let (access, owner) = (self.env.access(), rules.row.table.owner);
        let mut is_refused = |part: &Expr| {
            part.as_routine()
                .is_some_and(|it| access.require_execute(self.role, &it.routine).is_err())
        };
        for index in rules.computed_indexes.iter_mut().filter(|it| it.runs_code && !may_change_any)
        {
            if !index.exprs().any(|it| it.reads(|slot| changed.contains(&slot)))
                && index.exprs().any(|it| it.any(&mut is_refused))
            {
                index.computed_as = Some(owner);
            }
        }
        rules.partitions.iter_mut().for_each(|it| self.lend_rights_to_old_keys(it, assigned));
    }

    /// Leaves out the table's partitions.
    pub(crate) fn own_rules(&mut self, table: &Arc<Table>) -> Result<Rules> {
        let row = self.table_slots(table);
        let (mut generated, mut checks) = (Vec::new(), Vec::new());
        for (at, column) in table.live_columns() {
            if let Some(ColumnDefault::Generated(sql)) = &column.default {
                let value = self.stored_expr(Some(&row), sql, Purpose::Generated)?;
                generated.push((at, self.assign(value, column.declared(), &column.name)?));
            }
        }
        for check in &table.checks {
            checks.push((
                check.name.clone(),
                self.stored_expr(Some(&row), &check.expression, Purpose::Check)?,
            ));
        }
        checks.sort_by(|a, b| a.0.cmp(&b.0));
        let mut computed_indexes = self.computed_indexes(&row)?;
        let in_indexes = computed_indexes.iter_mut().flat_map(IndexExprs::exprs);
        let in_generated = generated.iter_mut().map(|(_, expr)| expr);
        let in_checks = checks.iter_mut().map(|(_, expr)| expr);
        in_indexes.chain(in_generated).chain(in_checks).for_each(|expr| rebase(expr, &row));
        let is_stale =
            |at: usize| !table.triggers.is_empty() && self.may_be_stale(&table.columns[at]);
        let stale = generated.iter().filter(|it| is_stale(it.0)).cloned().collect();
        let (kept, triggers, policies, run_ahead, partitions) = Default::default();
        let rules = Rules {
            row,
            generated,
            kept,
            stale,
            checks,
            computed_indexes,
            triggers,
            policies,
            run_ahead,
            fires_before_key: false,
            partitions,
        };
        let run_ahead = rules.exprs().any(Expr::may_wait);
        Ok(Rules { run_ahead, ..rules })
    }
}

fn place(purpose: Purpose) -> Place {
    Place::Schema(match purpose {
        Purpose::Default => "DEFAULT expressions",
        Purpose::Check => "check constraints",
        Purpose::Generated => "column generation expressions",
        Purpose::IndexKey => "index expressions",
        Purpose::IndexPredicate => "index predicates",
        Purpose::Transform => "transform expressions",
        Purpose::Argument => "EXECUTE parameters",
    })
}
